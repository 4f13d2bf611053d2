#pragma once

// Remembers every committed import beyond the job history, as a *fingerprint*: a 64-bit hash of its
// ID. A handoff of any of the job's slots copies it, so a retry finds it on each of their owners,
// however the slots are divided by then. A collision can only refuse a new ID.
//
// The slot sets, unlike the hashes, can be large. Beyond a fixed amount of them, a fingerprint is
// *unscoped*: it is stored once, for all slots, and refuses its ID with another error.

#include <span>

#include "transfer/job_records.h"

namespace slotkv {

// Both skip a fingerprint that is present, and a job of which the shard owns no slot.
void add_import_fingerprint(Keyspace& keyspace, const EndedImport& job);
void restore_import_fingerprints(Keyspace& keyspace, std::span<const EndedImport* const> jobs);
// Fails, without an error code, if one of `slots` has the fingerprint of `id`.
Status check_import_not_committed(const Keyspace& keyspace, std::string_view id,
                                  const SlotSet& slots);
// May include slots that the shard no longer owns.
SlotSet find_slots_with_fingerprints(const Keyspace& keyspace);
size_t count_import_fingerprints(const Keyspace& keyspace);
void delete_import_fingerprints(Keyspace& keyspace);
// Handoffs and earlier releases can leave slot sets beyond their limit. Replaces about `max_bytes`
// of them by unscoped fingerprints. Returns false, without a change, once they are within the
// limit.
bool compact_import_fingerprints(Keyspace& keyspace, size_t max_bytes);
// Fails, without an error code, if the fingerprints may not fit in the record of a handoff.
Status check_fingerprints_fit_handoff(const Keyspace& keyspace);

// Returns the pages of the jobs that have imported any of `slots`.
std::vector<ImportFingerprintPage> read_import_fingerprints(const Keyspace& keyspace,
                                                            const SlotSet& slots);
// The source's and the target's part of a handoff. The source keeps the fingerprints of jobs of
// which it still owns a slot, so the states of `slots` must already be kAbsent.
std::vector<ImportFingerprintPage> extract_import_fingerprints(Keyspace& keyspace,
                                                               const SlotSet& slots);
void merge_import_fingerprints(Keyspace& keyspace, std::span<const ImportFingerprintPage> pages);

}  // namespace slotkv
