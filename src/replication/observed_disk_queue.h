#pragma once

#include "health/disk_health_monitor.h"
#include "wal/disk_request.h"

namespace slotkv {

// Forwards a node's disk requests, and reports them and their completions to `monitor`.
class ObservedDiskQueue final : public DiskQueue {
 public:
  ObservedDiskQueue(DiskQueue& disk, DiskHealthMonitor& monitor) : disk_(disk), monitor_(monitor) {}

  void submit_request(DiskRequest request) override;
  bool can_extend_write() const override { return disk_.can_extend_write(); }
  void extend_write(const WriteLog& extension) override;
  bool poll_checkpoint_turn(bool is_due) override { return disk_.poll_checkpoint_turn(is_due); }
  std::optional<uint64_t> read_free_bytes() override { return disk_.read_free_bytes(); }
  DiskDemand exchange_demand(const DiskDemand& demand) override {
    return disk_.exchange_demand(demand);
  }
  void set_export_advice(const ExportAdvice& advice) override { disk_.set_export_advice(advice); }
  bool is_checkpoint_required() const override { return disk_.is_checkpoint_required(); }
  uint64_t count_other_log_bytes() const override { return disk_.count_other_log_bytes(); }
  void record_completion(const DiskCompletion& completion);
  void collect_problems(std::vector<HealthProblem>& problems) const {
    monitor_.collect_problems(problems);
  }

 private:
  DiskQueue& disk_;
  DiskHealthMonitor& monitor_;
};

}  // namespace slotkv
