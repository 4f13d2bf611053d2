#pragma once

#include <deque>

#include "cli/import/import_context.h"
#include "cli/import/target_cluster.h"

namespace slotkv::cli {

struct JobPlan {
  ShardId shard_id;
  SlotSet slots;
  size_t unit_count = 0;  // Of ImportContext::list_job_units. A job of one cannot be split.
  uint64_t estimated_bytes = 0;
  uint64_t budget_bytes = 0;  // The shard's import budget.
};

// What can follow a failed job.
enum class JobRecovery : uint8_t { kNone, kRepeat, kSplit, kChoosePolicy };

// Runs one IMPORT job from the spool. It keeps the commands that are not acknowledged, and sends
// them again after IMPORTFULL, a lost connection or a failover. The server ignores repeats.
class JobSender {
 public:
  JobSender(ImportContext& context, TargetCluster& target, const JobPlan& plan, std::string id);

  Status begin_job();
  // Stages the commands spooled since the last call, and waits for their acknowledgements. Sends
  // PING now and then if there are none.
  Status stage_commands();
  // `run_arguments` are those of RunClaims::make_commit_arguments.
  Status commit_job(const client::Command& run_arguments);

  // After a failure.
  JobRecovery get_recovery() const { return recovery_; }
  bool is_rolled_back() const { return is_rolled_back_; }
  void abort_job();

 private:
  struct Batch {
    ByteBuffer requests;
    size_t command_count = 0;
    size_t acknowledged_count = 0;
    uint64_t argument_bytes = 0;
  };

  Status check_slot_ownership();
  void append_request(const SpooledCommand& command, Batch& batch);
  Status send_batch(Batch batch);
  Status wait_for_oldest_batch();
  // Both return the first error reply to a batch, or else a null reply.
  Result<client::Reply> read_batch_replies(Batch& batch);
  Result<client::Reply> resend_window();
  Error describe_refused_command(const Error& cause) const;

  bool is_connected() const { return connection_ && connection_->is_open(); }
  Status connect_if_closed();
  Result<client::Reply> run_control_command(const client::Command& command);
  // Waits before the next attempt after the failure `reply`, or fails if there should be none.
  Status prepare_retry(const Result<client::Reply>& reply);
  void choose_recovery();
  bool should_split();

  ImportContext& context_;
  TargetCluster& target_;
  const JobPlan& plan_;
  std::string id_;
  ByteBuffer request_prefix_;  // The arguments of IMPORT APPLY before the sequence number.
  SpoolReader reader_;

  std::optional<client::Connection> connection_;
  std::deque<Batch> window_;  // Sent, and not wholly acknowledged.
  bool has_begun_ = false;
  bool is_rolled_back_ = false;
  uint64_t command_count_ = 0;
  uint64_t staged_bytes_ = 0;
  MonotonicTime last_send_time_;
  MonotonicTime next_report_time_;
  std::optional<MonotonicTime> failure_time_;  // Of the first failure since the last progress.
  JobRecovery recovery_ = JobRecovery::kNone;
};

}  // namespace slotkv::cli
