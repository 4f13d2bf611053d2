#include "simulation/machine.h"

#include "simulation/socket.h"
#include "util/log.h"

namespace slotkv::simulation {
namespace {

constexpr Duration kMinIterationTime = 10us;
constexpr Duration kMaxWakeupLatency = 200us;
constexpr size_t kMaxIdleIterations = 2000;

bool stores_log(const DiskRequest& request) {
  const auto* write = std::get_if<WriteLog>(&request);
  return write != nullptr ? !write->entries.empty()
                          : std::holds_alternative<ActivateCheckpoint>(request);
}

}  // namespace

Machine::Machine(World& world, Network& network, size_t index, NodeSettings settings)
    : world_(world),
      network_(network),
      index_(index),
      settings_(std::move(settings)),
      disk_(world.get_random()()) {
  settings_.address = {format_text("machine{}", index), 7000, 17000};
  network_.add_machine(*this);
}

Machine::~Machine() = default;

void Machine::start_process() {
  if (is_running()) {
    return;
  }
  world_.set_actor_name(get_name());
  if (!std::exchange(has_power_, true)) {
    clock_.set_monotonic_time(MonotonicTime(world_.draw_duration(1s, 1h)));
  }
  resume_time_ = loop_resume_time_ = {};
  process_ = std::make_unique<Process>();
  if (const Status status = load_node(); !status) {
    log_info("cannot start: {}", status.get_error().message);
    if (!disk_.get_faults().is_full && disk_.get_faults().error_probability == 0) {
      world_.report_violation(format_text("{} cannot start on a working disk: {}", get_name(),
                                          status.get_error().message));
    }
    destroy_process();
    return;
  }
  if (const ReplicatedLog& log = get_services().log; log.get_shard_id()) {
    has_stored_log_ |= log.get_last_position().index != LogIndex{};
  } else {
    has_stored_log_ = false;
    former_peer_port_.reset();
  }
  process_->hosted_node =
      &process_->loop.emplace(static_cast<LoopHost&>(*this), settings_).add_node(*process_->node);
  process_->client_io->start_links(*process_->hosted_node);
  process_->disk_scheduler->add_node(
      *process_->disk_queue, [this](const DiskCompletion& completion) {
        has_stored_log_ |= completion.status && process_->is_storing_log;
        process_->hosted_node->handle_disk_completion(completion);
      });
  schedule_watchdog_sample(read_clocks().monotonic, settings_.replication.heartbeat_interval);
  schedule_iteration({});
}

void Machine::kill_process() {
  if (is_running()) {
    destroy_process();
    network_.reset_links(*this);
  }
}

void Machine::stop_process() {
  post_input([](Node& node) { node.begin_shutdown(); });
}

void Machine::lose_power() {
  if (is_running()) {
    destroy_process();
  }
  has_power_ = false;
  disk_.lose_power();
  marker_store_.lose_power();
}

void Machine::change_address() {
  former_peer_port_ = settings_.address.peer_port;
  highest_peer_port_ = std::max(highest_peer_port_, settings_.address.peer_port) + 100;
  restore_address(highest_peer_port_);
}

void Machine::restore_address(uint16_t peer_port) {
  SLOTKV_CHECK(!is_running());
  settings_.address.peer_port = peer_port;
  marker_store_.lose_power();
  network_.add_machine(*this);
}

void Machine::stall_event_loop(Duration duration, bool is_computing) {
  loop_resume_time_ = world_.get_elapsed() + duration;
  is_loop_computing_ = is_computing;
  if (is_computing) {
    world_.schedule_event(duration, [this, duration] { cpu_time_ += duration; });
  }
}

void Machine::throttle_process(Duration duration) {
  for (Duration delay{}; delay < duration; delay += 100ms) {
    world_.schedule_event(
        delay, [this] { resume_time_ = std::max(resume_time_, world_.get_elapsed() + 90ms); });
  }
}

// This and set_clock_rates run an iteration, which converts the next wake-up to true time again.
void Machine::advance_monotonic_clock(Duration step) {
  clock_.set_monotonic_time(clock_.read_clocks().monotonic + step);
  monotonic_step_time_ = world_.get_elapsed();
  post_input([](Node& /*node*/) {});
}

void Machine::set_clock_rates(ClockRates rates) {
  clock_.set_rates(rates);
  post_input([](Node& /*node*/) {});
}

void Machine::set_link_state(const Machine& peer, bool is_established) {
  if (!is_running()) {
    return;
  }
  const Endpoint endpoint = peer.get_address().get_peer_endpoint();
  if (is_established) {
    process_->link_versions[endpoint] = std::min(get_format_version(), peer.get_format_version());
  } else {
    process_->link_versions.erase(endpoint);
  }
}

void Machine::post_input(std::function<void(Node&)> input) {
  if (is_running()) {
    process_->inputs.push_back(std::move(input));
    wake_event_loop();
  }
}

void Machine::post_peer_input(std::function<void(PeerReceiver&)> input) {
  if (is_running()) {
    process_->peer_inputs.push_back(std::move(input));
    wake_event_loop();
  }
}

ClientId Machine::accept_socket(std::shared_ptr<Socket> socket) {
  if (!is_running()) {
    return {};
  }
  const ClientId id{++last_client_id_};
  process_->sockets[id] = std::move(socket);
  post_input(
      [id](Node& node) { node.get_client_receiver().handle_client_connected(id, "client:0"); });
  return id;
}

void Machine::post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) {
  if (!is_running()) {
    return;
  }
  process_->client_inputs.emplace_back(
      [this, id, input = std::move(input)](ClientReceiver& receiver) {
        if (process_->sockets.contains(id)) {
          input(process_->multiplexed_socket_ids.contains(id) ? *process_->multiplexer : receiver);
        }
      });
  wake_event_loop(std::max(process_->client_poll_time - world_.get_elapsed(), Duration{}));
}

