#include "bench/workload/workload_context.h"

namespace slotkv::bench {
namespace {

constexpr size_t kMaxQuotedBytes = 80;

std::string describe_reply(client::ReplyView reply) {
  switch (reply.get_type()) {
    case client::ReplyType::kNull:
      return "null";
    case client::ReplyType::kInteger:
      return std::to_string(reply.get_integer());
    case client::ReplyType::kArray:
    case client::ReplyType::kMap:
      return format_text("{} elements", reply.count_elements());
    default:
      return format_text("'{}'", sanitize_text(reply.get_text(), kMaxQuotedBytes));
  }
}

}  // namespace

WorkloadContext::WorkloadContext(const WorkloadConfig& workload_config, uint32_t thread_index,
                                 const RoutingTable& routing_table, Statistics& worker_statistics)
    : config(workload_config),
      routing(routing_table),
      statistics(worker_statistics),
      scope{config.run_id, thread_index * config.process_count + config.process_index},
      random(Random(Random(config.random_seed)() + scope.worker_id)()),
      sections(config),
      values(config.min_value_bytes, config.max_value_bytes) {}

void WorkloadContext::report_violation(Violation violation, const Operation& operation,
                                       std::string_view key, const Response& response,
                                       std::string_view detail) {
  statistics.record_violation(
      violation,
      format_text("a {} answered {} to a {} of {} (slot {}), sent at {} ms, received at {} ms, "
                  "after {} retries{}{}",
                  operation.route == Route::kReplica ? "replica" : "primary",
                  describe_reply(response.reply), operation.is_write() ? "write" : "read", key,
                  compute_slot(key).value, (operation.sent_at - start_time) / 1ms,
                  (response.received_at - start_time) / 1ms, operation.retry_count,
                  detail.empty() ? "" : "; ", detail));
}

}  // namespace slotkv::bench
