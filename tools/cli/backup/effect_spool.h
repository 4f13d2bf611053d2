#pragma once

#include <functional>
#include <memory>
#include <set>

#include "cli/backup/effect_splitter.h"
#include "cli/record_spool.h"
#include "rdb/rdb_writer.h"
#include "storage/keyspace.h"

namespace slotkv::cli {

// Holds a SlotCopier of a whole shard on disk, and recreates the state at an offset of that stream
// one partition at a time.
//
// Keys are partitioned by hash, so one large slot is divided too. A structural effect acts on each
// key separately, and is replayed in every partition. Only a rename relates two keys, so the keys
// of all renames form one further partition.
class EffectSpool {
 public:
  using PartitionVisitor = std::function<Status(Keyspace&)>;

  explicit EffectSpool(size_t partition_count) : spool_(kFirstKeySequence + partition_count) {}

  static size_t compute_partition_count(uint64_t data_bytes);

  // Errors refer to `directory` by `flag_name`.
  Status open_file(const std::filesystem::path& directory, std::string_view flag_name = "--dir");
  // `bytes` may end inside an effect.
  Status append_bytes(std::string_view bytes);
  // `bytes` is the encoding of `effect`.
  Status append_effect(const Effect& effect, std::string_view bytes);
  // Replaces the effects from `offset` on with the whole `effects`. Call it at most once.
  Status replace_suffix(uint64_t offset, std::string_view effects);
  // The size of the whole effects so far.
  uint64_t get_end_offset() const { return end_offset_; }
  // Whether any effect so far has written a field deadline.
  RdbContents get_contents() const { return contents_; }

  // Returns a keyspace with the slot statuses, control records and transactions at `end_offset`,
  // and no keys.
  Result<std::unique_ptr<Keyspace>> build_control_state(uint64_t end_offset) const;
  // Each key of the state at `end_offset` is in exactly one of the visited keyspaces.
  Status visit_partitions(uint64_t end_offset, const PartitionVisitor& visitor) const;

 private:
  using EffectFilter = std::function<bool(std::string_view effect_bytes)>;

  static constexpr size_t kStructuralSequence = 0;
  static constexpr size_t kRecordSequence = 1;
  static constexpr size_t kFirstKeySequence = 2;

  size_t select_key_sequence(std::string_view key) const;
  bool has_renamed_key(std::string_view effect_bytes) const;
  // Applies the structural effects, and those of `sequences` that pass `filter`, in stream order.
  Result<std::unique_ptr<Keyspace>> replay_sequences(const std::set<size_t>& sequences,
                                                     uint64_t end_offset,
                                                     const EffectFilter& filter) const;

  RecordSpool spool_;  // The effects, tagged with their offsets.
  uint64_t end_offset_ = 0;
  std::pair<uint64_t, uint64_t> replaced_offsets_;  // Half-open. Replays skip these effects.
  RdbContents contents_;
  EffectSplitter splitter_;
  std::set<std::string, std::less<>> renamed_keys_;
};

}  // namespace slotkv::cli
