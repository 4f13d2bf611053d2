#include "cli/import/job_sender.h"

#include <tuple>

#include "cli/console.h"
#include "cli/retry.h"
#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxBatchBytes = 256 * kKiB;
constexpr size_t kWindowBatchCount = 16;
constexpr size_t kPrefixArgumentCount = 5;  // IMPORT APPLY id source sequence
constexpr Duration kPingInterval = 100ms;
// A server has freed the memory of overwritten values and ended jobs by then.
constexpr Duration kMemoryReleaseDelay = 500ms;

bool is_routing_error(const client::Reply& reply) {
  return std::ranges::any_of(std::array{"MOVED", "READONLY", "CLUSTERDOWN", "UNKNOWN"},
                             [&](const char* code) { return reply.has_error_code(code); });
}

}  // namespace

JobSender::JobSender(ImportContext& context, TargetCluster& target, const JobPlan& plan,
                     std::string id)
    : context_(context),
      target_(target),
      plan_(plan),
      id_(std::move(id)),
      reader_(context.spool, plan.slots) {
  for (const char* argument : {"IMPORT", "APPLY", id_.c_str(), "cli"}) {
    client::append_argument(request_prefix_, argument);
  }
}

Status JobSender::begin_job() {
  client::Command command{"IMPORT", "BEGIN", id_, "SLOTSRANGE"};
  for (const SlotRange range : plan_.slots.ranges) {
    command.push_back(std::to_string(range.first.value));
    command.push_back(std::to_string(range.last.value));
  }
  if (context_.options.replaces_keys) {
    command.emplace_back("REPLACE");
  } else if (!context_.options.merges_imports) {
    command.emplace_back("NOCONFLICT");
  }
  SLOTKV_RETURN_IF_ERROR(run_control_command(command));
  if (context_.options.target_shard_selector.empty()) {
    SLOTKV_RETURN_IF_ERROR(check_slot_ownership());
  }
  has_begun_ = true;
  return {};
}

// The commit would pull back slots that have left since the plan. None can leave after BEGIN.
Status JobSender::check_slot_ownership() {
  SLOTKV_ASSIGN_OR_RETURN(const auto state, run_control_command({"CLUSTER", "NODESTATE"}));
  SlotSet moved_slots = plan_.slots;
  moved_slots.erase_set(parse_node_state(state).owned_slots);
  if (!moved_slots.is_empty()) {
    recovery_ = JobRecovery::kRepeat;
    return make_error("shard {} does not own slots {}", abbreviate_id(plan_.shard_id),
                      sanitize_text(format_slot_set(moved_slots)));
  }
  return {};
}

Status JobSender::stage_commands() {
  // The window stays within the eighth of the budget that the server has for input.
  const size_t batch_bytes = std::min(kMaxBatchBytes, plan_.budget_bytes / 8 / kWindowBatchCount);
  Batch batch;
  for (SpooledCommand command;;) {
    SLOTKV_ASSIGN_OR_RETURN(const bool has_command, reader_.read_command(command));
    if (!has_command) {
      break;
    }
    append_request(command, batch);
    batch.argument_bytes += command.encoded_arguments.size();
    if (batch.requests.size() >= batch_bytes) {
      SLOTKV_RETURN_IF_ERROR(send_batch(std::exchange(batch, {})));
    }
  }
  if (read_monotonic_clock() > last_send_time_ + kPingInterval) {
    append_request({1, "$4\r\nPING\r\n"}, batch);
  }
  if (batch.command_count > 0) {
    SLOTKV_RETURN_IF_ERROR(send_batch(std::move(batch)));
  }
  while (!window_.empty()) {
    SLOTKV_RETURN_IF_ERROR(wait_for_oldest_batch());
  }
  return context_.tasks.check_cancellation();
}

