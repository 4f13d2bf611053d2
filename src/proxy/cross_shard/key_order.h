#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

namespace slotkv {

// What a request awaits. Each is a PendingRequest::number, or zero.
struct Predecessors {
  bool is_empty() const { return prefix_end == 0 && single == 0; }
  uint64_t get_last_number() const { return std::max(prefix_end, single); }
  void merge(const Predecessors& other) {
    const uint64_t displaced = single != other.single ? std::min(single, other.single) : 0;
    prefix_end = std::max({prefix_end, other.prefix_end, displaced});
    single = std::max(single, other.single);
  }

  uint64_t prefix_end = 0;  // This request and all earlier ones.
  // Only this one. It is never repeated, and has itself awaited the earlier uses of the common key.
  uint64_t single = 0;
};

// Orders the requests of a pipeline that has cross-shard requests. The client's circuit to a shard
// orders the keys of single-shard requests and of deciders. Any other use of a key is *remote*, and
// must not overlap with an earlier or later request that has the same key.
//
// Requests are named by PendingRequest::number. A request starts once its Predecessors are
// answered. Each add function returns those of one use.
class KeyOrder {
 public:
  Predecessors add_circuit_use(uint64_t number, uint64_t key_hash);
  // Consecutive uses with the same non-zero `sharing_decider` overlap, because each runs on that
  // shard, in the order of its circuit.
  Predecessors add_remote_use(uint64_t number, uint64_t key_hash, uint16_t sharing_decider = 0);
  // For a request that can reach any key of the shard, and for a remote part on that shard.
  Predecessors add_whole_shard_use(uint64_t number, uint16_t shard_index);
  Predecessors add_remote_part(uint64_t number, uint16_t shard_index);
  // For a single-shard request with too many keys to record.
  Predecessors add_unrecorded_request(uint64_t number) {
    last_unrecorded_number_ = number;
    return {last_remote_number_};
  }

  uint64_t get_last_remote_number() const { return last_remote_number_; }
  // Takes amortized constant time. `next_number` exceeds that of each use so far.
  void remove_answered_uses(uint64_t first_unanswered_number, uint64_t next_number);

 private:
  static constexpr size_t kMinRemovalSize = 64;

  struct Uses {
    uint64_t last_number = 0;
    uint64_t last_remote_number = 0;
    uint64_t sharing_predecessor = 0;  // The last use before those with `sharing_decider`.
    uint16_t sharing_decider = 0;
    bool is_last_remote_single = false;  // It overlaps with no other use.
  };

  Uses& get_uses(uint64_t key_hash);

  // Two generations, by key hash or shard index. An entry of the first overrides one of the second.
  boost::unordered_flat_map<uint64_t, Uses> uses_;
  boost::unordered_flat_map<uint64_t, Uses> old_uses_;
  uint64_t old_end_number_ = 0;          // Exceeds each number in `old_uses_`.
  uint64_t last_unrecorded_number_ = 0;  // The last request whose keys are unknown.
  uint64_t last_remote_number_ = 0;
};

}  // namespace slotkv
