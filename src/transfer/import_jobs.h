#pragma once

#include <functional>
#include <map>
#include <span>

#include "storage/key_writer.h"
#include "transfer/migration_target.h"
#include "transfer/publication_preparer.h"
#include "transfer/source_connections.h"

namespace slotkv {

inline constexpr size_t kMaxImportNameBytes = 128;  // Of a job ID or a source name.
inline constexpr uint64_t kMaxSourceNameCount = 65'536;

// The arguments of IMPORT APPLY.
struct ImportCommand {
  std::string_view job_id;
  std::string_view source_name;
  uint64_t sequence = 0;
  std::span<const SlotKey> keys;
  // Runs the write against the staging area. Empty for PING.
  std::function<Status(KeyWriter& writer, UnixTime now, Random& random)> execute;
};

// The reply of IMPORT STATUS.
struct ImportSummary {
  std::string id;
  std::string_view state;
  uint64_t command_count = 0;
  KeyCounters keys;  // Staged, or published by the commit.
  uint64_t source_count = 0;
  std::string reason;
  SlotSet slots;
};

// Runs import jobs. Only a primary calls the non-const functions. An operation that fails has
// changed no replicated state, and its error starts with an error code.
class ImportJobs {
 public:
  ImportJobs(TransferContext& context, MigrationTarget& target, PublicationPreparer& preparer)
      : context_(context), target_(target), preparer_(preparer) {}

  Status begin_import(ClientId client_id, std::string_view id, SlotSet slots, MergePolicy policy);
  Status apply_command(ClientId client_id, const ImportCommand& command);
  Result<StepProgress> commit_import(std::string_view id, uint64_t command_count);
  Status abort_import(std::string_view id);

  Result<ImportSummary> describe_import(std::string_view id) const;
  // Running imports, then ended ones, each newest first.
  std::vector<ImportSummary> list_imports() const;
  // Returns zero unless the import is running.
  StagingId find_staging_id(std::string_view id) const;
  const SourceConnections& get_connections() const { return connections_; }

  void handle_client_closed(ClientId client_id) { connections_.remove_client(client_id); }
  // Forgets all volatile state, when the node's role or term changes. Leases start again.
  void reset_sessions();
  // Adds the sequence numbers and counts of the open batch's commands to that batch.
  void record_progress();
  // Advances commits and rolls back the imports whose lease has expired.
  void run_timers();
  // Rolls back the youngest of the jobs that wait for each other's share of the budget.
  void resolve_budget_deadlock();

 private:
  // What the open batch has applied, and the control records do not show yet.
  struct BatchProgress {
    std::map<std::string, uint64_t, std::less<>> sequences;
    uint64_t command_count = 0;
    uint64_t new_source_name_count = 0;
  };
  struct Session {
    MonotonicTime last_progress_time;
    std::optional<MonotonicTime> grace_deadline;  // Present while the job has no source.
    uint64_t refused_bytes = 0;  // What the budget refused, if nothing was staged since.
    BatchProgress batch;
  };

  Session& get_session(const ImportJob& job);
  Session& register_source(ClientId client_id, const ImportJob& job);
  void remove_ended_sessions();
  void record_job_progress(const ImportJob& job, Session& session);
  ImportSummary summarize_job(const ImportJob& job) const;
  Error describe_closed_import(std::string_view id) const;

  Status check_slots(const SlotSet& slots) const;
  Status check_space_for_job() const;
  // Runs `command` and keeps its changes if they and `record_bytes` fit in the budget.
  Status stage_command(const ImportJob& job, Session& session, const ImportCommand& command,
                       uint64_t record_bytes);
  void check_leases(const ImportJob& job);
  void advance_commit(const ImportJob& job);
  bool is_blocked_by_budget(const ImportJob& job);
  // `job` must not have a prepared migration.
  void roll_back_job(const ImportJob& job, const std::string& reason);
  const IncomingMigration* find_pull(const ImportJob& job) const;

  TransferContext& context_;
  MigrationTarget& target_;
  PublicationPreparer& preparer_;
  SourceConnections connections_;
  std::map<JobNumber, Session> sessions_;
};

}  // namespace slotkv
