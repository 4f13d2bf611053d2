#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "proxy/cross_shard/predecessors.h"

namespace slotkv {

// Orders the requests of a pipeline that has cross-shard requests. The client's circuit to a shard
// orders the keys of single-shard requests and of deciders. Any other use of a key is *remote*, and
// must not overlap with an earlier or later request that has the same key.
//
// Requests are named by PendingRequest::number. A request starts once its Predecessors are
// answered. They are exact where possible, because waits for whole prefixes limit a pipeline to
// the requests between two of them in each round trip. See journal/cross-shard-dependencies.md.
class KeyOrder {
 public:
  // The request whose uses are being added.
  struct User {
    uint64_t number = 0;
    bool is_repeatable = false;  // It can run again after it has been answered.
    Predecessors predecessors;   // Each add function extends them.
  };

  void add_circuit_use(User& user, uint64_t key_hash);
  // Consecutive uses with the same non-zero `sharing_decider` overlap, because each runs on that
  // shard, in the order of its circuit.
  void add_remote_use(User& user, uint64_t key_hash, uint16_t sharing_decider = 0);
  // For a request that can reach any key of the shard, and for a remote part on that shard.
  void add_whole_shard_use(User& user, uint16_t shard_index);
  void add_remote_part(User& user, uint16_t shard_index);
  // For a single-shard request with too many keys to record.
  void add_unrecorded_request(User& user) {
    last_unrecorded_number_ = user.number;
    user.predecessors.add_prefix(last_remote_number_);
  }

  uint64_t get_last_remote_number() const { return last_remote_number_; }
  // Takes amortized constant time. `next_number` exceeds that of each use so far.
  void remove_answered_uses(uint64_t first_unanswered_number, uint64_t next_number);

 private:
  static constexpr size_t kMinRemovalSize = 64;

  struct KeyUses {
    uint64_t last_number = 0;
    uint64_t last_remote_number = 0;
    // The use before the last one, or before all consecutive ones with `sharing_decider`.
    uint64_t previous_number = 0;
    uint16_t sharing_decider = 0;
    bool is_last_repeatable = false;
    bool is_last_remote_single = false;  // It overlaps with no other use.
  };
  // A use of either kind awaits all earlier ones of the other.
  struct ShardUses {
    Predecessors remote_parts;
    Predecessors whole_shard_uses;
  };
  KeyUses& get_key_uses(uint64_t key_hash);

  // Two generations, by key hash. An entry of the first overrides one of the second.
  boost::unordered_flat_map<uint64_t, KeyUses> uses_;
  boost::unordered_flat_map<uint64_t, KeyUses> old_uses_;
  boost::unordered_flat_map<uint16_t, ShardUses> shard_uses_;  // By shard index.
  uint64_t first_unanswered_number_ = 0;                       // A lower bound.
  uint64_t old_end_number_ = 0;                                // Exceeds those in `old_uses_`.
  uint64_t last_unrecorded_number_ = 0;  // The last request whose keys are unknown.
  uint64_t last_remote_number_ = 0;
};

}  // namespace slotkv
