#pragma once

#include "agent/relay_client.h"
#include "agent/shared_link_client.h"
#include "agent/shared_log_client.h"
#include "agent/tick_scaler.h"
#include "util/host_sharing.h"

namespace slotkv {

// The totals of a node's requests.
struct RequestTotals {
  uint64_t request_count = 0;
  uint64_t lockstep_request_count = 0;
  CommitTotals commits;
};

// What a node that is about to sleep is waiting for.
struct SleepReasons {
  bool is_primary = false;
  bool awaits_messages = true;
  bool awaits_write = true;
};

// A node's side of the agent. While the agent ticks, a lightly loaded node shares its log, its
// links and its cores. Without an agent, and under heavy load, everything passes through to the
// node's own.
class AgentClient {
 public:
  AgentClient(AgentSignals& signals, DiskQueue& directory, PeerSender& own_links,
              const Endpoint& own_endpoint, uint64_t random_seed)
      : signals_(signals),
        log_(channel_, directory, random_seed),
        links_(channel_, own_links, own_endpoint) {}

  SharedLogClient& get_log() { return log_; }
  SharedLinkClient& get_links() { return links_; }
  RelayClient& get_relay() { return relay_; }

  // Call these two between iterations.
  void attach(HostMemory& host, NodeMemory& memory, Endpoint agent_endpoint);
  void detach();
  // Stops sharing for good, so that the data directory becomes complete.
  void begin_shutdown();

  void begin_iteration(MonotonicTime now, RequestTotals totals);
  // Follows begin_iteration, with the same `now`. Publishes this node's count and returns the
  // host's.
  HostSharing exchange_transfer_count(MonotonicTime now, uint32_t transfer_count);
  // Publishes what has been written to the agent, if no other node will.
  void finish_iteration(uint64_t request_count);
  // Returns false if input is waiting. Otherwise the agent wakes the node for what it awaits.
  bool prepare_to_sleep(SleepReasons reasons);
  MonotonicTime get_next_wakeup() const;

  bool is_attached() const { return channel_.attachment.has_value(); }
  bool is_sharing() const { return channel_.is_sharing; }
  // Whether clients are read only at the agent's ticks.
  bool is_ticked() const { return is_ticked_; }
  // Returns true once for each tick.
  bool take_tick();
  // The time at which the node gives up waiting for the next tick.
  MonotonicTime get_tick_deadline() const;
  // This node's share of its agents' CPU time.
  Duration get_agent_user_time() const;
  Duration get_agent_system_time() const;
  AgentStatistics get_statistics() const;

 private:
  void measure_load(MonotonicTime now, RequestTotals totals);
  void update_cores();

  AgentSignals& signals_;
  AgentChannel channel_;
  SharedLogClient log_;
  SharedLinkClient links_;
  bool is_ticked_ = false;
  RelayClient relay_{channel_, is_ticked_};
  bool is_stopping_ = false;
  uint64_t tick_number_ = 0;
  MonotonicTime tick_time_;  // When this node first saw that number.
  uint64_t taken_tick_number_ = 0;
  uint32_t core_number_ = 0;  // Zero while the node uses its own cores.
  Duration former_user_time_{};
  Duration former_system_time_{};

  uint64_t last_request_count_ = 0;
  MonotonicTime sample_time_;
  RequestTotals sample_totals_;
  Duration sample_cpu_time_{};
  bool is_hot_ = false;
  int contrary_sample_count_ = 0;  // Consecutive samples that contradict is_hot_.
  bool benefits_from_ticks_ = false;
};

}  // namespace slotkv
