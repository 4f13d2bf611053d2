#pragma once

#include "commands/request_list.h"
#include "protocol/request_parser.h"
#include "proxy/cross_shard/coordinator_budget.h"
#include "proxy/cross_shard/cross_shard_request.h"
#include "proxy/cross_shard/priority_clock.h"
#include "proxy/cross_shard/release_sender.h"
#include "util/auto_unlink_list.h"

namespace slotkv {

inline constexpr std::string_view kUnfinishedUpgradeError =
    "CROSSSLOT The keys are on different shards, and one of those has a node of 0.3.0; finish "
    "the upgrade first";

// What all cross-shard requests of a proxy share.
struct CrossShardServices {
  CrossShardServices(const RoutingTable& routes, const MonotonicTime& now)
      : deciders{.counters = CounterDeciders(routes)}, releases(routes, now), attempts(routes) {}

  bool has_timers() const { return !running_requests.empty() || !releases.is_idle(); }
  void run_timers();

  TransactionId last_id;
  DeciderHistory deciders;
  ToleranceHistory tolerances;
  ReleaseSender releases;
  AttemptScheduler attempts;
  CoordinatorBudget coordinators;
  RunningWrites running_writes;
  PriorityClock priority_clock;
  AutoUnlinkList<CrossShardRequest> running_requests;  // From their first attempt on.
  // Working memory.
  RequestParser parser;
  RequestList requests;
  ByteBuffer encoded_part;
};

}  // namespace slotkv
