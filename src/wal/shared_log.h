#pragma once

// Reads the shared log of an agent of format version 2 or 3. After a crash it has the latest log
// writes of the host's nodes. docs/internals/formats.md describes it.

#include <map>
#include <optional>

#include "util/byte_size.h"
#include "util/identifiers.h"
#include "wal/file_system.h"
#include "wal/log_entry.h"
#include "wal/marker_store.h"

namespace slotkv {

inline constexpr size_t kSharedLogFileCount = 2;
// Batches start at multiples of this.
inline constexpr size_t kMinSharedBlockBytes = 512;
inline constexpr size_t kMaxSharedPartitionBytes = 512 * kKiB;

std::string format_shared_log_name(size_t file_index);

// The bytes that one node has appended and not yet released.
struct SharedPartition {
  bool is_verified = true;  // False once the shared log was loaded without its marker.
  ByteBuffer bytes;
};

enum class PartitionOperation : uint8_t { kOpen, kOpenUnverified, kAppend, kRelease, kClose };

struct PartitionRecord {
  PartitionOperation operation = PartitionOperation::kOpen;
  SharedPartitionId partition_id;
  uint64_t released_bytes = 0;
  std::string_view appended_bytes;  // For an opening, the IDs of the shard's members.

  bool is_opening() const { return operation <= PartitionOperation::kOpenUnverified; }
  bool is_valid() const { return operation <= PartitionOperation::kClose && partition_id; }
};

class SharedPartitionTable {
 public:
  // Fails, and changes nothing, if `record` contradicts the partitions or exceeds a limit.
  Status apply_record(const PartitionRecord& record);
  std::optional<SharedPartition> take_partition(SharedPartitionId id);
  void mark_unverified();

 private:
  std::map<SharedPartitionId, SharedPartition> partitions_;
};

struct SharedLogContents {
  uint64_t log_id = 0;    // Zero if there is no usable log.
  uint64_t sequence = 0;  // Of the last batch.
  size_t file_index = 0;  // Of the last batch.
  SharedPartitionTable partitions;
};

// A log that is corrupt or behind its marker yields no partitions, so that the nodes which depend
// on it report themselves as damaged. `marker` must have been read before the files are.
Result<SharedLogContents> load_shared_log(FileSystem& file_system,
                                          const std::optional<Marker>& marker);

// Returns the entries of `partition_bytes` that continue a log which ends at `last`.
// A partition is a sequence of writes: the term of the preceding entry, a count, and the entries.
std::vector<LogEntry> read_partition_continuation(std::string_view partition_bytes,
                                                  LogPosition last);

}  // namespace slotkv
