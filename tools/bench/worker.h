#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "bench/config.h"
#include "bench/driver/cluster_client.h"
#include "bench/report/timeline.h"
#include "bench/run_schedule.h"
#include "bench/workload/onsale_workload.h"

namespace slotkv::bench {

// Runs the phases of one generator thread and measures them. Workers share nothing on the path of
// an operation.
class Worker final : private OperationHandler {
 public:
  Worker(const OnsaleConfig& config, uint32_t thread_index, TopologyWatcher& topology);

  void run_preload();
  void run_load(const RunSchedule& schedule, SharedTimeline& timeline);
  void run_audit(std::span<const ImportedKeys> import_jobs);

  const Statistics& get_statistics() const { return statistics_; }

 private:
  size_t encode_request(Operation& operation, ByteBuffer& output) override;
  ReplyAction handle_response(Operation& operation, const Response& response) override;
  void finish_operation(const Operation& operation, Outcome outcome, MonotonicTime now) override;

  // Runs operations on deeply pipelined connections until `prepare_operation` returns nothing or
  // one fails. Returns their number.
  uint64_t run_bulk_phase(const std::function<std::optional<Operation>()>& prepare_operation);
  void run_open_loop(ClusterClient& client);
  void run_closed_loop(ClusterClient& client);
  void record_measurement(const Operation& operation, Outcome outcome, MonotonicTime now);
  std::string describe_attempts(const Operation& operation) const;
  void advance_interval(MonotonicTime now);
  void publish_interval();

  const OnsaleConfig& config_;
  TopologyWatcher& topology_;
  RoutingTable routing_;
  Statistics statistics_;
  OnsaleWorkload workload_;
  Metric failure_metric_ = Metric::kFailedOperations;

  // Set during run_load only.
  const RunSchedule* schedule_ = nullptr;
  SharedTimeline* timeline_ = nullptr;
  Interval interval_;
  size_t interval_index_ = 0;
  MonotonicTime interval_end_;
  uint64_t published_redirect_count_ = 0;
  uint64_t published_shed_count_ = 0;
  uint64_t published_violation_count_ = 0;
};

}  // namespace slotkv::bench
