#pragma once

#include <deque>

#include "simulation/network.h"
#include "simulation/relay_server.h"
#include "support/test_agent.h"

namespace slotkv::simulation {

// The agent of several machines, with its shared log and its links to the other hosts. Each machine
// keeps its own disk, clocks and power supply, so that every fault of a single machine still
// applies.
class Host {
 public:
  // `hosts` will contain this host at `index`.
  Host(World& world, Network& network, std::deque<Host>& hosts, size_t index);

  const Endpoint& get_endpoint() const { return endpoint_; }
  void add_machine(Machine& machine) { machines_.push_back(&machine); }
  const std::vector<Machine*>& get_machines() const { return machines_; }

  // Does nothing if the agent runs or cannot load the shared log.
  void start_agent();
  // Like SIGKILL: the write in progress may be complete, partial or absent.
  void kill_agent();
  // Of the agent and the shared log's disk only.
  void lose_power();
  void pause_agent(Duration duration) { resume_time_ = world_.get_elapsed() + duration; }
  void stall_disk(Duration duration) { disk_resume_time_ = world_.get_elapsed() + duration; }
  // Drops the bundles that this host sends to `recipient`.
  void cut_link_for(const Host& recipient, Duration duration);
  // Whether the load on the host makes its agent tick.
  void set_load(bool has_load) { has_load_ = has_load; }
  // Replace it only while no agent runs.
  MemoryFileSystem& get_disk() { return disk_; }
  RelayServer& get_relay_server() { return relay_server_; }
  bool is_agent_running() const { return agent_ != nullptr; }
  bool is_agent_paused() const { return agent_ && world_.get_elapsed() < resume_time_; }

  // For the machines' processes.

  // Returns null if no agent answers.
  std::shared_ptr<TestAttachment> attach_node(Machine& machine);
  // The agent learns after a delay that the process with `attachment` has ended.
  void close_connection(const Machine& machine, std::shared_ptr<TestAttachment> attachment);
  void wake_agent();
  Result<std::optional<SharedPartition>> recover_partition(SharedPartitionId id);
  // Whether a fault makes recover_partition fail.
  bool can_block_recovery() {
    return is_agent_paused() || disk_.get_faults().error_probability > 0;
  }

 private:
  MonotonicTime read_clock() const { return MonotonicTime(clock_offset_ + world_.get_elapsed()); }
  // The event is dropped if the agent has ended by then.
  void schedule_agent_event(Duration delay, std::function<void()> event);
  void post_input(std::function<void(HostAgent&)> input);
  void schedule_iteration(Duration delay);
  void run_iteration();
  void schedule_write();
  void send_bundle(Host& recipient, std::string_view bundle);
  // Removes the messages between machines whose link is cut.
  std::string filter_bundle(const Host& recipient, std::string_view bundle) const;

  World& world_;
  Network& network_;
  std::deque<Host>& hosts_;
  Endpoint endpoint_;  // The port is the host's index plus one.
  Duration clock_offset_ = 1h + world_.draw_duration({}, 500us);
  uint64_t file_bytes_ = 4 * kKiB << world_.get_random().draw_below(6);
  std::vector<Machine*> machines_;
  MemoryFileSystem disk_{world_.get_random()()};
  MemoryMarkerStore marker_store_;

  bool has_load_ = true;
  Duration resume_time_{};
  Duration disk_resume_time_{};
  std::map<Endpoint, Duration> link_resume_times_;
  std::map<Endpoint, Duration> last_arrival_times_;

  RelayServer relay_server_;
  std::unique_ptr<TestAgent> agent_;
  uint64_t ended_agent_count_ = 0;
  std::vector<std::function<void(HostAgent&)>> inputs_;
  Duration next_iteration_time_ = Duration::max();
  bool is_write_scheduled_ = false;
};

}  // namespace slotkv::simulation
