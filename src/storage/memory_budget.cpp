#include "storage/memory_budget.h"

namespace slotkv {
namespace {

// On a full node, compaction starts first, then transfers are refused, and last writes wait.
constexpr uint64_t kMinCompactionBytes = 16 * kMiB;
constexpr uint64_t kMaxFreeBlockBytesForTransfers = 20 * kMiB;
static_assert(kMinCompactionBytes < kMaxFreeBlockBytesForTransfers &&
              kMaxFreeBlockBytesForTransfers < kMaxUnchargedFreeBlockBytes);

}  // namespace

// Staged data is assumed to have the largest possible tails, so that it cannot fill the shard.
uint64_t MemoryBudget::compute_charged_slab_tail_bytes() const {
  const MemoryUsage usage = keyspace_->get_memory_usage();
  const uint64_t unserved_bytes =
      usage.get_total_bytes() - keyspace_->get_data_bytes() + keyspace_->get_free_block_bytes();
  return subtract_saturating(get_slab_tail_bytes(),
                             kMaxUnchargedSlabTailBytes + unserved_bytes / 100);
}

uint64_t MemoryBudget::get_unused_serving_bytes() const {
  const uint64_t removed_bytes =
      keyspace_->get_memory_usage().dropped_served_bytes - keyspace_->get_prepared_merge_bytes();
  return subtract_saturating(max_data_bytes_, get_data_bytes() + removed_bytes);
}

uint64_t MemoryBudget::get_staging_fragmentation_bytes() const {
  const uint64_t available_bytes =
      subtract_saturating(get_unused_serving_bytes(), keyspace_->get_prepared_merge_bytes());
  return subtract_saturating(keyspace_->get_free_block_bytes(),
                             kMaxFreeBlockBytesForTransfers + available_bytes);
}

bool MemoryBudget::is_overhead_excessive() const {
  const MemoryUsage usage = keyspace_->get_memory_usage();
  const uint64_t unused_staging_bytes =
      subtract_saturating(max_staging_bytes_, usage.staged_bytes + usage.dropped_staged_bytes);
  return get_overhead_bytes() >
         kMaxUnchargedFreeBlockBytes + get_unused_serving_bytes() + unused_staging_bytes;
}

// A pass visits all data, so it waits for a proportional gain unless memory is short.
uint64_t MemoryBudget::get_compaction_threshold() const {
  const MemoryUsage usage = keyspace_->get_memory_usage();
  return kMinCompactionBytes +
         std::min((usage.served_bytes + usage.staged_bytes) / 4,
                  subtract_saturating(get_unused_serving_bytes(), get_overhead_bytes()));
}

}  // namespace slotkv
