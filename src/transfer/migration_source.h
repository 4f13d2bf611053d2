#pragma once

#include <map>
#include <memory>

#include "storage/effects/slot_copier.h"
#include "transfer/backlog_monitor.h"
#include "transfer/chunk_window.h"
#include "transfer/retry_timer.h"

namespace slotkv {

KeyCounters sum_slot_counters(const Keyspace& keyspace, const SlotSet& slots);

// The source's side of migrations: copies slots, seals the copy, and alone decides the outcome.
// Only a primary calls the non-const functions.
class MigrationSource {
 public:
  explicit MigrationSource(TransferContext& context) : context_(context) {}

  // Fails, without an error code, if `slots` splits a slot group, another job needs one of them, or
  // there are too many jobs.
  Status check_can_migrate(const SlotSet& slots, size_t new_job_count = 1) const;
  Status check_whole_groups(const SlotSet& slots) const;
  // A target serves the slots that it receives, so only an import may pull reserved ones.
  Status check_not_reserved(const SlotSet& slots) const;
  // Starts to copy owned `slots` that have passed check_can_migrate.
  void start_job(SlotSet slots, ShardId target, MigrationId request_id = {});
  // Hands the slots off or resumes serving them. `job` must be undecided.
  void decide_job(const OutgoingMigration& job, MigrationOutcome outcome, std::string reason);
  // Ends `job` without waiting for its target. The keys of a handoff become a RetainedCopy.
  void abandon_job(const OutgoingMigration& job, const std::string& reason);

  // The data that is read or forwarded, but not acknowledged.
  uint64_t get_pending_bytes(const OutgoingMigration& job) const;
  // The slots whose writers outrun the copy to a responsive target.
  SlotSet list_throttled_slots() const;
  // See TransferConfig::paused_handoff_slots.
  bool is_handoff_paused(const OutgoingMigration& job) const;
  // Whether proxies must expect the handoff of the undecided `job`. That delays their pipelines, so
  // it is false during a long copy. See journal/proxy-latency.md.
  bool is_handoff_imminent(const OutgoingMigration& job) const;

  // Forgets all volatile state, when the node's role or term changes.
  void reset_sessions() { sessions_.clear(); }
  // These two require an empty open batch. The first sends a bounded amount of data, and seals the
  // copies that are complete.
  void send_chunks();
  // Freezes the slots that no write has changed since the seal that their target has prepared.
  // run_timers then hands them off in the same batch.
  void freeze_prepared_slots();
  void run_timers();

  void handle_message(const TransferSender& sender, const MigrationProgress& progress);
  void handle_message(const TransferSender& sender, const MigrationRefusal& refusal);
  void handle_message(const TransferSender& sender, const DecisionConfirmation& confirmation);
  void handle_message(const TransferSender& sender, const PullRequest& request);

 private:
  // For an announcement to reach the proxies, and for their earlier requests to run.
  static constexpr Duration kAnnouncementDuration = 20ms;

  // The volatile state of one attempt, or of the delivery of a decision.
  struct Session {
    MonotonicTime last_contact_time;
    MonotonicTime first_announcement_end_time;
    // Set once all keys are copied. By then, proxies have learned that the handoff is imminent.
    std::optional<MonotonicTime> earliest_freeze_time;
    TransferRetryTimer retry_timer;
    bool is_accepted = false;         // The target has reserved its budget.
    bool is_sealed = false;           // The latest chunk has a seal.
    bool is_target_prepared = false;  // It has acknowledged that seal.
    unsigned unfrozen_seal_count = 0;
    uint64_t sealed_imports_digest = 0;  // Of the slots' import records, which no copier forwards.
    bool is_target_busy = false;
    uint64_t target_turn_bytes = 0;  // See MigrationProgress::turn_bytes.
    MonotonicTime target_turn_time;
    std::unique_ptr<SlotCopier> copier;
    ChunkWindow window;
    uint64_t target_window_bytes = 0;  // See MigrationProgress::max_window_bytes.
    BacklogMonitor backlog_monitor;
    bool has_missed_backlog_deadline = false;
    // Once this many chunks are acknowledged, the target is at most one round trip behind.
    std::optional<uint64_t> catch_up_chunk_count;
    MonotonicTime catch_up_start_time;
    Duration last_catch_up_duration = Duration::max();  // Since the last freeze.
    uint64_t copied_index = 0;      // The chunks depend on the log entries through this one.
    MonotonicTime freeze_deadline;  // Ends kFrozen.
    unsigned freeze_timeout_count = 0;

    bool has_current_seal() const { return is_sealed && copier->is_caught_up(); }
    // Whether the job has passed the HandoffLimiter, and need not pass it again.
    bool is_handoff_admitted() const {
      return unfrozen_seal_count > 0 && freeze_timeout_count == 0;
    }
  };

  enum class SealKind : uint8_t { kNone, kUnfrozen, kFrozen };

  // Starts the copy from the beginning.
  void start_attempt(const OutgoingMigration& job);
  void restart_copy(const OutgoingMigration& job, const std::string& reason);
  // Restarts the copy if an earlier primary was running it.
  Session& get_session(const OutgoingMigration& job);
  Session& replace_session(const OutgoingMigration& job);
  // Fails `job` instead if the records of its slots do not fit in the decision.
  void hand_off_slots(const OutgoingMigration& job);
  // The reasons for refusing `request` that no other job's end can remove.
  Status check_pull_request(const PullRequest& request) const;
  // Fails if the shard of `target` cannot take over the slots of `job`.
  Status check_target(const TransferSender& target) const;
  // Returns whether the target is close enough for a freeze. Otherwise it may begin another round.
  bool finish_catch_up(Session& session) const;
  void begin_catch_up(Session& session) const;
  void set_state(const OutgoingMigration& job, SourceState state);
  void change_slot_states(const SlotSet& slots, SlotState from, SlotState to);

  // Returns whether both servers admit the next chunk of `session` now. Otherwise an
  // acknowledgement or a wakeup follows.
  bool poll_turn(const Session& session);
  // Decides the seal of the chunk with which the copier has caught up.
  SealKind select_seal(const OutgoingMigration& job, Session& session, bool may_seal);
  // After a seal, the caller must record the owner position, and for kFrozen freeze the slots.
  SealKind send_next_chunk(const OutgoingMigration& job, Session& session, size_t target_bytes,
                           bool may_seal);
  void send_new_chunk(const OutgoingMigration& job, Session& session, ByteBuffer effects,
                      std::optional<uint64_t> sealed_key_count);
  void send_data(const OutgoingMigration& job, const Session& session, uint64_t first_sequence);
  void freeze_slots(const OutgoingMigration& job);
  void resume_writes(const OutgoingMigration& job, Session& session);
  void handle_acknowledgement(const OutgoingMigration& job, const MigrationProgress& progress);
  void run_undecided_timers(const OutgoingMigration& job);
  void run_decided_timers(const OutgoingMigration& job);
  // The only function that deletes the keys of a handoff, and only if `is_activation_confirmed`.
  void end_job(const OutgoingMigration& job, bool is_activation_confirmed = false);

  TransferContext& context_;
  std::map<JobNumber, Session> sessions_;
  TransferStream stream_{StreamKind::kMigrationSource};
};

}  // namespace slotkv
