#pragma once

#include "storage/key_writer.h"
#include "util/memory_limits.h"

namespace slotkv {

// Free blocks of partly used slabs may take a node this far beyond its maxmemory.
inline constexpr uint64_t kMaxUnchargedFreeBlockBytes = 40 * kMiB;

// Compares the memory of a Keyspace with its limits. Holds no counters of its own.
//
// Free blocks never make a shard full, because compaction removes them. Until then they occupy the
// unused serving memory and then the import budget, whichever writer has left them. So transfers
// are refused before a served write has to wait.
class MemoryBudget {
 public:
  // `reserved_serving_bytes` is set aside for the transfers that are about to publish.
  MemoryBudget(const Keyspace& keyspace, const MemoryLimits& limits,
               uint64_t reserved_serving_bytes)
      : keyspace_(&keyspace),
        max_data_bytes_(subtract_saturating(limits.get_serving_bytes(), reserved_serving_bytes)),
        max_staging_bytes_(limits.get_staging_bytes()),
        max_replaced_bytes_(std::min(limits.get_serving_bytes(), kMaxUnitUndoBytes)) {}

  bool is_data_full() const { return get_data_bytes() >= max_data_bytes_; }
  // A unit that has enlarged the data must not end in this state.
  bool is_data_overcommitted() const {
    return get_data_bytes() >= max_data_bytes_ + kMaxDataOvershootBytes;
  }
  // What a unit that starts now may add.
  uint64_t get_max_growth_bytes() const {
    return subtract_saturating(max_data_bytes_ + kMaxDataOvershootBytes, get_data_bytes());
  }
  // They exceed the free memory, so that a unit on a full shard can rewrite and delete its keys.
  UnitLimits get_unit_limits() const {
    const uint64_t free_bytes = subtract_saturating(max_data_bytes_, get_data_bytes());
    return {free_bytes + max_replaced_bytes_, free_bytes + kMaxUnitUndoBytes};
  }
  // For a command of an import, whose budget has `available_bytes` left.
  static UnitLimits get_staging_unit_limits(uint64_t available_bytes) {
    return {available_bytes + kMaxDataOvershootBytes, available_bytes + kMaxUnitUndoBytes};
  }

  // The free blocks that count toward the import budget.
  uint64_t get_staging_fragmentation_bytes() const;
  // Whether writes that add data must wait for compaction, or for the end of a prepared merge.
  bool must_delay_growth() const {
    return get_overhead_bytes() > kMaxUnchargedFreeBlockBytes && is_overhead_excessive();
  }
  // The free blocks at which a compaction pass starts.
  uint64_t get_compaction_threshold() const;

 private:
  static constexpr uint64_t kMaxDataOvershootBytes = 2 * kMiB;
  static constexpr uint64_t kMaxUnitUndoBytes = 256 * kMiB;
  static constexpr uint64_t kMaxUnchargedSlabTailBytes = 16 * kMiB;

  uint64_t get_data_bytes() const {
    const uint64_t data_bytes = keyspace_->get_data_bytes();
    return get_slab_tail_bytes() <= kMaxUnchargedSlabTailBytes
               ? data_bytes
               : data_bytes + compute_charged_slab_tail_bytes();
  }
  uint64_t get_slab_tail_bytes() const {
    return keyspace_->get_fragmented_bytes() - keyspace_->get_free_block_bytes();
  }
  uint64_t get_overhead_bytes() const {
    return keyspace_->get_free_block_bytes() + keyspace_->get_prepared_merge_bytes();
  }
  uint64_t compute_charged_slab_tail_bytes() const;
  // The serving memory that neither data nor removed data occupies.
  uint64_t get_unused_serving_bytes() const;
  bool is_overhead_excessive() const;

  const Keyspace* keyspace_;
  uint64_t max_data_bytes_;
  uint64_t max_staging_bytes_;
  uint64_t max_replaced_bytes_;
};

}  // namespace slotkv
