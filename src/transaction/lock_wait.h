#pragma once

#include <forward_list>
#include <optional>
#include <utility>

#include "storage/key_wait_queues.h"
#include "storage/lock_drains.h"
#include "storage/transaction_records.h"
#include "transaction/lock_claims.h"
#include "util/clock.h"

namespace slotkv {

// What a request needs of a key's lock.
struct LockRequest {
  bool is_compatible_with(LockMode holder_mode, const PrepareRecord& holder) const {
    return holder_mode == mode && (mode == LockMode::kRead || (mode == LockMode::kSharedWrite &&
                                                               holder.decider_id == decider_id));
  }
  // Wait-die: a transaction that holds locks waits only for younger ones.
  bool may_wait_for(const PrepareRecord& holder) const {
    return !priority || *priority < std::pair(holder.start_time_us, holder.id);
  }

  LockMode mode = LockMode::kRead;
  ShardId decider_id;
  // The start time in microseconds and the ID of its transaction. Absent if that holds no lock.
  std::optional<std::pair<uint64_t, TransactionId>> priority;
};

// The state of a request that has had to wait for a cross-shard transaction.
struct LockWait {
  MonotonicTime start_time;
  MonotonicTime retry_time;
  // The last prepare that preceded the request, which is valid for this term and table generation.
  uint64_t arrival_ordinal = 0;
  uint64_t term = 0;
  uint64_t generation = 0;
  // Absent if it waits only for `retry_time`. An observer waits only for the holders through
  // `arrival_ordinal`. Any other waiter waits until no holder is left.
  std::optional<KeyWaitQueues::Registration> registration;
  LockRequest request;  // For the key of `registration`.
  bool is_observer = false;
  bool has_turn = false;  // Its queue has woken it, so it need not yield to other waiters.
  std::optional<uint64_t> awaited_key_hash;  // It outlasts `registration`.
  std::forward_list<LockClaim> claims;
  uint32_t increment_count = 0;  // How often its claims or its drain have grown.
  bool has_admin_command = false;

  DrainScope drain_scope;
  std::optional<LockDrains::Drain> drain;  // On a primary.
  // On a replica: when it next asks its primary for the drain, and how often it has.
  MonotonicTime drain_request_time;
  uint32_t drain_request_count = 0;
  DelayedPrepare delay;  // Linked from a wait for a drain until a wait for a key.
};

}  // namespace slotkv
