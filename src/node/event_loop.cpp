#include "node/event_loop.h"

#include <algorithm>

#include "commands/server_context.h"
#include "replication/replicated_log.h"
#include "transfer/transfer_manager.h"

namespace slotkv {
namespace {

constexpr Duration kFlushTimeout = 3s;

std::optional<PartitionOwner> find_partition_owner(const ReplicatedLog& log) {
  const Membership& membership = log.get_committed_membership();
  PartitionOwner owner{log.get_node_id()};
  for (const Member& member : membership.members) {
    if (member.id != owner.node_id) {
      owner.peer_ids.push_back(member.id);
    }
  }
  return membership.find_member(owner.node_id) != nullptr && owner.is_valid() ? std::optional(owner)
                                                                              : std::nullopt;
}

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

RequestTotals get_request_totals(const NodeStatistics& statistics) {
  const auto& writes = statistics.commit_durations;
  const auto& reads = statistics.read_confirmation_durations;
  return {statistics.request_count,
          statistics.lockstep_request_count,
          {writes.count_events() + reads.count_events(), writes.get_sum() + reads.get_sum()}};
}

}  // namespace

EventLoop::EventLoop(Node& node, AgentClient& agent, LoopHost& host)
    : node_(node),
      agent_(agent),
      host_(host),
      services_(node.get_services()),
      monitor_(services_.settings.replication.heartbeat_interval, services_.settings.busy_timeout) {
  agent_.get_log().set_owner_finder([&log = services_.log] { return find_partition_owner(log); });
  node_.set_segment_relay(agent_.get_relay());
}

// While clients wait for the next batch, so do the timers that are not due yet, except those
// on which an awaited commit may depend.
PollPlan EventLoop::plan_poll(MonotonicTime host_wakeup) {
  // A node that has stopped waits only for its data directory.
  const MonotonicTime node_wakeup =
      flush_deadline_ && node_.is_shutdown_complete() ? *flush_deadline_ : node_.get_next_wakeup();
  MonotonicTime wakeup = std::min({node_wakeup, agent_.get_next_wakeup(), host_wakeup});
  const MonotonicTime now = host_.read_clocks().monotonic;
  if (wakeup > now && agent_.is_attached() && !agent_.prepare_to_sleep(node_.get_sleep_reasons())) {
    wakeup = now;
  }
  if (const Duration delay = monitor_.get_overdue_time(now);
      delay >= services_.settings.replication.get_response_timeout()) [[unlikely]] {
    warnings_.write_warning(now, format_text("the event loop was delayed by {} ms", delay / 1ms));
  }
  monitor_.begin_wait(wakeup);
  const MonotonicTime client_time =
      agent_.is_ticked() ? std::max(now, agent_.get_tick_deadline())
                         : now + (agent_.is_sharing() ? Duration{} : pacer_.get_delay(now));
  const MonotonicTime commit_time = agent_.is_sharing() ? now : commit_pacer_.get_next_batch_time();
  const MonotonicTime deadline = wakeup > now ? std::max(wakeup, client_time) : now;
  delay_meter_.begin_wait(now, deadline);
  if (delay_meter_.is_sample_due(now)) {
    node_.set_loop_delays(delay_meter_.take_sample(now, host_.read_loop_cpu_time()));
  }
  return {now, deadline, std::max(client_time, commit_time)};
}

void EventLoop::run_iteration() {
  const ClockReading now = host_.read_clocks();
  monitor_.begin_iteration(now.monotonic);
  delay_meter_.begin_iteration(now.monotonic);
  agent_.begin_iteration(now.monotonic, get_request_totals(services_.statistics));
  node_.set_time(now);
  node_.set_host_sharing(
      agent_.exchange_transfer_count(now.monotonic, services_.transfers.count_transfers()));
  node_.set_timeout_extension(monitor_.get_timeout_extension());

  for (const DiskCompletion& completion :
       agent_.get_log().collect_completions(host_.take_disk_completions(), now.monotonic)) {
    node_.handle_disk_completion(completion);
  }
  host_.flush_peer_messages();  // A replica acknowledges its write before it applies more entries.
  agent_.get_links().deliver_messages(*this);
  host_.deliver_peer_events(*this, now.monotonic);
  host_.deliver_client_events(node_, now.monotonic);
  agent_.get_relay().deliver_segments(std::bind_front(&Node::handle_relayed_segment, &node_));

  node_.set_time(host_.read_clocks());
  node_.run_batch();
  host_.flush_peer_messages();  // The replicas work on this batch while earlier replies are sent.
  node_.send_replies();
  host_.flush_peer_messages();  // Closing a connection can produce messages.

  pace_next_batch(now.monotonic);
  agent_.finish_iteration(services_.statistics.request_count);
  if (node_.is_stopping() && !flush_deadline_) [[unlikely]] {
    agent_.begin_shutdown();
    flush_deadline_ = now.monotonic + kFlushTimeout;
  }
}

bool EventLoop::is_finished() const {
  return flush_deadline_ && node_.is_shutdown_complete() &&
         (agent_.get_log().is_directory_complete() || services_.now.monotonic >= *flush_deadline_);
}

// Only new input starts a delay. Requests that were left over would otherwise renew it for ever.
void EventLoop::pace_next_batch(MonotonicTime start_time) {
  commit_pacer_.record_progress(find_commit_progress(services_), start_time);
  const NodeStatistics& statistics = services_.statistics;
  if (statistics.input_bytes == paced_totals_.input_bytes ||
      statistics.request_count == paced_totals_.request_count) {
    return;
  }
  const BatchSummary previous =
      std::exchange(paced_totals_, {.request_count = statistics.request_count,
                                    .lockstep_request_count = statistics.lockstep_request_count,
                                    .input_count = statistics.input_count,
                                    .input_bytes = statistics.input_bytes});
  if (statistics.request_count > previous.request_count) {  // CONFIG RESETSTAT lowers it.
    const BatchSummary batch{.start_time = start_time,
                             .gossip_time = node_.get_gossip_time(start_time),
                             .request_count = statistics.request_count - previous.request_count,
                             .lockstep_request_count = statistics.lockstep_request_count -
                                                       previous.lockstep_request_count,
                             .input_count = statistics.input_count - previous.input_count,
                             .input_bytes = statistics.input_bytes - previous.input_bytes};
    pacer_.record_batch(batch, services_.settings.batch_interval);
    commit_pacer_.record_batch(batch, services_.settings.batch_interval);
  }
}

void EventLoop::handle_peer_message(const Endpoint& sender, PeerChannel channel,
                                    std::string_view message) {
  if (agent_.get_links().handle_announcement(sender, channel, message)) [[unlikely]] {
    return;
  }
  node_.set_time(host_.read_clocks());
  node_.handle_peer_message(sender, channel, message);
}

void EventLoop::handle_peer_progress(const Endpoint& sender, PeerChannel channel) {
  node_.handle_peer_progress(sender, channel);
}

void EventLoop::handle_peer_busy(const Endpoint& sender) {
  node_.set_time(host_.read_clocks());
  node_.handle_peer_busy(sender);
}

void EventLoop::handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) {
  agent_.get_links().handle_disconnect(peer, channel);
  node_.handle_peer_disconnect(peer, channel);
}

}  // namespace slotkv
