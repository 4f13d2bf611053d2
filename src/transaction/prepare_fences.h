#pragma once

#include <map>
#include <optional>

#include "util/clock.h"
#include "util/transaction_id.h"

namespace slotkv {

// The fences of a primary, which refuse new prepares while a proxy lists or flushes all shards.
// They affect only liveness, because the proxy validates its result. So they are no replicated
// state. See docs/internals/cross-shard-protocol.md.
class PrepareFences {
 public:
  // Does nothing if `id` has a fence. An exclusive one also holds back all other multi-key
  // requests.
  void add_fence(TransactionId id, MonotonicTime now, MonotonicTime deadline, bool is_exclusive);
  // Returns false from when fences have exhausted their time budget and have refused a request,
  // until the budget is full again. The budget refills only while no fence exists.
  bool admit_listing_fence(MonotonicTime now);
  void remove_fence(TransactionId id, MonotonicTime now);
  void remove_expired_fences(MonotonicTime now);

  bool has_fence(TransactionId id) const { return fences_.contains(id); }
  bool is_empty() const { return fences_.empty(); }
  bool has_exclusive_fence() const;
  uint64_t count_added_exclusive_fences() const { return added_exclusive_count_; }
  void record_refusal(MonotonicTime now) {
    first_refusal_time_ = first_refusal_time_.value_or(now);
    has_refused_ = true;
  }
  // Returns how long proxies should add no fence, so that refusals take a small share of the time.
  Duration compute_cooldown(MonotonicTime now) const;

 private:
  struct Fence {
    MonotonicTime deadline;
    bool is_exclusive = false;
  };

  void charge_refusals(MonotonicTime end_time);
  void update_budget(MonotonicTime now);  // It must precede each change of `fences_`.

  std::map<TransactionId, Fence> fences_;
  uint64_t added_exclusive_count_ = 0;
  std::optional<MonotonicTime> first_refusal_time_;  // Since the last charge_refusals.
  MonotonicTime cooldown_end_time_;
  Duration used_budget_{};
  MonotonicTime budget_update_time_;
  bool has_refused_ = false;  // Since the budget was last full.
  bool declines_listings_ = false;
};

}  // namespace slotkv
