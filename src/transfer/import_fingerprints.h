#pragma once

// Remembers every committed import beyond the job history, as a *fingerprint*: a 64-bit hash of its
// ID. A handoff of any of the job's slots copies it, so a retry finds it on each of their owners,
// however the slots are divided by then. A collision can only refuse a new ID.

#include <span>

#include "transfer/job_records.h"

namespace slotkv {

// Does nothing if the fingerprint is present.
void add_import_fingerprint(Keyspace& keyspace, std::string_view id, const SlotSet& slots);
// Fails, without an error code, if one of `slots` has the fingerprint of `id`.
Status check_import_not_committed(const Keyspace& keyspace, std::string_view id,
                                  const SlotSet& slots);
size_t count_import_fingerprints(const Keyspace& keyspace);
void delete_import_fingerprints(Keyspace& keyspace);

// The source's and the target's part of a handoff. The source keeps the fingerprints of jobs of
// which it still owns a slot, so the states of `slots` must already be kAbsent.
std::vector<ImportFingerprintPage> extract_import_fingerprints(Keyspace& keyspace,
                                                               const SlotSet& slots);
void merge_import_fingerprints(Keyspace& keyspace, std::span<const ImportFingerprintPage> pages);

}  // namespace slotkv
