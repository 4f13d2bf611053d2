#pragma once

#include <string>

#include "wal/shared_log.h"

namespace slotkv {

Result<std::unique_ptr<MarkerStore>> open_shared_log_marker(const std::string& marker_directory,
                                                            const std::string& agent_directory);

// Asks the agent of `agent_directory` for a stream, or reads its shared log if no agent answers.
// Blocks. Returns nullopt if there is no such stream.
Result<std::optional<SharedStream>> recover_shared_stream(const std::string& agent_directory,
                                                          const std::string& marker_directory,
                                                          SharedStreamId id);

}  // namespace slotkv
