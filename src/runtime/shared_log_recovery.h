#pragma once

#include <string>

#include "wal/shared_log.h"

namespace slotkv {

// Reads a partition from the shared log that an agent of format version 2 or 3 has left in
// `agent_directory`. Returns nullopt if that is empty or the log lacks the partition.
Result<std::optional<SharedPartition>> recover_shared_partition(const std::string& agent_directory,
                                                                const std::string& marker_directory,
                                                                SharedPartitionId id);

}  // namespace slotkv
