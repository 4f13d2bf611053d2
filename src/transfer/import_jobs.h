#pragma once

#include <functional>
#include <span>

#include "storage/key_writer.h"
#include "transfer/import_sessions.h"

namespace slotkv {

class ImportSupervisor;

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
  // Empty until the commit. Absent if the shard committed in format version 1, which has no count.
  std::optional<MergeConflicts> conflicts = MergeConflicts{};
  ImportReasonCode reason_code = ImportReasonCode::kOther;
};

// The operations of the IMPORT command. Only a primary calls the non-const ones. An operation that
// fails has changed no replicated state, and its error starts with an error code.
class ImportJobs {
 public:
  ImportJobs(TransferContext& context, ImportSessions& sessions, ImportSupervisor& supervisor)
      : context_(context), sessions_(sessions), supervisor_(supervisor) {}

  Status begin_import(ClientId client_id, std::string_view id, SlotSet slots, MergePolicy policy,
                      bool refuses_conflicts = false);
  Status apply_command(ClientId client_id, const ImportCommand& command);
  // `finished_runs` is empty, or has one run ID and divides the slots of the job.
  Result<StepProgress> commit_import(std::string_view id, uint64_t command_count,
                                     const std::vector<SlotRun>& finished_runs = {});
  Status abort_import(std::string_view id);
  // Replaces the runs in the records of `slots`, if those records have `expected_digest`.
  Status replace_runs(const SlotSet& slots, uint64_t expected_digest,
                      const std::vector<SlotRun>& runs);
  // Replaces the records of `slots`, and the IDs of all committed imports of the shard, by the part
  // of `records` that concerns `slots`.
  Status replace_records(const SlotSet& slots, const SlotRecords& records);
  // Makes the IDs of the committed imports that have left the history usable again.
  void forget_old_imports();

  Result<ImportSummary> describe_import(std::string_view id) const;
  // Running imports, then ended ones, each newest first.
  std::vector<ImportSummary> list_imports() const;
  // The shard must own `slots`.
  SlotImports read_records(const SlotSet& slots) const;
  // Returns zero unless the import is running.
  StagingId find_staging_id(std::string_view id) const;

 private:
  ImportSummary summarize_job(const ImportJob& job) const;
  Error describe_closed_import(std::string_view id) const;

  Status check_slots(const SlotSet& slots) const;
  Status check_space_for_job(uint64_t record_bytes) const;
  // Runs `command` and keeps its changes if they and `record_bytes` fit in the budget.
  Status stage_command(const ImportJob& job, ImportSession& session, const ImportCommand& command,
                       uint64_t record_bytes);

  TransferContext& context_;
  ImportSessions& sessions_;
  ImportSupervisor& supervisor_;
};

}  // namespace slotkv
