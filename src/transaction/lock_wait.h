#pragma once

#include <forward_list>
#include <optional>

#include "storage/key_wait_queues.h"
#include "transaction/lock_claims.h"
#include "util/clock.h"

namespace slotkv {

// The state of a request that has had to wait for a cross-shard transaction.
struct LockWait {
  MonotonicTime start_time;
  MonotonicTime retry_time;
  // The last prepare that preceded the request, which is valid for this term and table generation.
  uint64_t arrival_ordinal = 0;
  uint64_t term = 0;
  uint64_t generation = 0;
  // Absent if it waits only for `retry_time`. An observer is woken whenever a holder leaves. Any
  // other waiter keeps new holders out, and is woken when none is left.
  std::optional<KeyWaitQueues::Registration> registration;
  bool is_observer = false;
  bool has_turn = false;  // Its queue has woken it, so it need not yield to other waiters.
  std::optional<uint64_t> awaited_key_hash;  // It outlasts `registration`.
  std::forward_list<LockClaim> claims;
};

}  // namespace slotkv
