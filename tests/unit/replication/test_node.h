#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "replication/replicated_log.h"
#include "support/memory_file_system.h"
#include "unit/replication/register_state_machine.h"
#include "wal/data_directory.h"

namespace slotkv {

class TestShard;

// A simulated machine: a ReplicatedLog over the real DataDirectory and an in-memory disk.
class TestNode final : private PeerSender, private DiskQueue {
 public:
  TestNode(TestShard& shard, size_t index);

  size_t get_index() const { return index_; }
  NodeAddress get_address() const;
  // Later processes announce the address of `other`. A message reaches every node at its address.
  void share_address(const TestNode& other) { address_index_ = other.address_index_; }
  NodeId get_id() const { return get_log().get_node_id(); }
  const ReplicatedLog& get_log() const { return process_->log; }
  const RegisterStateMachine& get_state() const { return process_->state; }
  bool is_running() const { return process_ != nullptr; }
  bool is_paused() const;
  bool has_role(ServingRole role) const {
    return is_running() && get_log().get_serving_role() == role;
  }
  bool is_serving() const {
    return has_role(ServingRole::kPrimary) || has_role(ServingRole::kReplica);
  }
  uint64_t get_iteration_count() const { return iteration_count_; }
  uint64_t get_log_write_count() const { return log_write_count_; }
  // Includes the snapshots that it began to receive.
  void set_other_checkpoint_open(bool is_open) { is_other_checkpoint_open_ = is_open; }
  uint64_t get_checkpoint_start_count() const { return checkpoint_start_count_; }

  void start_process();
  // The peers see their links reset.
  void kill_process();
  // The peers see only silence. Unsynced writes and the marker are lost.
  void lose_power();
  void pause_process(Duration duration);
  MemoryFileSystem& get_disk() { return disk_; }
  // These two require that the process is not running.
  void restore_disk(const MemoryFileSystem& copy);
  void wipe_disk() { restore_disk(MemoryFileSystem(index_)); }
  // No request completes for `duration`.
  void stall_disk(Duration duration);
  void set_log_writes_failing(bool is_failing) { are_log_writes_failing_ = is_failing; }
  // Overrides TestShardOptions::disk_latency.
  void set_disk_latency(Duration latency) { disk_latency_ = latency; }
  void set_wall_clock_offset(Milliseconds offset) { wall_clock_offset_ = offset; }
  void advance_monotonic_clock(Duration step) { monotonic_clock_offset_ += step; }
  // In clock seconds per true second. Timers follow the monotonic rate.
  void set_clock_rates(double monotonic_rate, double wall_rate);

  // Runs one loop iteration now, with `make_requests` between run_timers and flush_output.
  void run_iteration(const std::function<void(ReplicatedLog&)>& make_requests = {});
  // Each of these runs one iteration. The last three return zero if the role does not allow them.
  // Returns the error message, or "OK".
  std::string run_request(const std::function<Status(ReplicatedLog&)>& request);
  LogPosition propose_write(size_t padding_bytes = 0);
  QuorumRound request_read();
  BarrierId request_barrier(BarrierKind kind);

  void deliver_partial_message(const TestNode& sender);
  // An empty `message` stands for a link reset.
  void enqueue_message(MonotonicTime arrival_time, const TestNode& sender, std::string message);
  MonotonicTime get_next_event_time() const;

 private:
  struct PendingRequest {
    MonotonicTime completion_time;
    DiskRequest request;
  };
  struct IncomingMessage {
    Endpoint sender;
    std::string bytes;
  };
  struct Process {
    explicit Process(TestNode& node);

    RegisterStateMachine state;
    CommonLog common_log;
    DataDirectory directory;
    ReplicatedLog log;
    std::array<std::deque<PendingRequest>, 2> lanes;
    MonotonicTime wakeup_time;
    MonotonicTime resume_time;
  };

  void send_parts(const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts) override;
  std::optional<FormatVersion> find_peer_version(const Endpoint& peer) const override;
  void submit_request(DiskRequest request) override;
  bool poll_checkpoint_turn(bool is_due) override { return is_due && !is_other_checkpoint_open_; }
  Duration compute_drift(double rate) const;
  ClockReading read_clocks() const;
  void stop_process();
  void deliver_inputs();
  void check_safety();

  TestShard& shard_;
  size_t index_;
  size_t address_index_ = index_;
  MemoryFileSystem disk_;
  MemoryMarkerStore marker_;
  MonotonicTime stall_end_time_;
  std::optional<Duration> disk_latency_;
  // The offsets are those at `rate_change_time_`.
  Duration wall_clock_offset_{};
  Duration monotonic_clock_offset_ = std::chrono::hours(index_);
  double wall_clock_rate_ = 1;
  double monotonic_clock_rate_ = 1;
  MonotonicTime rate_change_time_;
  uint64_t iteration_count_ = 0;
  uint64_t log_write_count_ = 0;
  uint64_t checkpoint_start_count_ = 0;
  bool is_other_checkpoint_open_ = false;
  bool are_log_writes_failing_ = false;
  // Outlives a process, so that a delayed message can reach the next one.
  std::multimap<MonotonicTime, IncomingMessage> inbox_;
  std::unique_ptr<Process> process_;
};

}  // namespace slotkv
