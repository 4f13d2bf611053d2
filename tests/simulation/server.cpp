#include "simulation/server.h"

#include "simulation/machine.h"
#include "simulation/socket.h"

namespace slotkv::simulation {
namespace {

constexpr Duration kMinIterationTime = 10us;
constexpr Duration kMaxWakeupLatency = 200us;
constexpr size_t kMaxIdleIterations = 2000;
// As in ClientTransport. The limits on input memory depend on it.
constexpr size_t kMaxIterationInputBytes = 512 * kKiB;

}  // namespace

Server::Process::Process(Server& server, const NodeSettings& settings)
    : log(server.log_directory_, server.get_log_path(),
          std::bind_front(&Host::open_directory, &server.host_),
          server.make_log_options(settings.durability), server.world_.get_random()()),
      disk_scheduler(log, server,
                     std::bind_front(&Host::exchange_demand, &server.host_, std::cref(server))),
      multiplexer(
          server,
          [this](ClientId id, ClientReceiver& receiver) {
            connections.at(id).receiver = &receiver;
          },
          server.world_.get_random()()),
      loop(server, settings) {}

LogOptions Server::make_log_options(Durability durability) const {
  return {.durability = durability,
          .min_segment_bytes = kKiB,
          .max_segment_bytes = 8 * kKiB,
          .max_recycled_segment_count = 2,
          .min_large_batch_bytes = 400,
          .min_prewrite_step_bytes = 512,
          .max_log_percent = max_log_percent_};
}

void Server::add_machine(Machine& machine) {
  if (!is_running()) {
    host_.restore_power();
    resume_time_ = loop_resume_time_ = {};
    const NodeSettings& settings = machine.get_settings();
    process_ = std::make_unique<Process>(*this, settings);
    schedule_watchdog_sample(read_clocks().monotonic, settings.replication.heartbeat_interval);
  }
  process_->machines.push_back(&machine);
  schedule_iteration({});
}

void Server::remove_machine(const Machine& machine) {
  std::erase(process_->machines, &machine);
  if (process_->machines.empty() && !process_->is_iterating) {
    end_process(/*resets_links=*/true);
  }
}

void Server::end_process(bool resets_links) {
  if (!is_running()) {
    return;
  }
  const std::vector<MemoryFileSystem*> directories = host_.list_directories();
  for (const DiskTask& task : process_->running_disk_tasks) {
    for (MemoryFileSystem* directory : directories) {
      directory->get_faults().remaining_operation_count = world_.get_random().draw_below(6);
    }
    task.run_io();
  }
  for (MemoryFileSystem* directory : directories) {
    directory->get_faults().remaining_operation_count = UINT64_MAX;
  }
  for (const auto& [id, connection] : process_->connections) {
    connection.socket->close_from_server();
  }
  for (Machine* machine : process_->machines) {
    machine->handle_crash(resets_links);
  }
  process_.reset();
  ++ended_process_count_;
}

void Server::stall_event_loop(Duration duration, bool is_computing) {
  loop_resume_time_ = world_.get_elapsed() + duration;
  is_loop_computing_ = is_computing;
  if (is_computing) {
    world_.schedule_event(duration, [this, duration] { cpu_time_ += duration; });
  }
}

void Server::throttle_process(Duration duration) {
  for (Duration delay{}; delay < duration; delay += 100ms) {
    world_.schedule_event(
        delay, [this] { resume_time_ = std::max(resume_time_, world_.get_elapsed() + 90ms); });
  }
}

ClientId Server::add_socket(std::shared_ptr<Socket> socket, ClientReceiver& receiver) {
  const ClientId id = host_.create_client_id();
  process_->connections[id] = {std::move(socket), &receiver};
  return id;
}

void Server::close_sockets(const ClientReceiver& receiver) {
  std::erase_if(process_->connections, [&](const auto& entry) {
    if (entry.second.receiver == &receiver) {
      entry.second.socket->close_from_server();
    }
    return entry.second.receiver == &receiver;
  });
}

void Server::post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) {
  process_->client_inputs.emplace_back(id, std::move(input));
  wake_event_loop(std::max(process_->client_poll_time - world_.get_elapsed(), Duration{}));
}

MonotonicTime Server::add_work_time(Duration duration, bool delays_loop) {
  process_->iteration_duration += duration;
  process_->is_iteration_slow |= delays_loop;
  return read_clocks().monotonic + process_->iteration_duration;
}

size_t Server::send_to_client(ClientId id, std::string_view bytes) {
  ++client_send_count_;
  const size_t accepted_bytes = process_->connections.at(id).socket->accept_from_server(bytes);
  world_.add_to_trace(bytes.substr(0, accepted_bytes));
  return accepted_bytes;
}

size_t Server::send_parts_to_client(ClientId id, std::span<const std::string_view> parts) {
  std::string bytes;
  for (const std::string_view part : parts) {
    bytes += part;
  }
  return send_to_client(id, bytes);
}

void Server::set_client_reading(ClientId id, bool is_enabled) {
  process_->connections.at(id).socket->set_server_reading(is_enabled);
}

size_t Server::count_unread_bytes(ClientId id) {
  return process_->connections.at(id).socket->count_unread_bytes();
}

bool Server::has_hung_up(ClientId id) {
  return process_->connections.at(id).socket->has_unreported_hangup();
}

Duration Server::measure_accept_delay(ClientId id) {
  return process_->connections.at(id).socket->get_age();
}

void Server::close_client(ClientId id) {
  process_->connections.at(id).socket->close_from_server();
  process_->connections.erase(id);
}

ClockReading Server::read_clocks() { return host_.get_clock().read_clocks(); }