Status JobSender::commit_job(const client::Command& run_arguments) {
  client::Command command{"IMPORT", "COMMIT", id_, std::to_string(command_count_)};
  command.insert(command.end(), run_arguments.begin(), run_arguments.end());
  SLOTKV_RETURN_IF_ERROR(run_control_command(command));
  ++context_.counters.published_job_count;
  context_.counters.published_slot_count += plan_.slots.count_slots();
  SLOTKV_ASSIGN_OR_RETURN(const auto summary, run_control_command({"IMPORT", "STATUS", id_}));
  context_.counters.published_key_count +=
      summary.get_field("key_count").integer - summary.get_field("conflict_count").integer;
  if (!context_.options.replaces_keys) {
    context_.conflicts.add_job(summary);
  }
  return {};
}

// If this fails, the job's lease ends it.
void JobSender::abort_job() {
  context_.counters.staged_bytes -= staged_bytes_;
  connection_.reset();
  std::ignore = target_.run_on_primary(plan_.shard_id, {"IMPORT", "ABORT", id_});
}

void JobSender::append_request(const SpooledCommand& command, Batch& batch) {
  client::append_command_header(batch.requests, kPrefixArgumentCount + command.argument_count);
  batch.requests.append(request_prefix_.get_view());
  client::append_argument(batch.requests, std::to_string(++command_count_));
  batch.requests.append(command.encoded_arguments);
  ++batch.command_count;
}

Status JobSender::send_batch(Batch batch) {
  SLOTKV_RETURN_IF_ERROR(context_.tasks.check_cancellation());
  if (window_.size() == kWindowBatchCount) {
    SLOTKV_RETURN_IF_ERROR(wait_for_oldest_batch());
  }
  // A batch with a very large value fills the window alone.
  while (!window_.empty() && window_.back().requests.size() > kWindowBatchCount * kMaxBatchBytes) {
    SLOTKV_RETURN_IF_ERROR(wait_for_oldest_batch());
  }
  last_send_time_ = read_monotonic_clock();
  connection_->queue_encoded_commands(window_.emplace_back(std::move(batch)).requests.get_view());
  // A failure closes the connection, which the next read reports.
  std::ignore = connection_->exchange_bytes(0s);
  return {};
}

Status JobSender::wait_for_oldest_batch() {
  Result<client::Reply> reply = read_batch_replies(window_.front());
  while (!reply || reply->is_error()) {
    if (const Status status = prepare_retry(reply); !status) {
      const bool is_refused = reply && !is_routing_error(*reply) && !is_rolled_back_;
      return is_refused ? describe_refused_command(status.get_error()) : status;
    }
    reply = resend_window();
  }
  staged_bytes_ += window_.front().argument_bytes;
  context_.counters.staged_bytes += window_.front().argument_bytes;
  window_.pop_front();
  return {};
}

Result<client::Reply> JobSender::read_batch_replies(Batch& batch) {
  client::Reply first_error;
  for (size_t index = 0; index < batch.command_count; ++index) {
    SLOTKV_ASSIGN_OR_RETURN(client::Reply reply, connection_->read_reply());
    if (first_error.is_error()) {
      continue;
    }
    if (reply.has_error_code("IMPORTFULL")) {
      first_error = std::move(reply);
    } else if (reply.is_error()) {
      return reply;
    } else if (index == batch.acknowledged_count) {
      ++batch.acknowledged_count;
      failure_time_.reset();
    }
  }
  return first_error;
}

Result<client::Reply> JobSender::resend_window() {
  // Only IMPORTFULL leaves the connection open. The later batches were refused too.
  for (size_t index = 1; index < window_.size(); ++index) {
    for (size_t count = 0; count < window_[index].command_count && is_connected(); ++count) {
      std::ignore = connection_->read_reply();
    }
  }
  SLOTKV_RETURN_IF_ERROR(connect_if_closed());
  for (const Batch& batch : window_) {
    connection_->queue_encoded_commands(batch.requests.get_view());
  }
  return read_batch_replies(window_.front());
}

