#include "node/event_loop.h"

#include <algorithm>

#include "commands/server_context.h"
#include "replication/replicated_log.h"

namespace slotkv {
namespace {

std::optional<CommitProgress> find_commit_progress(const NodeServices& services) {
  const ReplicatedLog& log = services.log;
  if (log.get_serving_role() != ServingRole::kPrimary) {
    return std::nullopt;
  }
  return CommitProgress{.last_index = log.get_last_position().index,
                        .commit_index = log.get_commit_index(),
                        .write_count = log.get_sync_durations().count_events(),
                        .write_duration = log.get_sync_durations().get_sum(),
                        .request_count = services.statistics.request_count};
}

}  // namespace

EventLoop::EventLoop(LoopHost& host, const NodeSettings& settings)
    : host_(host),
      max_delay_(settings.replication.get_response_timeout()),
      monitor_(settings.replication.heartbeat_interval, settings.busy_timeout) {}

HostedNode& EventLoop::add_node(Node& node) {
  node.set_transfer_scheduler(transfer_scheduler_);
  return *nodes_.emplace_back(std::make_unique<HostedNode>(node, host_));
}

void EventLoop::remove_node(const HostedNode& node) {
  std::erase_if(nodes_, [&](const auto& other) { return other.get() == &node; });
}

// While clients wait for the next batch, so do the timers that are not due yet, except those
// on which an awaited commit may depend.
PollPlan EventLoop::plan_poll(MonotonicTime host_wakeup) {
  MonotonicTime wakeup = host_wakeup;
  for (const auto& node : nodes_) {
    wakeup = std::min(wakeup, node->get_next_wakeup());
  }
  const MonotonicTime now = host_.read_clocks().monotonic;
  if (const Duration delay = monitor_.get_overdue_time(now); delay >= max_delay_) [[unlikely]] {
    warnings_.write_warning(now, format_text("the event loop was delayed by {} ms", delay / 1ms));
  }
  monitor_.begin_wait(wakeup == MonotonicTime::min() ? now : wakeup);
  const MonotonicTime client_time = now + pacer_.get_delay(now);
  const MonotonicTime deadline = wakeup > now ? std::max(wakeup, client_time) : now;
  delay_meter_.begin_wait(now, deadline);
  transfer_scheduler_.begin_wait(now);
  if (delay_meter_.is_sample_due(now)) {
    const LoopDelays delays = delay_meter_.take_sample(now, host_.read_loop_cpu_time());
    for (const auto& node : nodes_) {
      node->set_loop_delays(delays);
    }
  }
  return {now, deadline, std::max(client_time, commit_pacer_.get_next_batch_time())};
}

void EventLoop::run_iteration() {
  const MonotonicTime now = host_.read_clocks().monotonic;
  monitor_.begin_iteration(now);
  delay_meter_.begin_iteration(now);
  transfer_scheduler_.begin_iteration(now, nodes_.size());

  host_.deliver_disk_completions();
  host_.flush_peer_messages();  // A replica acknowledges its write before it applies more entries.
  host_.deliver_peer_events(now);
  host_.deliver_client_events(now);

  running_nodes_.clear();
  for (const auto& node : nodes_) {
    if (node->get_next_wakeup() <= now) {
      running_nodes_.push_back(node.get());
      node->run_batch(monitor_.get_timeout_extension());
    }
  }
  host_.flush_peer_messages();  // The replicas work on this batch while earlier replies are sent.
  host_.start_log_write();
  for (HostedNode* node : running_nodes_) {
    node->send_replies();
  }
  host_.flush_peer_messages();  // Closing a connection can produce messages.
  if (!nodes_.empty()) {
    pace_next_batch(now);
  }
}

// Only new input starts a delay. Requests that were left over would otherwise renew it for ever.
void EventLoop::pace_next_batch(MonotonicTime start_time) {
  const NodeServices& first = nodes_.front()->get_services();
  commit_pacer_.record_progress(nodes_.size() == 1 ? find_commit_progress(first) : std::nullopt,
                                start_time);
  BatchSummary totals;
  for (const auto& node : nodes_) {
    const NodeStatistics& statistics = node->get_services().statistics;
    totals.request_count += statistics.request_count;
    totals.lockstep_request_count += statistics.lockstep_request_count;
    totals.input_count += statistics.input_count;
    totals.input_bytes += statistics.input_bytes;
  }
  if (totals.input_bytes == paced_totals_.input_bytes ||
      totals.request_count == paced_totals_.request_count) {
    return;
  }
  const BatchSummary previous = std::exchange(paced_totals_, totals);
  if (totals.request_count > previous.request_count) {  // CONFIG RESETSTAT lowers it.
    const BatchSummary batch{
        .start_time = start_time,
        .gossip_time = nodes_.front()->get_node().get_gossip_time(start_time),
        .request_count = totals.request_count - previous.request_count,
        .lockstep_request_count = totals.lockstep_request_count - previous.lockstep_request_count,
        .input_count = totals.input_count - previous.input_count,
        .input_bytes = totals.input_bytes - previous.input_bytes};
    pacer_.record_batch(batch, first.settings.batch_interval);
    commit_pacer_.record_batch(batch, first.settings.batch_interval);
  }
}

}  // namespace slotkv
