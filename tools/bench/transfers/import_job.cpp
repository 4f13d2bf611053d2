#include "bench/transfers/import_job.h"

namespace slotkv::bench {
namespace {

// How long a job waits for the budget, which other jobs and migrations release.
constexpr Duration kBudgetTimeout = 1s;

Status check_success(const Result<client::Reply>& reply) {
  SLOTKV_RETURN_IF_ERROR(reply);
  return reply->is_error() ? Status(Error{reply->text}) : Status();
}

}  // namespace

ImportJob::ImportJob(TransferContext& context, SlotRange slots, uint32_t first_number,
                     Slot target_anchor, size_t source_count)
    : context_(context),
      id_(format_text("bench-{:x}-{:x}", context.config.workload.run_id, context.random())),
      keys_{slots, first_number},
      control_(context.topology, context.connection_options, target_anchor) {
  sources_.reserve(source_count);
  for (size_t index = 0; index < source_count; ++index) {
    sources_.push_back({format_text("source-{}", index),
                        {context.topology, context.connection_options, target_anchor}});
  }
}

Result<client::Reply> ImportJob::run_control_command(const client::Command& command) {
  return context_.retry_until_success([&] { return control_.run_command(command); });
}

Status ImportJob::begin_job() {
  const Result<client::Reply> reply = run_control_command({"IMPORT", "BEGIN", id_, "SLOTSRANGE",
                                                           std::to_string(keys_.slots.first.value),
                                                           std::to_string(keys_.slots.last.value)});
  if (reply && reply->has_error_code("IMPORTFULL")) {
    ++context_.statistics[Metric::kImportRefusals];
  }
  return check_success(reply);
}

Status ImportJob::send_keys(uint32_t key_count) {
  Source& source = sources_[batch_count_++ % sources_.size()];
  std::vector<client::Command> batch;
  while (batch.size() < key_count) {
    const uint32_t number = keys_.first_number + keys_.key_count++;
    const Slot slot = keys_.get_slot(number);
    const InlineText key = make_imported_key(context_.config.workload.run_id, slot, number);
    batch.push_back({"IMPORT", "APPLY", id_, source.name, std::to_string(++source.applied_count),
                     "SET", std::string(key),
                     std::string(context_.values.encode_value(slot, number, 1))});
  }
  if (context_.random.draw_boolean(context_.config.transfers.import_flap_share)) {
    flap_source(source, batch);
  }
  // The server ignores the commands of a resent batch that it has already applied.
  const MonotonicTime budget_deadline = read_monotonic_clock() + kBudgetTimeout;
  return check_success(context_.retry_until_success([&]() -> Result<client::Reply> {
    Result<client::Reply> reply = send_batch(source, batch, batch.size());
    if (!check_success(reply)) {
      source.connection.release_connection();
      ++context_.statistics[Metric::kImportReconnects];
    }
    if (reply && reply->has_error_code("IMPORTFULL")) {
      ++context_.statistics[Metric::kImportRefusals];
      if (read_monotonic_clock() < budget_deadline) {
        return Error{reply->text};
      }
    }
    return reply;
  }));
}

Result<client::Reply> ImportJob::send_batch(Source& source,
                                            const std::vector<client::Command>& batch,
                                            size_t reply_count) {
  const Result<client::Connection*> connection = source.connection.connect_to_primary();
  SLOTKV_RETURN_IF_ERROR(connection);
  for (const client::Command& command : batch) {
    (*connection)->queue_command(command);
  }
  while (true) {
    Result<client::Reply> reply =
        source.connection.reject_transient_error((*connection)->read_reply());
    if (--reply_count == 0 || !check_success(reply)) {
      return reply;
    }
  }
}

void ImportJob::flap_source(Source& source, const std::vector<client::Command>& batch) {
  const bool is_connected = static_cast<bool>(send_batch(source, batch, 1));
  std::optional<client::Connection> connection = source.connection.release_connection();
  if (is_connected && context_.random.draw_boolean(0.5)) {
    source.half_open_connection = std::move(connection);
  }
  ++context_.statistics[Metric::kImportReconnects];
}

Status ImportJob::commit_job() {
  has_sent_commit_ = true;
  SLOTKV_RETURN_IF_ERROR(check_success(
      run_control_command({"IMPORT", "COMMIT", id_, std::to_string(keys_.key_count)})));
  keys_.is_committed = true;
  return {};
}

Status ImportJob::abort_job() {
  const Status status = context_.retry_until_success([&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(control_.run_command({"IMPORT", "ABORT", id_}));
    if (!has_sent_commit_) {
      return {};
    }
    const Result<client::Reply> reply = control_.run_command({"IMPORT", "STATUS", id_});
    SLOTKV_RETURN_IF_ERROR(check_success(reply));
    const std::string& state = reply->get_field("state").text;
    keys_.is_committed = state == "committed";
    if (!keys_.is_committed && state != "aborted") {
      return make_error("job {} is still in state '{}'", id_, state);
    }
    return {};
  });
  return has_sent_commit_ ? status : Status();
}

}  // namespace slotkv::bench
