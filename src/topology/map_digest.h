#pragma once

#include <array>
#include <bitset>
#include <cstdint>

#include "topology/map_records.h"

namespace slotkv {

// Buckets partition a map's records: first the slots by range, then the shards and spares by hashed
// ID.
inline constexpr size_t kSlotBucketCount = 64;
inline constexpr size_t kShardBucketCount = 64;
inline constexpr size_t kMapBucketCount = kSlotBucketCount + kShardBucketCount;

using MapBucketSet = std::bitset<kMapBucketCount>;

SlotRange get_bucket_slots(size_t bucket_index);
size_t get_shard_bucket(ShardId id);
size_t get_spare_bucket(SpareId id);

// A two-level hash tree over a cluster map. A bucket's digest is the sum of its records' hashes, so
// it depends on the map's contents only, and a change updates it without reading other records.
class MapDigest {
 public:
  uint64_t get_root() const { return root_; }
  std::string format_root() const { return format_text("{:016x}", root_); }
  uint64_t get_bucket(size_t bucket_index) const { return buckets_[bucket_index]; }

  void replace_assignment(SlotRange slots, SlotAssignment previous, SlotAssignment next);
  void add_shard(const ShardRecord& record);
  void subtract_shard(const ShardRecord& record);
  void add_tombstone(ShardId id);
  void add_spare(const SpareRecord& record);
  void subtract_spare(const SpareRecord& record);
  void add_tombstone(SpareId id);

 private:
  void add_to_bucket(size_t bucket_index, uint64_t addend);

  uint64_t root_ = 0;
  std::array<uint64_t, kMapBucketCount> buckets_{};
};

}  // namespace slotkv
