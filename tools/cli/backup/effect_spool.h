#pragma once

#include <functional>
#include <set>

#include "cli/record_spool.h"
#include "storage/keyspace.h"

namespace slotkv::cli {

// Holds a SlotStream of a whole shard on disk, and recreates its state one partition at a time.
//
// Keys are partitioned by hash, so one large slot is divided too. A structural effect acts on each
// key separately, and is replayed in every partition. Only a rename relates two keys, so the keys
// of all renames form one further partition.
class EffectSpool {
 public:
  using PartitionVisitor = std::function<Status(const Keyspace&)>;

  explicit EffectSpool(size_t partition_count) : spool_(partition_count) {}

  Status open_file(const std::filesystem::path& directory);
  Status append_effects(std::string_view effects);

  SlotSet get_owned_slots() const;
  // Each key of the stream's final state is in exactly one of the visited keyspaces.
  Status visit_partitions(const PartitionVisitor& visitor) const;

 private:
  struct IndexedEffect {
    uint64_t index = 0;  // In the stream.
    std::string bytes;
  };
  class PartitionBuilder;

  Status append_effect(const Effect& effect, std::string_view bytes);
  bool has_renamed_key(std::string_view effect_bytes) const;
  // Adds the effects on renamed keys to `deferred_effects` instead of applying them.
  Status visit_partition(size_t partition_index, const PartitionVisitor& visitor,
                         std::vector<IndexedEffect>& deferred_effects) const;

  RecordSpool spool_;  // The effects on keys, tagged with their indexes.
  uint64_t effect_count_ = 0;
  std::vector<IndexedEffect> structural_effects_;
  std::set<std::string, std::less<>> renamed_keys_;
  std::vector<bool> is_slot_owned_ = std::vector<bool>(kSlotCount);
};

}  // namespace slotkv::cli
