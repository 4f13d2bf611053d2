#pragma once

#include "simulation/actor.h"
#include "simulation/history.h"

namespace slotkv::simulation {

// Runs one import after another into the slots of the workload, on any shard. It reconnects and
// repeats commands, and it commits, aborts or abandons each job. Some jobs claim their slots
// first, as `slotkv import` does.
class ImportSource final : public Actor {
 public:
  ImportSource(Cluster& cluster, Duration end_time, History& history)
      : Actor(cluster, end_time), history_(history) {}

 private:
  void run_step() override;
  void create_job();
  void send_claim();
  void send_applies();
  void send_commit();
  // Calls `handler` with the replies, then schedules the next step. `shard` defaults to `target_`.
  void send_request(const std::vector<Command>& commands, Socket::ReplyHandler handler,
                    const Shard* shard = nullptr);
  // Reconnects after an error that another node might not give, and otherwise ends the job.
  void handle_error(const Reply& error);

  History& history_;
  Import* job_ = nullptr;
  const Shard* target_ = nullptr;
  const Shard* connected_shard_ = nullptr;
  SlotSet slots_;
  std::optional<int64_t> records_digest_;
  Command begin_command_;
  bool has_begun_ = false;
  size_t applied_count_ = 0;
  std::shared_ptr<Socket> socket_;
};

}  // namespace slotkv::simulation
