#pragma once

#include <map>

#include "transfer/chunk_stager.h"
#include "transfer/deferred_chunks.h"
#include "transfer/publication_preparer.h"
#include "transfer/retry_timer.h"

namespace slotkv {

// The target's side of migrations: reserves the budget, stages chunks, prepares, and carries out
// the source's decision. Its progress is replicated, so a new primary continues the same attempt.
// Only a primary uses it.
class MigrationTarget {
 public:
  MigrationTarget(TransferContext& context, PublicationPreparer& preparer)
      : context_(context), preparer_(preparer) {}

  // Asks `source` for `slots`, which no incoming migration may include. The import `import_number`
  // ends together with the migration.
  void request_slots(SlotSet slots, ShardId source, JobNumber import_number);
  // Rolls back without the source's decision, and erases `job`, which must not be prepared.
  void abort_job(const IncomingMigration& job, const std::string& reason,
                 MigrationOutcome outcome = MigrationOutcome::kFailed);
  // Aborts `job`. Its import, if any, rolls back with `reason_code`.
  void fail_job(const IncomingMigration& job, const std::string& reason,
                ImportReasonCode reason_code);
  // Aborts `job`. If it is prepared, only asks the source once, which may still hand off.
  void cancel_job(const IncomingMigration& job, const std::string& reason);

  // Ends `job` in any state, without its source. A prepared copy becomes a RetainedCopy.
  void abandon_job(const IncomingMigration& job, const std::string& reason);

  // Forgets all volatile state, when the node's role or term changes.
  void reset_sessions() {
    sessions_.clear();
    stager_.reset_batches();
  }
  void run_timers();
  uint64_t count_deferred_bytes() const;
  // Drops deferred chunks until they and the queued messages fit into the budget's message limit.
  // A single chunk stays, since one element can exceed that limit.
  void trim_deferred_chunks();
  // Starts queued migrations, oldest first, while the budget has space for them. One that a
  // committing import awaits has that import's age. Returns kPending if one of them waits for a
  // preparation instead.
  StepProgress admit_queued_jobs();

  void handle_message(const TransferSender& sender, const MigrationOffer& offer);
  void handle_message(const TransferSender& sender, const MigrationData& data);
  void handle_message(const TransferSender& sender, const DecisionNotice& notice);
  void handle_message(const TransferSender& sender, const PullRefusal& refusal);
  // The source's other messages wait behind a large chunk, so a part of that renews the leases.
  void handle_partial_message(const Endpoint& sender);

 private:
  enum class ChunkOutcome : uint8_t {
    kStaged,
    kAwaitsCommit,  // A part of the chunk may be staged.
    kAwaitsMemory,  // Nothing was staged. The source sends the chunk again.
  };
  struct Session {
    MonotonicTime last_contact_time;
    TransferRetryTimer retry_timer;
    bool is_acknowledgement_delayed = false;
    std::optional<UnixTime> handoff_time;  // Present once the source has handed the slots off.
    SlotRecords slot_records;              // Of that handoff.
    ImportReasonCode import_reason_code = ImportReasonCode::kOther;  // For a pull that fails.
    DeferredChunks deferred_chunks;
    TransferStream stream{StreamKind::kMigrationTarget};
  };

  Session& get_session(const IncomingMigration& job);
  // Also reserves the turn of the next chunk. The source waits for it, so that no message waits
  // here.
  MigrationProgress make_progress(const IncomingMigration& job, bool has_missing_chunks = false);
  void renew_lease(const IncomingMigration& job);
  // For a chunk after a seal, which shows that the source will never hand off that seal's copy.
  void revoke_seal(const IncomingMigration& job);
  template <typename Modifier>
  void update_job(const IncomingMigration& job, Modifier modifier);
  const IncomingMigration& create_job(IncomingMigration job);

  // Returns the job for an offer with an unknown ID, or null if it is refused or has to wait.
  const IncomingMigration* accept_offer(ShardId source, const MigrationOffer& offer);
  Status check_offer(const MigrationOffer& offer) const;
  Status check_capacity(const IncomingMigration& job) const;
  Result<ChunkOutcome> stage_chunk(const IncomingMigration& job, const MigrationChunk& chunk);
  Status stage_deferred_chunks(const IncomingMigration& job);
  void run_job_timers(const IncomingMigration& job);
  void resolve_job_without_source(const IncomingMigration& job);
  void activate_slots(const IncomingMigration& job);
  // Erases a request without ending its import, which then requests its slots again.
  void withdraw_request(const IncomingMigration& job);
  void end_job(const IncomingMigration& job, const MigrationDecision& decision);

  TransferContext& context_;
  PublicationPreparer& preparer_;
  ChunkStager stager_{context_};
  std::map<JobNumber, Session> sessions_;
};

}  // namespace slotkv
