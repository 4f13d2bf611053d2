#pragma once

#include <memory>
#include <vector>

#include "health/loop_delay_meter.h"
#include "health/loop_monitor.h"
#include "node/batch_pacer.h"
#include "node/commit_pacer.h"
#include "node/hosted_node.h"
#include "transfer/transfer_scheduler.h"
#include "util/warning_throttle.h"

namespace slotkv {

// When the next iteration starts: at `deadline`, or earlier at any event. Until `client_time`, the
// events of client connections are neither awaited nor delivered.
struct PollPlan {
  MonotonicTime now;
  MonotonicTime deadline;
  MonotonicTime client_time;
};

// The order and the timing of the work of a server's nodes. The host alternates between plan_poll,
// a poll that follows the plan, and run_iteration.
class EventLoop {
 public:
  // The heartbeat interval and the timeouts of `settings` apply to the watchdog of all nodes.
  EventLoop(LoopHost& host, const NodeSettings& settings);

  // Call both between iterations. `node` must be loaded, and outlive its membership.
  HostedNode& add_node(Node& node);
  void remove_node(const HostedNode& node);

  // `host_wakeup` is the host's own next timer.
  PollPlan plan_poll(MonotonicTime host_wakeup = MonotonicTime::max());
  void run_iteration();

  // The host samples it, concurrently with the iterations.
  LoopMonitor& get_monitor() { return monitor_; }

 private:
  void pace_next_batch(MonotonicTime start_time);

  LoopHost& host_;
  Duration max_delay_;  // A longer one is logged.
  std::vector<std::unique_ptr<HostedNode>> nodes_;
  std::vector<HostedNode*> running_nodes_;
  LoopMonitor monitor_;
  LoopDelayMeter delay_meter_;
  TransferScheduler transfer_scheduler_;
  BatchPacer pacer_;
  CommitPacer commit_pacer_;
  BatchSummary paced_totals_;  // The nodes' counters at the last batch that the pacers have seen.
  WarningThrottle warnings_;
};

}  // namespace slotkv
