#pragma once

// The import record of each slot: the runs of a loader that have claimed or published it. A record
// shares the fate of its slot's keys. It commits with them, a handoff moves it, FLUSHALL clears it,
// and nothing evicts it. The server compares only run IDs. The values belong to the loader.

#include "transfer/job_records.h"
#include "util/format_version.h"

namespace slotkv {

inline constexpr size_t kMaxSlotRunCount = 32;
inline constexpr size_t kMaxRunValueBytes = 256;
// The run that stands for all imports from before format version 4.
inline constexpr uint64_t kLegacyRunId = 0;

// Returns the records of `slots`, which the shard must own.
SlotImports read_slot_imports(const Keyspace& keyspace, const SlotSet& slots);
// Covers `slots` itself, and fits in a RESP integer.
uint64_t compute_slot_imports_digest(const SlotImports& imports, const SlotSet& slots);
// Replaces the runs of `slots` by `runs`. Fails, without an error code or a change, beyond a limit.
Status replace_slot_runs(Keyspace& keyspace, const SlotSet& slots,
                         const std::vector<SlotRun>& runs);

// The owner of `slots` calls this in the step in which it publishes them, or starts to hand them to
// the job's shard. Fails, without an error code, unless `run_id` has claimed each of them.
Status check_slots_claimed(const Keyspace& keyspace, const SlotSet& slots, uint64_t run_id);
// Fails, without an error code, if finish_slot_runs would take the records beyond their size limit.
Status check_finished_runs_fit(const Keyspace& keyspace, const ImportJob& job);
// Precedes the publication of `job`, and replaces its run's claims by `job.finished_runs`.
void finish_slot_runs(Keyspace& keyspace, const ImportJob& job);

// Until a shard has stored records, they are derived from what earlier formats have left. This
// stores them, and must precede each new job, which would otherwise count as an earlier one.
void convert_legacy_imports(Keyspace& keyspace);

void clear_slot_imports(Keyspace& keyspace, const SlotSet& slots);

// The source's and the target's part of a handoff of `slots`.
void extract_slot_imports(Keyspace& keyspace, const SlotSet& slots, FormatVersion format_version,
                          SlotRecords& records);
void merge_slot_imports(Keyspace& keyspace, const SlotSet& slots, const SlotRecords& records);

}  // namespace slotkv
