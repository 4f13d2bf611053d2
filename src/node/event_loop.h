#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "health/loop_delay_meter.h"
#include "health/loop_monitor.h"
#include "node/batch_pacer.h"
#include "node/hosted_node.h"
#include "node/loop_load_meter.h"
#include "node/reply_gatherer.h"
#include "node/tick_grid.h"
#include "node/write_gatherer.h"
#include "topology/gossip_group.h"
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
//
// What a commit waits for comes first: the primaries' batches, one log write for all nodes, the
// acknowledgements and the release of replies. Reads on replicas and background jobs are deferred,
// and run in short slices while the disk and the peers work. See journal/shared-event-loop.md.
class EventLoop {
 public:
  // The heartbeat interval and the timeouts of `settings` apply to the watchdog of all nodes.
  EventLoop(LoopHost& host, const NodeSettings& settings);

  // Call both between iterations. `node` must be loaded, and outlive its membership.
  HostedNode& add_node(Node& node);
  void remove_node(HostedNode& node);

  // `host_wakeup` is the host's own next timer.
  PollPlan plan_poll(MonotonicTime host_wakeup = MonotonicTime::max());
  // `has_polled_clients` says that the poll has covered the client connections.
  void run_iteration(bool has_polled_clients);

  // The host samples it, concurrently with the iterations.
  LoopMonitor& get_monitor() { return monitor_; }

 private:
  bool is_ticking() const { return has_batch_had_input_ && pacer_.should_delay(); }
  Duration compute_tick_interval() const;
  // The phases of an iteration, in their order.
  void begin_tick(MonotonicTime now);
  void release_commits(MonotonicTime now);
  void run_primaries(MonotonicTime now);
  void run_deferred_work(MonotonicTime now);
  // Tells the pacer about the requests of the last poll of the clients, once they have run.
  void record_batch();

  void run_commit_steps(MonotonicTime now);
  void send_replies();
  MonotonicTime find_oldest_held_time() const;
  void flush_client_output_if_due(bool checks_deadline);
  void start_log_write_unless_gathering();

  LoopHost& host_;
  Duration max_delay_;  // A longer one is logged.
  std::vector<std::unique_ptr<HostedNode>> nodes_;
  std::vector<HostedNode*> replying_nodes_;
  std::deque<HostedNode*> deferred_nodes_;
  TransferScheduler transfer_scheduler_;
  std::shared_ptr<GossipGroup> gossip_group_ = std::make_shared<GossipGroup>();
  TickGrid ticks_;
  bool is_between_ticks_ = false;  // As of the last plan.
  ReplyGatherer reply_gatherer_;
  WriteGatherer write_gatherer_{ticks_};
  MonotonicTime write_time_ = MonotonicTime::max();  // Set while the log write is deferred.
  LoopMonitor monitor_;
  LoopDelayMeter delay_meter_;
  LoopLoadMeter load_meter_;
  BatchPacer pacer_;
  BatchSummary paced_totals_;  // The nodes' counters at the last batch that the pacer has seen.
  std::optional<MonotonicTime> unrecorded_batch_time_;
  bool has_batch_had_input_ = false;
  MonotonicTime client_flush_time_;
  WarningThrottle warnings_;
};

}  // namespace slotkv
