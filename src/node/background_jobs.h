#pragma once

#include "clients/wait_queue.h"
#include "node/work_scheduler.h"

namespace slotkv {

// The keyspace's work that produces no log entry. Each job has the same share of an iteration as a
// connection.
class BackgroundJobs {
 public:
  BackgroundJobs(const NodeServices& node, Keyspace& keyspace, WorkScheduler& scheduler,
                 WaitQueue& wait_queue)
      : node_(node), keyspace_(keyspace), scheduler_(scheduler), wait_queue_(wait_queue) {}

  // `is_reclaiming` says that this node deletes expired keys, so that they need no marks.
  void run_jobs(bool is_reclaiming);

 private:
  bool run_memory_step();

  const NodeServices& node_;
  Keyspace& keyspace_;
  WorkScheduler& scheduler_;
  WaitQueue& wait_queue_;
  TimeAccount marking_account_;
  TimeAccount forecast_account_;
  TimeAccount memory_account_;
  bool is_growth_delayed_ = false;
};

}  // namespace slotkv
