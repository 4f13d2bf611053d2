#pragma once

// Reads the log of format versions 1 to 3: segments in the data directory, in which a batch's body
// is one write of entries, and their continuation in an agent's shared log.

#include <functional>
#include <optional>

#include "wal/entry_sequencer.h"
#include "wal/shared_log.h"

namespace slotkv {

// Returns a partition of the shared log, or nullopt if that lacks it.
using SharedPartitionReader =
    std::function<Result<std::optional<SharedPartition>>(SharedPartitionId)>;

struct LegacyLog {
  uint64_t batch_count = 0;
  std::optional<SharedPartition> partition;  // If the state names one that exists.
};

// Delivers all entries through `sequencer`.
Result<LegacyLog> load_legacy_log(FileSystem& file_system, const DirectoryState& state,
                                  const SharedPartitionReader& read_partition, bool reads_ahead,
                                  EntrySequencer& sequencer);

}  // namespace slotkv
