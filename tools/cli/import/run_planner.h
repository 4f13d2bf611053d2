#pragma once

// Decides what a run of `slotkv import` does with the import records of its slots. The functions
// perform no I/O, and infer no intent: a run that meets an earlier one needs --resume or --restart.
//
// A run claims its slots before it reads its source, and a slot's owner publishes only under that
// claim. So no run publishes data that it has read before another run took the slot over.

#include <functional>
#include <set>

#include "cli/import/import_options.h"
#include "cli/import/replication_offsets.h"
#include "transfer/job_records.h"

namespace slotkv::cli {

// The value of a run in an import record. Part of the disk format.
struct RunDescription {
  static constexpr size_t kVersion4FieldCount = 10;

  uint64_t sequence = 0;  // Exceeds that of each run that the records showed at its start.
  UnixTime start_time;
  std::string source_label;
  uint64_t source_digest = 0;   // Of the source's address or paths, and of the selected keys.
  uint64_t options_digest = 0;  // Of the options that decide which keys arrive, and on which shard.
  bool follows_source = false;
  bool keeps_target_keys = false;  // Such runs can claim a slot together, for different sources.

  // In a claim, that of the latest run whose finished slots this one skips, or zero.
  uint64_t content_digest = 0;
  // The rest is set once the run has published the slots.
  std::string replication_id;  // With --follow, the position up to which the source was drained.
  int64_t drained_offset = 0;
  std::optional<int64_t> write_call_count;  // See DrainedOffset.
};

struct RunRequest {
  uint64_t run_id = 0;
  bool resumes_run = false;
  bool restarts_run = false;
  bool accepts_imported_keys = false;
  RunDescription description;
  // Of the runs whose finished slots this one skips. It fails unless their content or replication
  // offsets then prove them to be its own source, under another address or path.
  std::set<uint64_t> resumed_source_digests;
};

// What the owners of `slots` report.
struct TargetRecords {
  SlotSet slots;
  SlotSet populated_slots;
  SlotImports imports;
};

struct RunPlan {
  SlotSet pending_slots;                // The run imports these.
  std::vector<SlotRun> skipped_runs;    // They have finished the other slots. Disjoint.
  std::vector<SlotRun> stored_runs;     // The records with the run's claims.
  std::vector<SlotRun> displaced_runs;  // What the claims remove from the records.
};

// What belongs to the interrupted runs that --resume continues, inside or outside its --slots.
struct InterruptedSlots {
  SlotSet finished_slots;
  SlotSet digested_slots;  // Those that the content digest of `finished_slots` covers in a server.
};

// `source_location` is the source's address or its paths, without credentials.
RunRequest make_run_request(const ImportOptions& options, std::string_view source_location,
                            ShardId destination_id, uint64_t run_id, UnixTime now);
uint64_t compute_next_sequence(const TargetRecords& records);
// Adds the sources of `plan.skipped_runs` to `request.resumed_source_digests`.
void add_resumed_sources(RunRequest& request, const RunPlan& plan);

// Returns the value of RunDescription::content_digest for the claims of `plan`.
uint64_t get_resumed_digest(const RunPlan& plan);

// Returns the claims in `records` that a run with `request` would displace.
std::vector<SlotRun> list_interrupted_claims(const RunRequest& request,
                                             const TargetRecords& records);
// `records` covers all slots.
InterruptedSlots find_interrupted_slots(const std::vector<SlotRun>& claims,
                                        const TargetRecords& records);

// `records` may cover any part of the run's slots. Those that it has already claimed stay pending.
Result<RunPlan> plan_run(RunRequest request, const TargetRecords& records);
// Returns the records without the claims of `run_id`, and with the runs that those have displaced.
std::vector<SlotRun> plan_release(uint64_t run_id, const TargetRecords& records,
                                  const std::vector<SlotRun>& displaced_runs);
// Fails unless `run_id` still has its claim on all of `slots`.
Status check_claims(uint64_t run_id, const TargetRecords& records, const SlotSet& slots);

// For a run without --follow that has read a source with `content_digest`. Returns the skipped
// slots that were imported from other content, and fails if they also came from another address or
// path.
Result<SlotSet> find_changed_slots(const RunRequest& request, const RunPlan& plan,
                                   uint64_t content_digest);
// A server's content digest covers only the slots that its run has selected. Returns the skipped
// slots of the runs whose digest `compute_digest` reproduces for a narrower selection: the run's
// own slots, alone or with those of the runs before it.
SlotSet find_current_slots(const RunPlan& plan,
                           const std::function<uint64_t(const SlotSet&)>& compute_digest);
std::vector<FinishedSlots> list_finished_slots(const RunPlan& plan);

}  // namespace slotkv::cli