size_t Machine::send_to_client(ClientId id, std::string_view bytes) {
  const size_t accepted_bytes = process_->sockets.at(id)->accept_from_server(bytes);
  world_.add_to_trace(bytes.substr(0, accepted_bytes));
  return accepted_bytes;
}

size_t Machine::send_parts_to_client(ClientId id, std::span<const std::string_view> parts) {
  std::string bytes;
  for (const std::string_view part : parts) {
    bytes += part;
  }
  return send_to_client(id, bytes);
}

void Machine::set_client_reading(ClientId id, bool is_enabled) {
  process_->sockets.at(id)->set_server_reading(is_enabled);
}

bool Machine::has_unread_input(ClientId id) {
  return process_->sockets.at(id)->count_unread_bytes() > 0;
}

void Machine::close_client(ClientId id) {
  process_->sockets.at(id)->close_from_server();
  process_->sockets.erase(id);
  process_->multiplexed_socket_ids.erase(id);
}

void Machine::send_parts(const Endpoint& recipient, PeerChannel channel,
                         std::span<const std::string_view> parts) {
  std::string message;
  for (const std::string_view part : parts) {
    message += part;
  }
  network_.send_message(*this, recipient, channel, std::move(message));
}

std::optional<FormatVersion> Machine::find_peer_version(const Endpoint& peer) const {
  const auto link = process_->link_versions.find(peer);
  return link == process_->link_versions.end() ? std::nullopt : std::optional(link->second);
}

void Machine::submit_request(DiskRequest request) {
  if (get_lane(request) == DiskLane::kLog) {
    process_->is_storing_log = stores_log(request);
  }
  process_->disk_queue->submit_request(std::move(request));
}

// By default an iteration takes no simulated time, but some of its steps are reported as slow.
MonotonicTime Machine::read_time() {
  const bool is_slow = request_duration_ == Duration{} && world_.get_random().draw_boolean(0.05);
  process_->iteration_duration += is_slow ? world_.draw_duration(100us, 2ms) : request_duration_;
  return read_clocks().monotonic + process_->iteration_duration;
}

void Machine::deliver_disk_completions() {
  for (const DiskTask& task : std::exchange(process_->completed_disk_tasks, {})) {
    task.finish_task();
  }
}

void Machine::deliver_peer_events(MonotonicTime /*now*/) {
  for (const auto& input : std::exchange(process_->peer_inputs, {})) {
    input(*process_->hosted_node);
  }
}

void Machine::deliver_client_events(MonotonicTime /*now*/) {
  for (const auto& input : std::exchange(process_->inputs, {})) {
    input(process_->hosted_node->modify_node());
  }
  if (world_.get_elapsed() >= process_->client_poll_time) {
    for (const auto& input : std::exchange(process_->client_inputs, {})) {
      input(*process_->hosted_node);
    }
  }
}

Status Machine::load_node() {
  Random& random = world_.get_random();
  const LogOptions options{.durability = settings_.durability,
                           .min_segment_bytes = kKiB,
                           .max_segment_bytes = 8 * kKiB,
                           .max_recycled_segment_count = 2,
                           .min_large_batch_bytes = 400};
  const auto set_receiver = [this](ClientId id, ClientReceiver& /*multiplexer*/) {
    process_->multiplexed_socket_ids.insert(id);
  };
  process_->client_io.emplace(
      process_->multiplexer.emplace(static_cast<ClientIo&>(*this), set_receiver, random()));
  CommonLog& log =
      process_->common_log.emplace(disk_, "/data", DirectoryOpener{}, options, random());
  process_->disk_queue.emplace(
      process_->directory.emplace(disk_, "/data", marker_store_, log, random()));
  process_->disk_scheduler.emplace(log, static_cast<DiskExecutor&>(*this));
  for (LoadOutcome outcome = LoadOutcome::kQuarantined; outcome != LoadOutcome::kLoaded;) {
    process_->node.emplace(settings_, NodeIo{*process_->client_io, *this, *this, *this},
                           clock_.read_clocks(), random());
    const Result<LoadOutcome> result =
        process_->directory->load_contents(process_->node->get_loader());
    SLOTKV_RETURN_IF_ERROR(result);
    outcome = *result;
  }
  return {};
}

