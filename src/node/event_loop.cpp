#include "node/event_loop.h"

#include <algorithm>

#include "commands/server_context.h"

namespace slotkv {
namespace {

// Deferred work delays a step of a commit by this much, plus one batch.
constexpr Duration kDeferredSlice = 50us;
// Replies to proxies share a send with those of the deferred work, unless that takes this long.
constexpr Duration kMaxClientFlushInterval = 1ms;

}  // namespace

EventLoop::EventLoop(LoopHost& host, const NodeSettings& settings)
    : host_(host),
      max_delay_(settings.replication.get_response_timeout()),
      monitor_(settings.replication.heartbeat_interval, settings.busy_timeout) {}

HostedNode& EventLoop::add_node(Node& node) {
  node.set_transfer_scheduler(transfer_scheduler_);
  node.join_gossip_group(gossip_group_);
  return *nodes_.emplace_back(std::make_unique<HostedNode>(node, host_));
}

void EventLoop::remove_node(HostedNode& node) {
  node.modify_node().join_gossip_group(std::make_shared<GossipGroup>());
  std::erase(deferred_nodes_, &node);
  std::erase_if(nodes_, [&](const auto& other) { return other.get() == &node; });
}

// While clients wait for the next tick, so do the timers and most other inputs.
PollPlan EventLoop::plan_poll(MonotonicTime host_wakeup) {
  const MonotonicTime now = host_.read_clocks().monotonic;
  const MonotonicTime tick_time = is_ticking() ? std::max(ticks_.get_next_time(), now) : now;
  is_between_ticks_ = tick_time > now;
  MonotonicTime wakeup = MonotonicTime::max();
  for (const auto& node : nodes_) {
    wakeup = std::min(wakeup, node->has_urgent_input() || node->has_remaining_work()
                                  ? now
                                  : std::max(node->get_next_wakeup(), tick_time));
  }
  wakeup = std::min(wakeup, write_time_);
  if (reply_gatherer_.has_replies()) {
    wakeup = std::min(wakeup, is_ticking() ? reply_gatherer_.get_deadline() : now);
  }
  const MonotonicTime deadline =
      deferred_nodes_.empty() ? std::max(std::min(wakeup, host_wakeup), now) : now;
  if (const Duration delay = monitor_.get_overdue_time(now); delay >= max_delay_) [[unlikely]] {
    warnings_.write_warning(now, format_text("the event loop was delayed by {} ms", delay / 1ms));
  }
  monitor_.begin_wait(deadline);
  delay_meter_.begin_wait(now, deadline);
  transfer_scheduler_.begin_wait(now);
  if (delay_meter_.is_sample_due(now)) {
    const Duration cpu_time = host_.read_loop_cpu_time();
    load_meter_.record_sample(now, cpu_time, nodes_);
    const LoopDelays delays = delay_meter_.take_sample(now, cpu_time);
    for (const auto& node : nodes_) {
      node->set_loop_delays(delays);
    }
  }
  return {now, deadline, tick_time};
}

void EventLoop::run_iteration(bool has_polled_clients) {
  const MonotonicTime now = host_.read_clocks().monotonic;
  monitor_.begin_iteration(now);
  delay_meter_.begin_iteration(now);
  transfer_scheduler_.begin_iteration(now, nodes_.size());
  is_between_ticks_ &= !has_polled_clients;
  if (has_polled_clients) {
    begin_tick(now);
  }

  host_.deliver_disk_completions();
  host_.flush_peer_messages();  // A replica acknowledges its write before it applies more entries.
  host_.deliver_peer_events(now);
  release_commits(now);
  host_.deliver_client_events(now);
  run_primaries(now);
  run_deferred_work(now);
  host_.flush_peer_messages();
  start_log_write_unless_gathering();
  if (deferred_nodes_.empty() || now - client_flush_time_ >= kMaxClientFlushInterval) {
    reply_gatherer_.record_replies(now);
  }
  flush_client_output_if_due(/*checks_deadline=*/true);
  if (gossip_group_->take_shared_change()) {
    for (const auto& node : nodes_) {
      node->schedule_batch();
    }
  }
  if (deferred_nodes_.empty()) {
    record_batch();
  }
}

Duration EventLoop::compute_tick_interval() const {
  Duration interval = nodes_.empty() ? Duration{} : Duration::max();
  for (const auto& node : nodes_) {
    interval = std::min(interval, node->get_services().settings.batch_interval);
  }
  return scale_tick_interval(interval, nodes_.size());
}

void EventLoop::begin_tick(MonotonicTime now) {
  record_batch();
  unrecorded_batch_time_ = now;
  if (is_ticking()) {
    for (const auto& node : nodes_) {
      write_gatherer_.record_append(node->get_append_time());
    }
    write_gatherer_.finish_tick();
  }
  ticks_.record_tick(now, host_.read_tick_clock(), compute_tick_interval());
  reply_gatherer_.record_tick(now, ticks_.get_interval(), find_oldest_held_time());
}

void EventLoop::run_commit_steps(MonotonicTime now) {
  for (const auto& node : nodes_) {
    if (node->run_commit_step()) {
      replying_nodes_.push_back(node.get());
      reply_gatherer_.record_replies(now);
    }
  }
}

void EventLoop::release_commits(MonotonicTime now) {
  run_commit_steps(now);
  start_log_write_unless_gathering();
  send_replies();
  // A send at the deadline follows this iteration's batches, whose reads would otherwise wait for
  // the same late commit.
  flush_client_output_if_due(/*checks_deadline=*/false);
}

void EventLoop::run_primaries(MonotonicTime now) {
  for (const auto& node : nodes_) {
    if (node->has_urgent_input() ||
        (node->is_primary() && !is_between_ticks_ && node->get_next_wakeup() <= now)) {
      node->run_batch({monitor_.get_timeout_extension(), is_ticking()});
      replying_nodes_.push_back(node.get());
      // The previous tick's write often ends meanwhile, and its commits must not wait for the rest.
      if (host_.deliver_disk_completions()) {
        host_.flush_peer_messages();
        run_commit_steps(now);
        start_log_write_unless_gathering();
      }
    }
  }
  host_.flush_peer_messages();  // The replicas work on these batches while replies are sent.
  start_log_write_unless_gathering();
  send_replies();
}

// Work that a tick finds unfinished gets as much time as its primaries, which so starve no replica.
void EventLoop::run_deferred_work(MonotonicTime now) {
  const bool is_overdue = !is_between_ticks_ && !deferred_nodes_.empty();
  for (const auto& node : nodes_) {
    const bool is_due =
        is_between_ticks_ ? node->has_remaining_work() : node->get_next_wakeup() <= now;
    if (node->defer_work(is_due)) {
      deferred_nodes_.push_back(node.get());
    }
  }
  if (deferred_nodes_.empty()) {
    return;
  }
  const MonotonicTime start_time = host_.read_clocks().monotonic;
  const Duration slice = is_overdue ? std::max(kDeferredSlice, start_time - now) : kDeferredSlice;
  do {
    HostedNode& node = *deferred_nodes_.front();
    deferred_nodes_.pop_front();
    node.run_deferred_work({monitor_.get_timeout_extension(), is_ticking()});
  } while (!deferred_nodes_.empty() && host_.read_clocks().monotonic - start_time < slice);
}

void EventLoop::send_replies() {
  for (HostedNode* node : replying_nodes_) {
    node->send_replies();
  }
  replying_nodes_.clear();
}

MonotonicTime EventLoop::find_oldest_held_time() const {
  MonotonicTime held_time = MonotonicTime::max();
  for (const auto& node : nodes_) {
    held_time = std::min(held_time, node->get_oldest_held_time());
  }
  return held_time;
}

void EventLoop::flush_client_output_if_due(bool checks_deadline) {
  if (!reply_gatherer_.has_replies()) {
    return;
  }
  const MonotonicTime now = host_.read_clocks().monotonic;
  const MonotonicTime held_time = find_oldest_held_time();
  if (is_ticking() && (!checks_deadline || now < reply_gatherer_.get_deadline()) &&
      reply_gatherer_.is_commit_expected(held_time)) {
    return;
  }
  reply_gatherer_.record_send(held_time);
  client_flush_time_ = now;
  host_.flush_client_output(
      {pacer_.should_delay() ? ticks_.get_interval() : Duration{}, ticks_.get_next_time()});
}

void EventLoop::start_log_write_unless_gathering() {
  write_time_ = MonotonicTime::max();
  if (!is_ticking()) {
    host_.start_log_write();
    return;
  }
  const MonotonicTime now = host_.read_clocks().monotonic;
  const bool is_append_expected = std::ranges::any_of(nodes_, [&](const auto& node) {
    return write_gatherer_.is_append_expected(node->get_append_time());
  });
  if (const MonotonicTime time = write_gatherer_.get_write_time(now, is_append_expected);
      time > now) {
    write_time_ = time;
  } else if (host_.start_log_write()) {
    write_gatherer_.record_write(now, is_append_expected);
  }
}

// Only new input starts a delay. Requests that were left over would otherwise renew it for ever.
void EventLoop::record_batch() {
  const std::optional<MonotonicTime> start_time = std::exchange(unrecorded_batch_time_, {});
  if (!start_time) {
    return;
  }
  BatchSummary totals;
  for (const auto& node : nodes_) {
    const NodeStatistics& statistics = node->get_services().statistics;
    totals.request_count += statistics.request_count;
    totals.lockstep_request_count += statistics.lockstep_request_count;
    totals.input_bytes += statistics.input_bytes;
  }
  has_batch_had_input_ = totals.input_bytes != paced_totals_.input_bytes &&
                         totals.request_count != paced_totals_.request_count;
  if (!has_batch_had_input_) {
    return;
  }
  const BatchSummary previous = std::exchange(paced_totals_, totals);
  if (totals.request_count > previous.request_count) {  // CONFIG RESETSTAT lowers it.
    const BatchSummary batch{
        .start_time = *start_time,
        .gossip_time = nodes_.front()->get_node().get_gossip_time(*start_time),
        .request_count = totals.request_count - previous.request_count,
        .lockstep_request_count = totals.lockstep_request_count - previous.lockstep_request_count,
        .input_bytes = totals.input_bytes - previous.input_bytes,
        .node_count = nodes_.size()};
    pacer_.record_batch(batch, ticks_.get_interval());
  }
}

}  // namespace slotkv
