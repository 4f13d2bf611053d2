#pragma once

#include <boost/container/flat_map.hpp>

#include "proxy/cross_shard/transaction_plan.h"
#include "transaction/part_protocol.h"

namespace slotkv {

// What the refusals of earlier requests have shown about the cluster. Each part lasts for a short
// time.
struct ToleranceHistory {
  MonotonicTime legacy_end_time;  // Until then, a node of 0.4.0 may be the primary of a shard.
  Milliseconds max_time_spread{};
  MonotonicTime time_spread_end_time;
};

// The fields of a request's headers that go with OwnerRules. They start low, and rise when the
// decider refuses an attempt because of them.
class PartTolerances {
 public:
  // Precedes each attempt.
  void begin_attempt(const ToleranceHistory& history, MonotonicTime now);
  // Completes the `header` of the part of `plan` at `part_index`, which is for `shard_id`.
  void complete_header(const TransactionPlan& plan, size_t part_index, ShardId shard_id,
                       PartHeader& header) const;
  // Returns whether it has adapted to `message`, so that the next attempt can start at once.
  bool adapt_to_refusal(std::string_view message, ToleranceHistory& history, MonotonicTime now);

 private:
  static constexpr Milliseconds kInitialTimeSpread{20};

  void raise_allowances(std::string_view ids_and_bytes);
  void raise_time_spread(Milliseconds spread, ToleranceHistory& history, MonotonicTime now);

  bool uses_owner_rules_ = true;
  Milliseconds max_time_spread_ = kInitialTimeSpread;
  std::optional<Milliseconds> refused_time_spread_;
  boost::container::flat_map<ShardId, uint64_t> allowance_bytes_;
};

}  // namespace slotkv
