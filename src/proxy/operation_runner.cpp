#include "proxy/operation_runner.h"

namespace slotkv {
namespace {

constexpr Duration kRepetitionDelay = 2ms;
// Repetitions that last longer show that the map is outdated.
constexpr Duration kMaxHandoffDuration = 100ms;

}  // namespace

OperationRunner::OperationRunner(const Request& request, const Session& session,
                                 ProxyServices& proxy, RequestPipeline& pipeline)
    : proxy_(proxy),
      pipeline_(pipeline),
      client_id_(session.id),
      operation_(create_cluster_operation(request, proxy, pipeline)) {
  route_.add_request(request);
  route_.allows_replica = uses_replicas(session) && route_.reads_keys && !route_.may_write;
}

OperationRunner::~OperationRunner() { leave_queue(); }

void OperationRunner::leave_queue() {
  if (queue_position_) {
    proxy_.collecting_client_ids.erase(*queue_position_);
    queue_position_.reset();
    has_started_ = false;
    proxy_.wake_collecting_client();
  }
}

OperationRunner::Progress OperationRunner::run_round(ReplyWriter& reply) {
  std::string_view error;
  for (const ShardReply& shard_reply : replies_) {
    const std::string_view bytes = shard_reply.bytes.get_view();
    may_have_applied_ |=
        has_round_with_effects_ && (!bytes.starts_with('-') || bytes.starts_with("-UNKNOWN"));
    if (error.empty() && bytes.starts_with('-') &&
        !operation_->can_repeat_after_error(extract_command_error(bytes))) {
      error = extract_command_error(bytes);
    }
  }
  if (!error.empty()) {
    return write_error(error, reply);
  }
  if (!has_started_) {
    replies_.clear();
    if (!queue_position_ && operation_->has_large_replies()) {
      queue_position_ =
          proxy_.collecting_client_ids.insert(proxy_.collecting_client_ids.end(), client_id_);
    }
    // Every slot has an owner, but the map of a node that has just restarted may omit it. Only WAIT
    // needs none but the written slots.
    const bool needs_all_slots = route_.reads_keys || operation_->has_effects();
    const std::optional<Slot> unknown_slot =
        needs_all_slots ? proxy_.routes.find_slot_without_owner() : std::nullopt;
    if (!proxy_.routes.is_complete() || unknown_slot) {
      // It waits for the map.
      submit_round({{encode_command({"PING"})}, {unknown_slot.value_or(Slot{})}});
      return Progress::kRunning;
    }
    if (queue_position_ && (*queue_position_ != proxy_.collecting_client_ids.begin() ||
                            proxy_.clients.get_memory_limiter().has_output_pressure())) {
      return Progress::kQueued;
    }
    has_started_ = true;
  }
  const std::optional<ClusterOperation::Round> round =
      operation_->plan_round(std::exchange(replies_, {}), reply);
  if (!round) {
    return Progress::kFinished;
  }
  has_round_with_effects_ = operation_->has_effects() && !round->is_fence;
  if (round->leaves_queue) {
    leave_queue();
  }
  if (round->attempt_time) {
    deadline_.reset();
    pipeline_.release_operation_bytes();
  } else if (round->is_repetition) {
    deadline_ = deadline_.value_or(proxy_.now + proxy_.settings.retry_timeout);
    if (proxy_.now >= *deadline_) {
      return write_error(format_text("CLUSTERDOWN No shard serves slot {}", round->slots[0].value),
                         reply);
    }
    if (*deadline_ - proxy_.now <= proxy_.settings.retry_timeout - kMaxHandoffDuration) {
      proxy_.links.distrust_subscription();
    }
  }
  submit_round(*round);
  return Progress::kRunning;
}

OperationRunner::Progress OperationRunner::write_error(std::string_view message,
                                                       ReplyWriter& reply) const {
  if (may_have_applied_ && !message.starts_with("UNKNOWN")) {
    ++proxy_.statistics.unknown_outcome_count;
    reply.write_error(
        make_error("UNKNOWN Only some shards may have applied the command: {}", message));
  } else {
    reply.write_error(message);
  }
  return Progress::kFinished;
}

void OperationRunner::submit_round(const ClusterOperation::Round& round) {
  const size_t command_count = round.commands.size() + (round.own_commands.empty() ? 0 : 1);
  const bool is_transaction = command_count > 1;
  const std::string prefix = is_transaction ? encode_command({"MULTI"}) : "";
  std::string suffix;
  for (const std::string& command : round.commands) {
    suffix += command;
  }
  suffix += is_transaction ? encode_command({"EXEC"}) : "";
  available_bytes_ = proxy_.settings.common.clients.max_output_bytes / 2;
  replies_.reserve(round.slots.size());  // The requests point into it.
  for (const Slot slot : round.slots) {
    const std::string own_command =
        round.own_commands.empty() ? "" : round.own_commands[replies_.size()];
    replies_.push_back({.slot = slot, .available_bytes = &available_bytes_});
    auto request = std::make_unique<PendingRequest>();
    request->route = round.is_fence ? RequestRoute{.reads_keys = true} : route_;
    request->route.slot = slot;
    request->generated_bytes.get_mutable().append(prefix).append(own_command).append(suffix);
    request->preceding_reply_count = is_transaction ? 1 + command_count : 0;
    request->capture = &replies_.back();
    request->retry.get_mutable().retry_time = round.is_repetition
                                                  ? proxy_.now + kRepetitionDelay
                                                  : round.attempt_time.value_or(MonotonicTime());
    pipeline_.submit_request(std::move(request));
  }
}

}  // namespace slotkv
