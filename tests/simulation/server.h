#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "clients/link_multiplexer.h"
#include "node/event_loop.h"
#include "simulation/server_coverage.h"
#include "simulation/world.h"
#include "support/memory_file_system.h"
#include "wal/disk_scheduler.h"

namespace slotkv::simulation {

class Host;
class Machine;
class Socket;

// A server and its log directory. While it has nodes, its process runs them on the production
// EventLoop, CommonLog and DiskScheduler. This class replaces the sockets and the threads.
class Server final : public ClientIo, LoopHost, DiskExecutor {
 public:
  // The path of `log_directory` is "/" and `name`.
  Server(World& world, Host& host, std::string name, MemoryFileSystem& log_directory)
      : world_(world), host_(host), name_(std::move(name)), log_directory_(log_directory) {}
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  const std::string& get_name() const { return name_; }
  std::string get_log_path() const { return "/" + name_; }
  MemoryFileSystem& get_log_directory() { return log_directory_; }
  bool is_running() const { return process_ != nullptr; }
  // Includes those that are leaving.
  std::vector<Machine*> list_machines() const {
    return is_running() ? process_->machines : std::vector<Machine*>();
  }
  size_t count_machines() const { return is_running() ? process_->machines.size() : 0; }
  ServerCoverage& get_coverage() { return coverage_; }
  uint64_t count_client_sends() const { return client_send_count_; }
  // See LogOptions. It applies to the next process.
  void set_max_log_percent(uint64_t percent) { max_log_percent_ = percent; }

  // Ends the process at once. Its disk tasks stop after a random number of system calls.
  void end_process(bool resets_links);
  void pause_process(Duration duration) { resume_time_ = world_.get_elapsed() + duration; }
  // The watchdog continues to run. The loop computes, as in a slow command, or is blocked.
  void stall_event_loop(Duration duration, bool is_computing);
  // Lets the process run for a tenth of each 100 ms, as a CPU quota does.
  void throttle_process(Duration duration);
  // Whether the event loop reports that it uses a whole core.
  void set_cpu_busy(bool is_busy) { is_cpu_busy_ = is_busy; }
  Duration get_resume_time() const { return std::max(resume_time_, loop_resume_time_); }

  // For Machine. All but add_machine require a running process.

  // Starts the process if necessary. It exits when its last machine is removed.
  void add_machine(Machine& machine);
  void remove_machine(const Machine& machine);
  EventLoop& get_loop() { return process_->loop; }
  LinkMultiplexer& get_multiplexer() { return process_->multiplexer; }
  CommonLog& get_log() { return process_->log; }
  DiskScheduler& get_disk_scheduler() { return process_->disk_scheduler; }
  void wake_event_loop(Duration delay = {});
  ClientId add_socket(std::shared_ptr<Socket> socket, ClientReceiver& receiver);
  bool has_socket(ClientId id) const { return is_running() && process_->connections.contains(id); }
  void close_sockets(const ClientReceiver& receiver);
  void post_client_input(ClientId id, std::function<void(ClientReceiver&)> input);
  void record_peer_message() { process_->has_unflushed_messages = true; }
  void record_disk_completion() { ++process_->completion_count; }
  // Returns the time after a step of the present iteration that has taken `duration`. With
  // `delays_loop`, the iteration also takes its reported duration in simulated time.
  MonotonicTime add_work_time(Duration duration, bool delays_loop);

  size_t send_to_client(ClientId id, std::string_view bytes) override;
  size_t send_parts_to_client(ClientId id, std::span<const std::string_view> parts) override;
  void set_client_reading(ClientId id, bool is_enabled) override;
  size_t count_unread_bytes(ClientId id) override;
  bool has_hung_up(ClientId id) override;
  Duration measure_accept_delay(ClientId id) override;
  void close_client(ClientId id) override;

 private:
  struct Connection {
    std::shared_ptr<Socket> socket;
    ClientReceiver* receiver = nullptr;
  };

  struct Process {
    Process(Server& server, const NodeSettings& settings);

    CommonLog log;
    DiskScheduler disk_scheduler;
    LinkMultiplexer multiplexer;
    EventLoop loop;
    std::vector<Machine*> machines;
    std::map<ClientId, Connection> connections;
    std::vector<std::pair<ClientId, std::function<void(ClientReceiver&)>>> client_inputs;
    std::list<DiskTask> running_disk_tasks;
    std::vector<DiskTask> completed_disk_tasks;
    size_t completion_count = 0;  // Of the present task.
    bool has_unflushed_messages = false;
    bool is_iterating = false;
    Duration next_iteration_time = Duration::max();
    Duration client_poll_time{};
    Duration iteration_duration{};  // As add_work_time has reported it so far.
    bool is_iteration_slow = false;
    size_t idle_iteration_count = 0;  // Consecutive ones that neither had input nor slept.
  };

  ClockReading read_clocks() override;
  Duration read_tick_clock() override { return world_.get_elapsed(); }
  Duration read_loop_cpu_time() override { return cpu_time_ += is_cpu_busy_ ? 1s : 0s; }
  bool deliver_disk_completions() override;
  void deliver_peer_events(MonotonicTime now) override;
  void deliver_client_events(MonotonicTime now) override;
  void flush_peer_messages() override { process_->has_unflushed_messages = false; }
  void flush_client_output(const TickSchedule& schedule) override {
    process_->multiplexer.flush_output(schedule, read_clocks().monotonic);
  }
  bool start_log_write() override { return process_->disk_scheduler.start_log_write(); }
  void start_task(DiskTask task) override;

  LogOptions make_log_options(Durability durability) const;
  // The event is dropped if the process has ended by then.
  void schedule_process_event(Duration delay, std::function<void()> event);
  void schedule_iteration(Duration delay);
  void run_iteration();
  void plan_next_iteration();
  void schedule_watchdog_sample(MonotonicTime previous_time, Duration delay);

  World& world_;
  Host& host_;
  std::string name_;
  MemoryFileSystem& log_directory_;
  ServerCoverage coverage_;
  uint64_t client_send_count_ = 0;
  uint64_t max_log_percent_ = LogOptions().max_log_percent;

  Duration resume_time_{};
  Duration loop_resume_time_{};
  bool is_loop_computing_ = false;
  bool is_cpu_busy_ = false;
  Duration cpu_time_{};
  uint64_t ended_process_count_ = 0;
  std::unique_ptr<Process> process_;
};

}  // namespace slotkv::simulation