void Machine::destroy_process() {
  // The requests in progress stop after a random number of system calls.
  for (const DiskTask& task : process_->running_disk_tasks) {
    disk_.get_faults().remaining_operation_count = world_.get_random().draw_below(6);
    task.run_io();
  }
  has_stored_log_ |= process_->is_storing_log;
  for (const auto& [id, socket] : process_->sockets) {
    socket->close_from_server();
  }
  process_.reset();
  disk_.get_faults().remaining_operation_count = UINT64_MAX;
  ++ended_process_count_;
}

void Machine::schedule_process_event(Duration delay, std::function<void()> event) {
  world_.schedule_event(delay,
                        [this, process_number = ended_process_count_, event = std::move(event)] {
                          if (process_number == ended_process_count_) {
                            world_.set_actor_name(get_name());
                            event();
                          }
                        });
}

void Machine::schedule_iteration(Duration delay) {
  const Duration time = std::max({world_.get_elapsed() + delay, resume_time_, loop_resume_time_});
  if (time >= process_->next_iteration_time) {
    return;
  }
  process_->next_iteration_time = time;
  schedule_process_event(time - world_.get_elapsed(), [this] {
    if (process_->next_iteration_time == world_.get_elapsed()) {
      run_iteration();
    }
  });
}

void Machine::wake_event_loop(Duration delay) {
  process_->idle_iteration_count = 0;
  schedule_iteration(delay + world_.draw_duration(kMinIterationTime, kMaxWakeupLatency));
}

void Machine::run_iteration() {
  process_->next_iteration_time = Duration::max();
  if (world_.get_elapsed() < std::max(resume_time_, loop_resume_time_)) {
    return schedule_iteration({});
  }
  process_->iteration_duration = {};
  process_->loop->run_iteration(world_.get_elapsed() >= process_->client_poll_time);
  if (request_duration_ > Duration{}) {
    stall_event_loop(process_->iteration_duration, /*is_computing=*/true);
  }
  if (observer_) {
    observer_(*this);
  }
  if (process_->node->is_shutdown_complete()) {
    return kill_process();
  }

  const PollPlan plan = process_->loop->plan_poll();
  const Duration sleep_time = std::min(plan.deadline, plan.now + 1h) - plan.now;
  if (sleep_time > Duration{}) {
    process_->idle_iteration_count = 0;
  } else if (++process_->idle_iteration_count == kMaxIdleIterations) {
    world_.report_violation(format_text("the event loop of {} spins without input", get_name()));
  }
  schedule_iteration(std::max(clock_.to_true_duration(sleep_time), kMinIterationTime));
  process_->client_poll_time = world_.get_elapsed() + (plan.client_time - plan.now);
  if (!process_->client_inputs.empty()) {
    schedule_iteration(std::max(plan.client_time - plan.now, kMinIterationTime));
  }
}

void Machine::schedule_watchdog_sample(MonotonicTime previous_time, Duration delay) {
  schedule_process_event(delay, [this, previous_time] {
    if (world_.get_elapsed() < resume_time_) {
      return schedule_watchdog_sample(previous_time, resume_time_ - world_.get_elapsed());
    }
    LoopMonitor& monitor = process_->loop->get_monitor();
    const MonotonicTime now = read_clocks().monotonic;
    const Duration elapsed = now - previous_time;
    if (elapsed < monitor.get_sample_interval()) {  // The monotonic clock is slow.
      return schedule_watchdog_sample(previous_time, monitor.get_sample_interval() - elapsed + 1ms);
    }
    const bool is_computing = is_loop_computing_ && world_.get_elapsed() < loop_resume_time_;
    if (monitor.record_sample({now, elapsed, is_computing ? elapsed : Duration{}})) {
      for (const Member& member : get_services().log.get_committed_membership().members) {
        if (member.address != get_address()) {
          send_message(member.address.get_peer_endpoint(), PeerChannel::kReplication, {});
        }
      }
    }
    // A thread sleeps on the monotonic clock, so a fast clock does not look like a late wake-up.
    // The limit, which a clock at half rate just reaches, ends a sleep on a frozen clock.
    const Duration interval = monitor.get_sample_interval();
    schedule_watchdog_sample(now, std::min(2 * interval, clock_.to_true_duration(interval)));
  });
}

void Machine::start_task(DiskTask task) {
  const Duration max_latency =
      world_.get_random().draw_boolean(0.02) && has_disk_outliers_ ? 30ms : 1ms;
  const Duration latency = world_.draw_duration(50us, max_latency) + extra_disk_latency_;
  std::list<DiskTask>& tasks = process_->running_disk_tasks;
  schedule_process_event(std::max(latency, disk_resume_time_ - world_.get_elapsed()),
                         [this, running = tasks.insert(tasks.end(), std::move(task))] {
                           running->run_io();
                           process_->completed_disk_tasks.push_back(std::move(*running));
                           process_->running_disk_tasks.erase(running);
                           wake_event_loop();
                         });
}

}  // namespace slotkv::simulation
