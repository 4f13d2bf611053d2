#include "topology/map_digest.h"

#include <xxhash.h>

#include "util/random.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kSlotsPerBucket = kSlotCount / kSlotBucketCount;

uint64_t hash_integer(uint64_t value) { return Random(value)(); }

uint64_t hash_assignment(SlotAssignment assignment) {
  return hash_integer(hash_integer(assignment.epoch.value) ^ assignment.owner.value);
}

uint64_t hash_record(const auto& record) {
  const std::string encoded = encode_value(record);
  return XXH64(encoded.data(), encoded.size(), /*seed=*/0);
}

}  // namespace

SlotRange get_bucket_slots(size_t bucket_index) {
  const size_t first = bucket_index * kSlotsPerBucket;
  return {make_slot(first), make_slot(first + kSlotsPerBucket - 1)};
}

size_t get_shard_bucket(ShardId id) {
  return kSlotBucketCount + hash_integer(id.value) % kShardBucketCount;
}

size_t get_spare_bucket(SpareId id) { return get_shard_bucket(ShardId{id.value}); }

// Slot s contributes hash_assignment * (hash_integer(s + 1) - hash_integer(s)). The sum over a
// range telescopes, so it takes constant time and does not depend on how the slots are split into
// ranges.
void MapDigest::replace_assignment(SlotRange slots, SlotAssignment previous, SlotAssignment next) {
  const uint64_t difference = hash_assignment(next) - hash_assignment(previous);
  for (size_t begin = slots.first.value; begin <= slots.last.value;) {
    const size_t bucket_index = begin / kSlotsPerBucket;
    const size_t end = std::min(slots.last, get_bucket_slots(bucket_index).last).value + size_t{1};
    add_to_bucket(bucket_index, difference * (hash_integer(end) - hash_integer(begin)));
    begin = end;
  }
}

void MapDigest::add_shard(const ShardRecord& record) {
  add_to_bucket(get_shard_bucket(record.id), hash_record(record));
}

void MapDigest::subtract_shard(const ShardRecord& record) {
  add_to_bucket(get_shard_bucket(record.id), -hash_record(record));
}

void MapDigest::add_tombstone(ShardId id) {
  add_to_bucket(get_shard_bucket(id), hash_integer(id.value));
}

void MapDigest::add_spare(const SpareRecord& record) {
  add_to_bucket(get_spare_bucket(record.id), hash_record(record));
}

void MapDigest::subtract_spare(const SpareRecord& record) {
  add_to_bucket(get_spare_bucket(record.id), -hash_record(record));
}

void MapDigest::add_tombstone(SpareId id) {
  add_to_bucket(get_spare_bucket(id), hash_integer(id.value));
}

void MapDigest::add_to_bucket(size_t bucket_index, uint64_t addend) {
  buckets_[bucket_index] += addend;
  root_ += addend;
}

}  // namespace slotkv