Error JobSender::describe_refused_command(const Error& cause) const {
  client::ReplyParser parser;  // A request has the syntax of an array reply.
  std::string_view requests = window_.front().requests.get_view();
  for (size_t index = 0; index <= window_.front().acknowledged_count; ++index) {
    SLOTKV_CHECK(parser.parse_reply(requests) == client::ReplyParseStatus::kComplete);
    requests.remove_prefix(parser.get_reply_size());
  }
  const client::ReplyView request = parser.get_reply();
  return make_error("{} on {}: {}", request.get_element(kPrefixArgumentCount).get_text(),
                    describe_key(request.get_element(kPrefixArgumentCount + 1).get_text()),
                    cause.message);
}

Status JobSender::connect_if_closed() {
  if (!is_connected()) {
    SLOTKV_ASSIGN_OR_RETURN(connection_, target_.connect_to_primary(plan_.shard_id));
  }
  return {};
}

Result<client::Reply> JobSender::run_control_command(const client::Command& command) {
  while (true) {
    const Status status = connect_if_closed();
    Result<client::Reply> reply = status ? connection_->run_command(command) : status.get_error();
    if (reply && !reply->is_error()) {
      failure_time_.reset();
      return reply;
    }
    SLOTKV_RETURN_IF_ERROR(prepare_retry(reply));
  }
}

Status JobSender::prepare_retry(const Result<client::Reply>& reply) {
  SLOTKV_RETURN_IF_ERROR(context_.tasks.check_cancellation());
  const Error error = reply ? Error{sanitize_text(reply->text, kKiB)} : reply.get_error();
  const MonotonicTime now = read_monotonic_clock();
  failure_time_ = failure_time_.value_or(now);
  const Duration elapsed = now - *failure_time_;

  if (!reply || is_routing_error(*reply)) {
    connection_.reset();
  } else if (!reply->has_error_code("IMPORTFULL")) {
    if (has_begun_) {
      choose_recovery();
    } else if (reply->has_error_code("ERR")) {
      recovery_ = JobRecovery::kRepeat;  // The slots are moving, or the shard is being removed.
    }
    return error;
  } else if (elapsed > kMemoryReleaseDelay && !window_.empty() && should_split()) {
    recovery_ = JobRecovery::kSplit;
    return error;
  }
  if (elapsed >= context_.timeout) {
    return make_error("timed out after {} s: {}", context_.timeout / 1s, error.message);
  }
  if (now >= next_report_time_) {
    next_report_time_ = now + 5s;
    print_line("Retrying on shard {}: {}", abbreviate_id(plan_.shard_id), error.message);
  }
  // Waiting as long as the failure has lasted doubles the delay each time.
  std::this_thread::sleep_for(std::clamp<Duration>(elapsed, 2ms, 200ms));
  return {};
}

// The server has refused a request. If the job is still open, it would refuse that of any job.
void JobSender::choose_recovery() {
  Result<client::Reply> summary = Error{};
  std::ignore = retry_until_success(
      context_.timeout,
      [&]() -> Status {
        SLOTKV_ASSIGN_OR_RETURN(client::Connection connection,
                                target_.connect_to_primary(plan_.shard_id));
        summary = connection.run_command({"IMPORT", "STATUS", id_});
        return summary && !is_routing_error(*summary) ? Status{}
                                                      : Error{"IMPORT STATUS has failed"};
      },
      [this] { return context_.tasks.check_cancellation(); });
  is_rolled_back_ = summary && summary->get_field("state").text == "aborted";
  if (is_rolled_back_) {
    const std::string& reason_code = summary->get_field("reason_code").text;
    recovery_ = reason_code == "budget"     ? JobRecovery::kSplit
                : reason_code == "conflict" ? JobRecovery::kChoosePolicy
                                            : JobRecovery::kRepeat;
  }
}

// A job of one unit waits for other jobs to end, unless it fills the budget by itself.
bool JobSender::should_split() {
  const auto summary = target_.run_on_primary(plan_.shard_id, {"IMPORT", "STATUS", id_});
  return summary && summary->get_field("reason_code").text != "serving_memory" &&
         (plan_.unit_count > 1 ||
          std::cmp_greater(summary->get_field("bytes").integer, plan_.budget_bytes * 3 / 4));
}

}  // namespace slotkv::cli
