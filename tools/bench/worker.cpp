#include "bench/worker.h"

#include <cmath>

#include "runtime/core_binder.h"

namespace slotkv::bench {
namespace {

constexpr size_t kBulkConcurrency = 4096;
constexpr Duration kBulkTickInterval = 1ms;

}  // namespace

Worker::Worker(const OnsaleConfig& config, uint32_t thread_index, TopologyWatcher& topology)
    : config_(config),
      topology_(topology),
      routing_(*topology.get_map()),
      workload_(config.workload, thread_index, routing_, statistics_) {}

void Worker::run_preload() {
  run_bulk_phase([this] { return workload_.prepare_preload_operation(); });
}

void Worker::run_audit(std::span<const ImportedKeys> import_jobs) {
  workload_.add_import_jobs(import_jobs, config_.transfers.import_value_bytes);
  failure_metric_ = Metric::kAuditFailures;
  statistics_[Metric::kAuditReads] =
      run_bulk_phase([this] { return workload_.prepare_audit_operation(); });
}

uint64_t Worker::run_bulk_phase(
    const std::function<std::optional<Operation>()>& prepare_operation) {
  ClientConfig client_config = config_.client;
  // No node can read an order together with its seats on another shard.
  if (!config_.workload.is_cross_shard || failure_metric_ != Metric::kAuditFailures) {
    client_config.proxy.reset();
  }
  client_config.accepts_shedding = false;
  client_config.connections_per_node = 1;
  client_config.max_pipeline_depth = kBulkConcurrency;
  client_config.tick_interval = kBulkTickInterval;
  Statistics client_statistics;  // The report's routing metrics describe the load alone.
  ClusterClient client(client_config, routing_, topology_, *this, client_statistics);
  uint64_t operation_count = 0;
  bool has_more = true;
  while (has_more || client.count_active_operations() > 0) {
    while (has_more && client.count_active_operations() < kBulkConcurrency) {
      const std::optional<Operation> operation = prepare_operation();
      has_more = operation && statistics_[failure_metric_] == 0;
      if (has_more) {
        client.submit_operation(*operation);
        ++operation_count;
      }
    }
    client.run_iteration();
  }
  for (const std::string& error : client_statistics.error_examples) {
    statistics_.record_error(error);
  }
  return operation_count;
}

void Worker::run_load(const RunSchedule& schedule, SharedTimeline& timeline) {
  schedule_ = &schedule;
  timeline_ = &timeline;
  interval_end_ = schedule.measurement_start + config_.load.report_interval;
  workload_.set_start_time(schedule.warmup_start);
  ClusterClient client(config_.client, routing_, topology_, *this, statistics_);
  if (config_.load.operations_per_second > 0) {
    run_open_loop(client);
  } else {
    run_closed_loop(client);
  }
  while (client.count_active_operations() > 0) {
    client.run_iteration();
  }
  publish_interval();
  schedule_ = nullptr;
  timeline_ = nullptr;
}

void Worker::run_open_loop(ClusterClient& client) {
  const double rate = config_.load.operations_per_second /
                      (config_.workload.process_count * config_.workload.thread_count);
  ArrivalSchedule arrivals(rate, config_.load.burst_factor, workload_.draw_seed());
  const auto get_next_arrival = [&] {
    return schedule_->warmup_start + arrivals.get_next_arrival();
  };
  MonotonicTime due_time = schedule_->warmup_start;
  CoreBinder core_binder;
  while (due_time < schedule_->end.load()) {
    core_binder.update_binding(client.get_time());
    if (!client.run_iteration()) {
      continue;
    }
    advance_interval(client.get_time());
    due_time = std::min(client.get_time(), schedule_->end.load());
    // At the concurrency limit arrivals are sent late, but keep their scheduled times.
    while (get_next_arrival() < due_time &&
           client.count_active_operations() < config_.load.concurrency) {
      const double load_factor =
          compute_load_factor(config_.load, get_next_arrival() - schedule_->measurement_start);
      client.submit_operation(workload_.prepare_load_operation(get_next_arrival(), load_factor));
      arrivals.advance_arrival(load_factor * workload_.get_rate_factor());
    }
  }
  const Duration backlog = std::max(due_time - get_next_arrival(), Duration::zero());
  statistics_[Metric::kUnsentOperations] = std::llround(to_seconds(backlog) * rate);
}

void Worker::run_closed_loop(ClusterClient& client) {
  while (client.get_time() < schedule_->end.load()) {
    advance_interval(client.get_time());
    while (client.count_active_operations() < config_.load.concurrency) {
      client.submit_operation(workload_.prepare_load_operation(client.get_time()));
    }
    client.run_iteration();
  }
}

size_t Worker::encode_request(Operation& operation, ByteBuffer& output) {
  return workload_.encode_request(operation, output);
}

ReplyAction Worker::handle_response(Operation& operation, const Response& response) {
  return workload_.handle_response(operation, response);
}

void Worker::finish_operation(const Operation& operation, Outcome outcome, MonotonicTime now) {
  workload_.finish_operation(operation, outcome);
  const bool is_load = schedule_ != nullptr;
  if (is_load && outcome == Outcome::kShed) {
    return;
  }
  if (outcome != Outcome::kCompleted) {
    const bool is_unknown = is_load && outcome == Outcome::kUnknown;
    ++statistics_[is_unknown ? Metric::kUnknownOperations : failure_metric_];
  }
  if (is_load && now >= schedule_->measurement_start) {
    record_measurement(operation, outcome, now);
  }
}

void Worker::record_measurement(const Operation& operation, Outcome outcome, MonotonicTime now) {
  advance_interval(now);
  // The latency of an operation that timed out counts too, or a long stall would be invisible.
  const Duration latency = now - operation.scheduled_at;
  interval_.operation_latency.record_latency(latency);
  if (operation.kind == OperationKind::kCheckout) {
    if (latency > interval_.checkout_latency.get_maximum()) {
      interval_.longest_checkout = describe_attempts(operation);
    }
    interval_.checkout_latency.record_latency(latency);
  }
  if (outcome == Outcome::kCompleted && now < schedule_->end.load()) {
    ++interval_.operation_count;
    statistics_[Metric::kReads] += operation.is_write() ? 0 : 1;
    statistics_[Metric::kReplicaReads] += operation.is_linearizable() ? 0 : 1;
  }
}

std::string Worker::describe_attempts(const Operation& operation) const {
  const NodeIndex primary = routing_.get_members(routing_.get_slot_shard(operation.slot)).front();
  return format_text("process={} slot={} primary={} retry_count={} last_attempt_after_ms={}",
                     config_.workload.process_index, operation.slot.value,
                     format_endpoint(routing_.get_endpoint(primary)), operation.retry_count,
                     (operation.sent_at - operation.scheduled_at) / 1ms);
}

void Worker::advance_interval(MonotonicTime now) {
  while (now >= interval_end_ && interval_end_ < schedule_->end.load()) {
    publish_interval();
    ++interval_index_;
    interval_end_ += config_.load.report_interval;
  }
}

void Worker::publish_interval() {
  const auto take_increase = [](uint64_t total, uint64_t& published_total) {
    return total - std::exchange(published_total, total);
  };
  interval_.redirect_count =
      take_increase(statistics_[Metric::kRedirects], published_redirect_count_);
  interval_.shed_count = take_increase(statistics_[Metric::kShedRequests], published_shed_count_);
  interval_.violation_count =
      take_increase(statistics_.count_violations(), published_violation_count_);
  timeline_->add_interval(interval_index_, std::exchange(interval_, {}));
}

}  // namespace slotkv::bench
