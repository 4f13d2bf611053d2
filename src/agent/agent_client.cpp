#include "agent/agent_client.h"

#include <algorithm>

namespace slotkv {
namespace {

// An agent without a tick for this long is paused or starved.
constexpr Duration kTickTimeout = 100ms;
constexpr Duration kSampleInterval = 100ms;
// Below this rate, a wake-up for each request is cheaper than one for each tick.
constexpr Duration kMaxRequestInterval = 2ms;
// Shares of a core from which a node works alone, and below which it shares again.
constexpr double kMinHotLoad = 0.35;
constexpr double kMaxLightLoad = 0.3;
constexpr int kSamplesToChangeLoad = 3;

}  // namespace

void AgentClient::attach(HostMemory& host, NodeMemory& memory, Endpoint agent_endpoint) {
  channel_.attachment.emplace(AgentAttachment{host, memory, std::move(agent_endpoint)});
  ++channel_.attachment_number;
}

void AgentClient::detach() {
  former_user_time_ = get_agent_user_time();
  former_system_time_ = get_agent_system_time();
  channel_.attachment.reset();
  ++channel_.attachment_number;
  channel_.is_sharing = is_ticked_ = false;
  update_cores();
}

void AgentClient::begin_shutdown() {
  is_stopping_ = true;
  channel_.is_sharing = is_ticked_ = false;
  log_.abandon_partition();
}

void AgentClient::begin_iteration(MonotonicTime now, RequestTotals totals) {
  if (channel_.attachment) {
    NodeMemory& memory = channel_.attachment->memory;
    memory.flags.store({}, std::memory_order_relaxed);
    memory.commit_count.store(totals.commits.count, std::memory_order_relaxed);
    memory.commit_duration_us.store(totals.commits.duration / 1us, std::memory_order_relaxed);
    measure_load(now, totals);
    if (const uint64_t number = memory.tick_number; std::exchange(tick_number_, number) != number) {
      tick_time_ = now;
    }
    channel_.is_sharing =
        tick_number_ != 0 && now - tick_time_ < kTickTimeout && !is_hot_ && !is_stopping_;
    is_ticked_ = channel_.is_sharing && benefits_from_ticks_ &&
                 memory.is_probing.load(std::memory_order_relaxed) == 0;
    channel_.attachment->durable_record_count = memory.durable_record_count;
    memory.seen_record_count.store(channel_.attachment->durable_record_count,
                                   std::memory_order_relaxed);
    update_cores();
  }
  links_.run_timers(now);
}

HostSharing AgentClient::exchange_transfer_count(MonotonicTime now, uint32_t transfer_count) {
  if (!channel_.attachment) {
    return {};
  }
  NodeMemory& memory = channel_.attachment->memory;
  memory.transfer_count.store(channel_.is_sharing ? transfer_count : 0, std::memory_order_relaxed);
  if (!channel_.is_sharing) {
    return {};
  }
  return {
      .transfer_count = std::max(memory.host_transfer_count.load(std::memory_order_relaxed), 1U),
      .is_between_ticks = is_ticked_ && now != tick_time_,
      .tick_duration = memory.tick_duration.load(std::memory_order_relaxed)};
}

void AgentClient::measure_load(MonotonicTime now, RequestTotals totals) {
  const Duration elapsed = now - sample_time_;
  if (elapsed < kSampleInterval) [[likely]] {
    return;
  }
  sample_time_ = now;
  const RequestTotals previous = std::exchange(sample_totals_, totals);
  const uint64_t request_count = subtract_saturating(totals.request_count, previous.request_count);
  benefits_from_ticks_ =
      request_count >= static_cast<uint64_t>(elapsed / kMaxRequestInterval) &&
      2 * (totals.lockstep_request_count - previous.lockstep_request_count) <= request_count;

  const Duration old_cpu_time = std::exchange(sample_cpu_time_, signals_.read_loop_cpu_time());
  const Duration cpu_time = sample_cpu_time_ - old_cpu_time;
  const bool is_contrary =
      is_hot_ ? cpu_time < kMaxLightLoad * elapsed : cpu_time > kMinHotLoad * elapsed;
  contrary_sample_count_ = is_contrary ? contrary_sample_count_ + 1 : 0;
  if (contrary_sample_count_ == kSamplesToChangeLoad) {
    is_hot_ = !is_hot_;
    contrary_sample_count_ = 0;
  }
  channel_.attachment->memory.load_per_mille = channel_.is_sharing ? 1000 * cpu_time / elapsed : 0;
}

void AgentClient::update_cores() {
  const uint32_t number = channel_.is_sharing ? channel_.attachment->memory.core_number.load() : 0;
  if (std::exchange(core_number_, number) == number) [[likely]] {
    return;
  }
  signals_.set_loop_cores(number == 0 ? CoreSet() : CoreSet(1) << (number - 1));
}

void AgentClient::finish_iteration(uint64_t request_count) {
  const uint64_t new_request_count =
      subtract_saturating(request_count, std::exchange(last_request_count_, request_count));
  if (!channel_.attachment) {
    return;
  }
  HostMemory& host = channel_.attachment->host;
  NodeMemory& memory = channel_.attachment->memory;
  if (!is_hot_) {
    memory.request_count.store(
        memory.request_count.load(std::memory_order_relaxed) + new_request_count,
        std::memory_order_relaxed);
  }
  const bool is_last =
      memory.is_counted_as_running.exchange(0) != 0 && --host.running_node_count <= 0;
  const bool needs_agent =
      host.is_gathering != 0 ? is_last : channel_.attachment->output.has_unread_messages();
  const bool needs_relay = host.has_proxy_output != 0 && host.running_node_count <= 0;
  if ((needs_agent || needs_relay) && host.is_agent_sleeping.exchange(0) != 0) {
    signals_.wake_agent();
  }
}

bool AgentClient::prepare_to_sleep(SleepReasons reasons) {
  if (!channel_.attachment) {
    return true;
  }
  NodeMemory& memory = channel_.attachment->memory;
  const bool wakes_on_message = reasons.awaits_messages || !is_ticked_;
  const bool wakes_on_sync = reasons.awaits_write && log_.is_write_shared();
  memory.flags = NodeFlags{.is_sleeping = 1,
                           .is_primary = reasons.is_primary,
                           .is_ticked = is_ticked_,
                           .wakes_on_message = wakes_on_message,
                           .wakes_on_sync = wakes_on_sync};
  return !(wakes_on_message && channel_.attachment->input.has_messages()) &&
         !(wakes_on_sync &&
           memory.durable_record_count != channel_.attachment->durable_record_count) &&
         !(is_ticked_ ? memory.tick_number != taken_tick_number_
                      : channel_.attachment->proxy_input.has_messages());
}

MonotonicTime AgentClient::get_next_wakeup() const {
  return std::min({log_.get_next_wakeup(), links_.get_next_wakeup(),
                   channel_.is_sharing ? get_tick_deadline() : MonotonicTime::max()});
}

MonotonicTime AgentClient::get_tick_deadline() const { return tick_time_ + kTickTimeout; }

bool AgentClient::take_tick() {
  if (!channel_.attachment) {
    return false;
  }
  const uint64_t number = channel_.attachment->memory.tick_number;
  channel_.attachment->memory.seen_tick_number.store(number, std::memory_order_relaxed);
  return std::exchange(taken_tick_number_, number) != number;
}

Duration AgentClient::get_agent_user_time() const {
  return former_user_time_ +
         (channel_.attachment ? channel_.attachment->memory.agent_user_time.load() : Duration{});
}

Duration AgentClient::get_agent_system_time() const {
  return former_system_time_ +
         (channel_.attachment ? channel_.attachment->memory.agent_system_time.load() : Duration{});
}

AgentStatistics AgentClient::get_statistics() const {
  AgentStatistics statistics = channel_.statistics;
  statistics.is_attached = is_attached();
  statistics.is_sharing = is_sharing();
  statistics.has_log_failed = is_attached() && channel_.attachment->host.has_log_failed != 0;
  return statistics;
}

}  // namespace slotkv