bool Server::deliver_disk_completions() {
  const bool has_completions = !process_->completed_disk_tasks.empty();
  for (const DiskTask& task : std::exchange(process_->completed_disk_tasks, {})) {
    process_->completion_count = 0;
    task.finish_task();
    coverage_.shared_commit_count += process_->completion_count > 1 ? 1 : 0;
  }
  return has_completions;
}

void Server::deliver_peer_events(MonotonicTime /*now*/) {
  std::ranges::for_each(process_->machines, &Machine::deliver_peer_inputs);
}

void Server::deliver_client_events(MonotonicTime /*now*/) {
  std::ranges::for_each(process_->machines, &Machine::deliver_inputs);
  if (world_.get_elapsed() < process_->client_poll_time) {
    return;
  }
  size_t input_bytes = 0;
  for (auto& [id, input] : std::exchange(process_->client_inputs, {})) {
    if (input_bytes >= kMaxIterationInputBytes) {
      process_->client_inputs.emplace_back(id, std::move(input));
    } else if (const auto entry = process_->connections.find(id);
               entry != process_->connections.end()) {
      const std::shared_ptr<Socket> socket = entry->second.socket;
      const size_t old_unread_bytes = socket->count_unread_bytes();
      input(*entry->second.receiver);
      input_bytes += old_unread_bytes - socket->count_unread_bytes();
    }
  }
}

void Server::start_task(DiskTask task) {
  coverage_.export_task_count += task.kind == DiskTaskKind::kExport ? 1 : 0;
  const Duration latency = host_.draw_disk_latency(task.kind);
  std::list<DiskTask>& tasks = process_->running_disk_tasks;
  schedule_process_event(latency, [this, running = tasks.insert(tasks.end(), std::move(task))] {
    host_.run_disk_task(*running);
    process_->completed_disk_tasks.push_back(std::move(*running));
    process_->running_disk_tasks.erase(running);
    wake_event_loop();
  });
}

void Server::schedule_process_event(Duration delay, std::function<void()> event) {
  world_.schedule_event(delay,
                        [this, process_number = ended_process_count_, event = std::move(event)] {
                          if (process_number == ended_process_count_) {
                            world_.set_actor_name(name_);
                            event();
                          }
                        });
}

void Server::schedule_iteration(Duration delay) {
  const Duration time = std::max(world_.get_elapsed() + delay, get_resume_time());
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

void Server::wake_event_loop(Duration delay) {
  process_->idle_iteration_count = 0;
  schedule_iteration(delay + world_.draw_duration(kMinIterationTime, kMaxWakeupLatency));
}

void Server::run_iteration() {
  process_->next_iteration_time = Duration::max();
  if (world_.get_elapsed() < get_resume_time()) {
    return schedule_iteration({});
  }
  process_->iteration_duration = {};
  process_->is_iterating = true;
  process_->loop.run_iteration(world_.get_elapsed() >= process_->client_poll_time);
  if (process_->has_unflushed_messages) {
    world_.report_violation(format_text("an iteration of {} ends without a flush", name_));
  }
  if (std::exchange(process_->is_iteration_slow, false)) {
    stall_event_loop(process_->iteration_duration, /*is_computing=*/true);
  }
  std::ranges::for_each(process_->machines, &Machine::finish_iteration);
  process_->is_iterating = false;
  process_->machines.empty() ? end_process(/*resets_links=*/true) : plan_next_iteration();
}

void Server::plan_next_iteration() {
  const PollPlan plan = process_->loop.plan_poll();
  const Duration sleep_time = std::min(plan.deadline, plan.now + 1h) - plan.now;
  if (sleep_time > Duration{}) {
    process_->idle_iteration_count = 0;
  } else if (++process_->idle_iteration_count == kMaxIdleIterations) {
    world_.report_violation(format_text("the event loop of {} spins without input", name_));
  }
  schedule_iteration(std::max(host_.get_clock().to_true_duration(sleep_time), kMinIterationTime));
  process_->client_poll_time = world_.get_elapsed() + (plan.client_time - plan.now);
  coverage_.tick_wait_count += plan.client_time > plan.now ? 1 : 0;
  if (!process_->client_inputs.empty()) {
    schedule_iteration(std::max(plan.client_time - plan.now, kMinIterationTime));
  }
}

void Server::schedule_watchdog_sample(MonotonicTime previous_time, Duration delay) {
  schedule_process_event(delay, [this, previous_time] {
    if (world_.get_elapsed() < resume_time_) {
      return schedule_watchdog_sample(previous_time, resume_time_ - world_.get_elapsed());
    }
    LoopMonitor& monitor = process_->loop.get_monitor();
    const MonotonicTime now = read_clocks().monotonic;
    const Duration elapsed = now - previous_time;
    if (elapsed < monitor.get_sample_interval()) {  // The monotonic clock is slow.
      return schedule_watchdog_sample(previous_time, monitor.get_sample_interval() - elapsed + 1ms);
    }
    const bool is_computing = is_loop_computing_ && world_.get_elapsed() < loop_resume_time_;
    if (monitor.record_sample({now, elapsed, is_computing ? elapsed : Duration{}})) {
      std::ranges::for_each(process_->machines, &Machine::send_busy_signals);
    }
    // A thread sleeps on the monotonic clock, so a fast clock does not look like a late wake-up.
    // The limit, which a clock at half rate just reaches, ends a sleep on a frozen clock.
    const Duration interval = monitor.get_sample_interval();
    schedule_watchdog_sample(now,
                             std::min(2 * interval, host_.get_clock().to_true_duration(interval)));
  });
}

}  // namespace slotkv::simulation
