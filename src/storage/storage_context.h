#pragma once

#include "storage/allocator/dense_block_pool.h"
#include "storage/allocator/slab_allocator.h"
#include "storage/slot_key.h"

namespace slotkv {

// What all tables and values of one Keyspace share.
struct StorageContext {
  explicit StorageContext(uint64_t hash_seed) : hasher(hash_seed) {}

  KeyHasher hasher;
  SlabAllocator allocator;
  DenseBlockPool bucket_pool{allocator};
};

}  // namespace slotkv
