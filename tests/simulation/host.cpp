#include "simulation/host.h"

#include "simulation/machine.h"
#include "util/serialization.h"

namespace slotkv::simulation {

Host::Host(World& world, Network& network, std::deque<Host>& hosts, size_t index)
    : world_(world),
      network_(network),
      hosts_(hosts),
      endpoint_{format_text("host{}", index), static_cast<uint16_t>(index + 1)} {}

void Host::start_agent() {
  if (agent_) {
    return;
  }
  world_.set_actor_name(endpoint_.host);
  if (Result<SharedLogContents> contents = load_shared_log(disk_, marker_store_)) {
    agent_ = std::make_unique<TestAgent>(*std::move(contents), disk_, marker_store_, file_bytes_,
                                         world_.get_random()());
    relay_server_.start_listening(agent_->get_agent().get_relay());
    resume_time_ = {};
    wake_agent();
  }
}

void Host::kill_agent() {
  if (!agent_) {
    return;
  }
  disk_.get_faults().remaining_operation_count = world_.get_random().draw_below(3);
  agent_->get_device().finish_write();
  disk_.get_faults().remaining_operation_count = UINT64_MAX;
  relay_server_.stop_listening();
  agent_.reset();
  ++ended_agent_count_;
  inputs_.clear();
  next_iteration_time_ = Duration::max();
  is_write_scheduled_ = false;
}

void Host::lose_power() {
  kill_agent();
  disk_.lose_power();
  marker_store_.lose_power();
}

void Host::cut_link_for(const Host& recipient, Duration duration) {
  link_resume_times_[recipient.endpoint_] = world_.get_elapsed() + duration;
}

std::shared_ptr<TestAttachment> Host::attach_node(Machine& machine) {
  if (!agent_ || is_agent_paused()) {
    return nullptr;
  }
  std::shared_ptr<TestAttachment> attachment = agent_->attach_node(machine.get_address().peer_port);
  attachment->wake_node = [&machine] { machine.post_input([](Node& /*node*/) {}); };
  return attachment;
}

void Host::close_connection(const Machine& machine, std::shared_ptr<TestAttachment> attachment) {
  const auto detach_node = [&machine, attachment = std::move(attachment)](HostAgent& agent) {
    if (attachment->is_connected) {
      agent.detach_node(machine.get_address().peer_port);
    }
  };
  schedule_agent_event(world_.draw_duration({}, 5ms), [=, this] { post_input(detach_node); });
}

void Host::wake_agent() { schedule_iteration(world_.draw_duration(5us, 100us)); }

Result<std::optional<SharedPartition>> Host::recover_partition(SharedPartitionId id) {
  if (is_agent_paused()) {
    return make_error("the agent of {} is paused", endpoint_.host);
  }
  if (agent_) {
    return copy_partition(agent_->get_agent().recover_partition(id));
  }
  SLOTKV_ASSIGN_OR_RETURN(const SharedLogContents contents, load_shared_log(disk_, marker_store_));
  return copy_partition(contents.partitions.find_partition(id));
}

void Host::schedule_agent_event(Duration delay, std::function<void()> event) {
  world_.schedule_event(delay, [this, agent_number = ended_agent_count_, event = std::move(event)] {
    if (agent_ && agent_number == ended_agent_count_) {
      world_.set_actor_name(endpoint_.host);
      event();
    }
  });
}

void Host::post_input(std::function<void(HostAgent&)> input) {
  if (agent_) {
    inputs_.push_back(std::move(input));
    wake_agent();
  }
}

void Host::schedule_iteration(Duration delay) {
  const Duration time = std::max(world_.get_elapsed() + delay, resume_time_);
  if (agent_ && time < next_iteration_time_) {
    next_iteration_time_ = time;
    schedule_agent_event(time - world_.get_elapsed(), [this] { run_iteration(); });
  }
}

void Host::run_iteration() {
  if (next_iteration_time_ != world_.get_elapsed()) {
    return;
  }
  next_iteration_time_ = Duration::max();
  if (is_agent_paused()) {
    return schedule_iteration({});
  }
  for (const auto& input : std::exchange(inputs_, {})) {
    input(agent_->get_agent());
  }
  if (agent_->get_agent().is_tick_due(read_clock())) {
    relay_server_.read_connections();
  }
  const MonotonicTime wakeup = agent_->run_iteration(read_clock(), has_load_);
  for (const TestAgent::Bundle& bundle : agent_->take_bundles()) {
    send_bundle(hosts_.at(bundle.recipient.port - 1), bundle.bytes);
  }
  if (agent_->get_device().has_pending_write() && !std::exchange(is_write_scheduled_, true)) {
    schedule_write();
  }
  schedule_iteration(std::clamp<Duration>(wakeup - read_clock(), 5us, 1h));
}

void Host::schedule_write() {
  const Duration latency =
      world_.draw_duration(50us, world_.get_random().draw_boolean(0.02) ? 10ms : 1ms);
  schedule_agent_event(std::max(latency, disk_resume_time_ - world_.get_elapsed()), [this] {
    is_write_scheduled_ = false;
    agent_->get_device().finish_write();
    wake_agent();
  });
}

void Host::send_bundle(Host& recipient, std::string_view bundle) {
  world_.add_to_trace(bundle);
  const NetworkConditions& conditions = network_.get_conditions();
  if (world_.get_elapsed() < link_resume_times_[recipient.endpoint_] ||
      world_.get_random().draw_boolean(conditions.loss_probability)) {
    return;
  }
  Duration& arrival_time = last_arrival_times_[recipient.endpoint_];
  arrival_time =
      std::max(arrival_time, world_.get_elapsed() +
                                 world_.draw_duration(conditions.min_delay, conditions.max_delay));
  const bool is_late = world_.get_random().draw_boolean(conditions.late_probability);
  world_.schedule_event(
      arrival_time - world_.get_elapsed() +
          world_.draw_duration({}, is_late ? conditions.max_late_delay : Duration{}),
      [&recipient, bytes = filter_bundle(recipient, bundle)] {
        recipient.post_input([&recipient, bytes](HostAgent& agent) {
          agent.handle_bundle(bytes, recipient.read_clock());
        });
      });
}

std::string Host::filter_bundle(const Host& recipient, std::string_view bundle) const {
  ByteBuffer filtered;
  filtered.push_back(bundle.front());
  PeerRouter::split_bundle(bundle, [&](uint16_t port, std::string_view message) {
    const auto sender = decode_value<Endpoint>(ByteReader(message).read_sized_bytes());
    const auto find_machine = [](const Host& host, uint16_t peer_port) {
      const auto machine = std::ranges::find(
          host.machines_, peer_port,
          [](const Machine* candidate) { return candidate->get_address().peer_port; });
      return machine == host.machines_.end() ? nullptr : *machine;  // It may have moved.
    };
    const Machine* source = find_machine(*this, sender->port);
    const Machine* target = find_machine(recipient, port);
    if (source != nullptr && target != nullptr && !network_.is_cut(*source, *target)) {
      append_varint(filtered, sizeof(port) + message.size());
      append_fixed(filtered, port);
      filtered.append(message);
    }
  });
  return std::string(filtered.get_view());
}

}  // namespace slotkv::simulation
