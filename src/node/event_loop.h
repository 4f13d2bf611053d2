#pragma once

#include "health/loop_delay_meter.h"
#include "health/loop_monitor.h"
#include "node/batch_pacer.h"
#include "node/commit_pacer.h"
#include "node/node.h"
#include "util/peer_receiver.h"
#include "util/warning_throttle.h"

namespace slotkv {

// The source of an iteration's input: sockets and threads in the server, queues in the simulator.
// Each deliver_* function passes on what the preceding poll has found.
class LoopHost {
 public:
  virtual ~LoopHost() = default;

  virtual ClockReading read_clocks() = 0;
  virtual Duration read_loop_cpu_time() = 0;
  // The result is valid until the next call.
  virtual std::span<const DiskCompletion> take_disk_completions() = 0;
  virtual void deliver_peer_events(PeerReceiver& receiver, MonotonicTime now) = 0;
  // Includes requests to stop and to report metrics.
  virtual void deliver_client_events(Node& node, MonotonicTime now) = 0;
  virtual void flush_peer_messages() = 0;
};

// When the next iteration starts: at `deadline`, or earlier at any event. Until `client_time`, the
// events of client connections are neither awaited nor delivered, unless EventLoop::take_tick says
// so.
struct PollPlan {
  MonotonicTime now;
  MonotonicTime deadline;
  MonotonicTime client_time;
};

// The order and the timing of a node's work. The host alternates between plan_poll, a poll that
// follows the plan, and run_iteration.
class EventLoop final : private PeerReceiver {
 public:
  EventLoop(Node& node, AgentClient& agent, LoopHost& host);

  // `host_wakeup` is the host's own next timer.
  PollPlan plan_poll(MonotonicTime host_wakeup = MonotonicTime::max());
  // Call it after a poll without clients. If it returns true, poll them too.
  bool take_tick() { return agent_.is_ticked() && agent_.take_tick(); }
  void run_iteration();
  // Whether the node has stopped, and its data directory is complete or has had time enough.
  bool is_finished() const;

  // The host samples it, concurrently with the iterations.
  LoopMonitor& get_monitor() { return monitor_; }

 private:
  void pace_next_batch(MonotonicTime start_time);

  void handle_peer_message(const Endpoint& sender, PeerChannel channel,
                           std::string_view message) override;
  void handle_peer_progress(const Endpoint& sender, PeerChannel channel) override;
  void handle_peer_busy(const Endpoint& sender) override;
  void handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) override;

  Node& node_;
  AgentClient& agent_;
  LoopHost& host_;
  const NodeServices& services_;
  LoopMonitor monitor_;
  LoopDelayMeter delay_meter_;
  BatchPacer pacer_;
  CommitPacer commit_pacer_;
  BatchSummary paced_totals_;  // The node's counters at the last batch that the pacers have seen.
  std::optional<MonotonicTime> flush_deadline_;
  WarningThrottle warnings_;
};

}  // namespace slotkv
