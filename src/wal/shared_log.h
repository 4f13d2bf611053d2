#pragma once

// The format of a host's shared log, which holds the latest log writes of all its nodes until they
// have reached the nodes' own directories. docs/formats.md describes it.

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

// The node that opens a partition, and the other members of its shard.
struct PartitionOwner {
  static constexpr size_t kMaxPeerCount = 64;

  NodeId node_id;
  std::vector<NodeId> peer_ids;

  bool is_valid() const { return peer_ids.size() <= kMaxPeerCount; }
};

// The bytes that one node has appended and not yet released.
struct SharedPartition {
  bool is_verified = true;  // False once the shared log was loaded without its marker.
  uint64_t open_order = 0;
  PartitionOwner owner;
  ByteBuffer bytes;
};

std::optional<SharedPartition> copy_partition(const SharedPartition* partition);

enum class PartitionOperation : uint8_t { kOpen, kOpenUnverified, kAppend, kRelease, kClose };

struct PartitionRecord {
  PartitionOperation operation = PartitionOperation::kOpen;
  SharedPartitionId partition_id;
  uint64_t released_bytes = 0;
  std::string_view appended_bytes;  // For an opening, the encoded PartitionOwner.

  bool is_opening() const { return operation <= PartitionOperation::kOpenUnverified; }
  bool is_valid() const { return operation <= PartitionOperation::kClose && partition_id; }
};

class SharedPartitionTable {
 public:
  // Fails, and changes nothing, if `record` contradicts the partitions or exceeds a limit.
  Status apply_record(const PartitionRecord& record);
  const SharedPartition* find_partition(SharedPartitionId id) const;
  // Whether `record` opens a partition for a node whose shard has another member's partition here.
  // The loss of the log would then damage both.
  bool has_conflicting_owner(const PartitionRecord& record) const;
  // Oldest first.
  std::vector<SharedPartitionId> list_partition_ids() const;
  void mark_unverified();
  // Appends records that rebuild the table.
  void append_snapshot(ByteBuffer& output) const;

 private:
  std::map<SharedPartitionId, SharedPartition> partitions_;
  uint64_t open_count_ = 0;
};

struct SharedLogContents {
  uint64_t log_id = 0;    // Zero if there is no usable log.
  uint64_t sequence = 0;  // Of the last batch.
  size_t file_index = 0;  // Of the last batch.
  SharedPartitionTable partitions;
};

// Replaces `output` with a batch of encoded PartitionRecords, padded to a multiple of
// `block_bytes`.
void encode_shared_batch(uint64_t log_id, uint64_t sequence, std::string_view records,
                         size_t block_bytes, ByteBuffer& output);

// A log that is corrupt or behind its marker yields no partitions, so that the nodes which depend
// on it report themselves as damaged.
Result<SharedLogContents> load_shared_log(FileSystem& file_system, MarkerStore& marker_store);

// A node's partition is a sequence of writes. Each has consecutive `entries` that follow an entry
// of `previous_term`.
void append_partition_write(ByteBuffer& output, Term previous_term,
                            std::span<const LogEntry> entries);
// Returns the entries of `partition_bytes` that continue a log which ends at `last`.
std::vector<LogEntry> read_partition_continuation(std::string_view partition_bytes,
                                                  LogPosition last);

}  // namespace slotkv
