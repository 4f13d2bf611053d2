#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "bench/workload/onsale_workload.h"
#include "unit/bench/reference_store.h"

namespace slotkv::bench {

// Runs the workloads of two generator processes against a ReferenceStore, over a network that does
// everything a real cluster may: it delays and refuses requests, loses replies, runs the requests
// of a closed connection much later, lets the replica lag, and moves slots between shards.
class SimulatedOnsale {
 public:
  // With a `hot_key_count`, the checkouts are those of --cross-shard.
  SimulatedOnsale(const InjectedBug& bug, uint64_t random_seed,
                  std::optional<uint32_t> hot_key_count = {});

  ReferenceStore& get_store() { return store_; }
  const Statistics& get_statistics() const { return statistics_; }

  void run_load(size_t operation_count);
  void run_audit(std::span<const ImportedKeys> import_jobs = {});

  static constexpr uint32_t kImportValueBytes = 32;

 private:
  struct Process {
    WorkloadConfig config;
    std::optional<OnsaleWorkload> workload;
  };

  struct Message {
    Operation operation;
    std::string bytes;
  };

  struct Link {
    OnsaleWorkload* workload = nullptr;
    Route route = Route::kPrimary;
    ConnectionHistory history;
    std::deque<Message> requests;
    std::deque<Message> replies;
  };

  Link& select_link(const OnsaleWorkload& workload, Route route);
  void send_operation(OnsaleWorkload& workload, Operation operation);
  void retry_operation(OnsaleWorkload& workload, const Operation& operation);
  void execute_next_request(Link& link);
  void deliver_next_reply(Link& link);
  void break_link(Link& link);
  void run_network_step();
  void drain_links();

  Random random_;
  ReferenceStore store_;
  RoutingTable routing_;
  Statistics statistics_;
  std::deque<Process> processes_;
  std::vector<Link> links_;
  std::deque<std::string> delayed_requests_;
  MonotonicTime now_;
  uint32_t connection_count_ = 0;
  bool is_reliable_ = true;
};

}  // namespace slotkv::bench
