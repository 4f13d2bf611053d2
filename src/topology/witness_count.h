#pragma once

#include <algorithm>
#include <cstddef>

namespace slotkv {

// How many other shards must confirm a shard whose members have all restarted. `slotkv shard
// recreate` cannot fence the shards that are down, so those must be too few to confirm one.
constexpr size_t compute_witness_count(size_t other_shard_count) {
  constexpr size_t kMaxWitnessCount = 16;  // Bounds a node's links after a cluster's restart.
  return std::min(other_shard_count / 2 + 1, kMaxWitnessCount);
}

}  // namespace slotkv
