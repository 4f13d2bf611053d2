#pragma once

#include <list>

#include "agent/agent_memory.h"
#include "agent/batch_ticker.h"
#include "agent/peer_router.h"
#include "agent/proxy_relay.h"
#include "agent/shared_log_writer.h"

namespace slotkv {

// The agent's effects on its nodes, each of which is identified by its peer port.
class NodeSignals {
 public:
  virtual ~NodeSignals() = default;

  virtual void wake_node(uint16_t port) = 0;
  // The agent no longer uses the node's memory.
  virtual void disconnect_node(uint16_t port) = 0;
};

// Serves the nodes of one host with one log, one link to each other host, and one tick. It knows
// nothing of Raft, and the nodes continue without it. Performs no I/O and reads no clock.
//
// A tick wakes the primaries and sends their entries. The other hosts' entries then wake the
// replicas, whose acknowledgements wait here for the one sync of all these writes.
class HostAgent {
 public:
  HostAgent(HostMemory& memory, SharedLogWriter& log, PeerSender& agents, NodeSignals& signals,
            Duration tick_interval)
      : memory_(memory), log_(log), router_(agents), signals_(signals), ticker_(tick_interval) {}

  // `memory` is zeroed. No node with `port` may be attached.
  void attach_node(uint16_t port, NodeMemory& memory);
  void detach_node(uint16_t port);
  // For a node that starts. Its previous process has ended. The result is null if the log lacks the
  // partition.
  const SharedPartition* recover_partition(SharedPartitionId id);

  void handle_bundle(std::string_view bundle, MonotonicTime now);
  void run_iteration(MonotonicTime now, Duration wall_time);
  // The proxies' connections are read only before a tick, and never wake the agent.
  bool is_tick_due(MonotonicTime now) const { return now >= ticker_.get_next_time(); }
  ProxyRelay& get_relay() { return relay_; }
  // Ends the iteration. Separate, so that the caller can first flush the bundles.
  void flush_proxy_output() {
    relay_.flush_connections(now_, memory_.has_proxy_output.exchange(0) != 0);
  }
  // Returns the latest time for the next iteration. A node's signal or any I/O event also starts
  // one.
  MonotonicTime prepare_to_sleep();

  // False while a bundle could cause nothing before another event, so that it need not wake the
  // agent.
  bool awaits_bundles() const;
  bool is_ticking() const { return ticker_.get_mode() != BatchTicker::Mode::kOff; }
  bool is_between_ticks() const { return phase_ == Phase::kOpen; }
  // Returns the number of cores that the sharing nodes use.
  double sum_node_loads() const;
  // Divides CPU time of the agent among the nodes, which report it.
  void distribute_cpu_time(Duration user_time, Duration system_time);
  // Confines each sharing node to one of `cores`, unless it is empty.
  void assign_node_cores(const CoreSet& cores);

 private:
  enum class Phase : uint8_t {
    kPrimaries,  // The primaries run their batches.
    kGathering,  // The sync waits for the entries of other hosts.
    kOpen,
  };

  struct AttachedNode {
    uint16_t port;
    NodeMemory& memory;
    RingReader input{memory.to_agent};
    RingWriter output{memory.from_agent};
    SharedPartitionId partition_id;
    uint64_t record_count = 0;
    uint64_t writing_record_count = 0;
    uint64_t durable_record_count = 0;
    ByteBuffer held_messages;     // Sized requests that wait for the next write.
    ByteBuffer writing_messages;  // Those that wait for the present one.
    uint64_t request_count = 0;
    uint64_t commit_count = 0;
    uint64_t commit_duration_us = 0;
    std::optional<size_t> core;
    Duration agent_user_time{};
    Duration agent_system_time{};
  };

  AttachedNode* find_node(uint16_t port);
  void remove_node(uint16_t port);
  bool read_requests(AttachedNode& node);
  Status handle_request(AttachedNode& node, std::string_view request);
  Status handle_log_record(AttachedNode& node, std::string_view encoded_record);
  void finish_write(const Status& status);
  void start_write();
  CommitTotals collect_commits();
  void begin_tick(Duration wall_time);
  void publish_tick();
  void advance_phase();
  MonotonicTime get_phase_deadline() const;
  void flush_output();
  bool needs_wakeup(const AttachedNode& node) const;
  // Returns whether it has woken any.
  bool wake_nodes();

  HostMemory& memory_;
  SharedLogWriter& log_;
  PeerRouter router_;
  ProxyRelay relay_;
  NodeSignals& signals_;
  BatchTicker ticker_;
  std::list<AttachedNode> nodes_;
  ByteBuffer request_copy_;
  std::vector<uint16_t> woken_ports_;

  MonotonicTime now_;
  MonotonicTime tick_time_;
  uint64_t tick_number_ = 0;
  MonotonicTime write_start_time_;
  Phase phase_ = Phase::kOpen;
  bool is_overloaded_ = false;  // This tick began before the last one had ended.
  bool needs_write_ = false;
  bool is_waiting_for_nodes_ = false;
  size_t tick_bundle_count_ = 0;   // That have arrived in time for this tick's sync.
  size_t early_bundle_count_ = 0;  // The same for the next tick.
  size_t expected_bundle_count_ = 0;
};

}  // namespace slotkv
