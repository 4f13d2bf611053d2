#pragma once

#include "util/tick_schedule.h"

namespace slotkv {

// The inputs and outputs of an event loop: sockets and threads in the server, queues in the
// simulator. Each deliver_* function passes what the preceding poll has found to the HostedNodes.
class LoopHost {
 public:
  virtual ~LoopHost() = default;

  virtual ClockReading read_clocks() = 0;
  // The wall clock in microseconds, by which the servers align their ticks.
  virtual Duration read_tick_clock() = 0;
  virtual Duration read_loop_cpu_time() = 0;
  // Also finds those since the poll. Returns whether there were any.
  virtual bool deliver_disk_completions() = 0;
  virtual void deliver_peer_events(MonotonicTime now) = 0;
  // Includes requests to stop and to report metrics.
  virtual void deliver_client_events(MonotonicTime now) = 0;
  // Must not deliver anything: a message to a node of the same loop waits for deliver_peer_events.
  virtual void flush_peer_messages() = 0;
  // Sends the nodes' output for proxies. May deliver handle_client_writable.
  virtual void flush_client_output(const TickSchedule& schedule) = 0;
  // Starts one group commit of the submitted log writes, unless there are none or one is running.
  // Returns false if one is running, which the submitted writes must await.
  virtual bool start_log_write() = 0;
};

}  // namespace slotkv
