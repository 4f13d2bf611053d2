#pragma once

#include <string>

#include "wal/shared_log.h"

namespace slotkv {

Result<std::unique_ptr<MarkerStore>> open_shared_log_marker(const std::string& marker_directory,
                                                            const std::string& agent_directory);

// Asks the agent of `agent_directory` for a partition, or reads its shared log if no agent answers.
// Blocks. Returns nullopt if there is no such partition.
Result<std::optional<SharedPartition>> recover_shared_partition(const std::string& agent_directory,
                                                                const std::string& marker_directory,
                                                                SharedPartitionId id);

}  // namespace slotkv
