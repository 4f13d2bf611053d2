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
  // From then on, the next request with relative deadlines tests whether that spread still occurs.
  MonotonicTime time_spread_probe_time;

  // A node of 0.4.0 refuses the new header at once, but runs the requests behind it. So the first
  // decisions that a link gets with that header are probes, which no request may follow.
  struct HeaderProbe {
    uint64_t link_id = 0;
    MonotonicTime end_time;
  };
  static constexpr Duration kMaxHeaderProbeDuration = kDefaultPrepareTimeout;
  // Returns whether a decision with the new header for `shard_id` on `link_id` is such a probe.
  bool begin_header_probe(ShardId shard_id, uint64_t link_id, MonotonicTime now);
  void end_header_probe(ShardId shard_id) { header_probes[shard_id].end_time = {}; }
  boost::container::flat_map<ShardId, HeaderProbe> header_probes;
};

// The fields of a request's headers that go with OwnerRules. They start low, and rise when the
// decider refuses an attempt because of them.
class PartTolerances {
 public:
  // Precedes each attempt.
  void begin_attempt(const TransactionPlan& plan, ToleranceHistory& history, MonotonicTime now);
  bool uses_owner_rules() const { return uses_owner_rules_; }
  // Makes the participants delay the following attempts while a copier is behind.
  void mark_as_heavy() { is_heavy_ = true; }
  // The greatest allowance that a refusal has demanded, here or earlier in the pipeline, or zero.
  uint64_t get_learned_allowance() const { return learned_allowance_bytes_; }
  void adopt_allowance(uint64_t allowance_bytes) {
    learned_allowance_bytes_ = std::max(learned_allowance_bytes_, allowance_bytes);
  }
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
  bool is_heavy_ = false;
  bool is_time_spread_probe_ = false;
  uint64_t learned_allowance_bytes_ = 0;
  Milliseconds max_time_spread_ = kInitialTimeSpread;
  std::optional<Milliseconds> refused_time_spread_;
  boost::container::flat_map<ShardId, uint64_t> allowance_bytes_;
};

}  // namespace slotkv
