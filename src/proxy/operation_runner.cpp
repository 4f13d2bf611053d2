#include "proxy/operation_runner.h"

namespace slotkv {
namespace {

constexpr Duration kRepetitionDelay = 2ms;

// The client has sent no transaction, so it gets the error of the command itself.
std::string_view extract_error_message(std::string_view reply) {
  constexpr std::string_view kSeparator = "): ";
  reply = reply.substr(1, reply.size() - 3);
  const size_t offset = reply.find(kSeparator);
  return reply.starts_with("EXECABORT") && offset != std::string_view::npos
             ? reply.substr(offset + kSeparator.size())
             : reply;
}

}  // namespace

OperationRunner::OperationRunner(const Request& request, const Session& session,
                                 ProxyServices& proxy, RequestPipeline& pipeline)
    : proxy_(proxy),
      pipeline_(pipeline),
      operation_(create_cluster_operation(request, proxy, pipeline)) {
  route_.add_request(request);
  route_.allows_replica = session.allows_replica_reads && route_.reads_keys && !route_.may_write;
}

bool OperationRunner::run_round(ReplyWriter& reply) {
  for (const ShardReply& shard_reply : replies_) {
    if (shard_reply.bytes.get_view().starts_with('-')) {
      reply.write_error(extract_error_message(shard_reply.bytes.get_view()));
      return true;
    }
  }
  if (!has_started_) {
    replies_.clear();
    if (!proxy_.routes.is_complete()) {
      submit_round({{encode_command({"PING"})}, {Slot{}}});  // It waits for the map.
      return false;
    }
    has_started_ = true;
  }
  const std::optional<ClusterOperation::Round> round =
      operation_->plan_round(std::exchange(replies_, {}), reply);
  if (!round) {
    return true;
  }
  if (round->is_repetition) {
    deadline_ = deadline_.value_or(proxy_.now + proxy_.settings.retry_timeout);
    if (proxy_.now >= *deadline_) {
      reply.write_error(make_error("CLUSTERDOWN No shard serves slot {}", round->slots[0].value));
      return true;
    }
  }
  submit_round(*round);
  return false;
}

void OperationRunner::submit_round(const ClusterOperation::Round& round) {
  const bool is_transaction = round.commands.size() > 1;
  std::string bytes = is_transaction ? encode_command({"MULTI"}) : "";
  for (const std::string& command : round.commands) {
    bytes += command;
  }
  bytes += is_transaction ? encode_command({"EXEC"}) : "";
  available_bytes_ = proxy_.settings.common.clients.max_output_bytes / 2;
  replies_.reserve(round.slots.size());  // The requests point into it.
  for (const Slot slot : round.slots) {
    replies_.push_back({.slot = slot, .available_bytes = &available_bytes_});
    auto request = std::make_unique<PendingRequest>();
    request->route = route_;
    request->route.slot = slot;
    request->generated_bytes = bytes;
    request->preceding_reply_count = is_transaction ? 1 + round.commands.size() : 0;
    request->capture = &replies_.back();
    request->retry_time = round.is_repetition ? proxy_.now + kRepetitionDelay : MonotonicTime();
    pipeline_.submit_request(std::move(request));
  }
}

}  // namespace slotkv
