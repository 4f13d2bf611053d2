#pragma once

// Remembers every committed import beyond the job history, as a *fingerprint*: a 64-bit hash of its
// ID. The fingerprint belongs to the job's first slot and moves with that slot, so a retry finds it
// on whichever shard owns the slot by then. A collision can only refuse a new ID.

#include "transfer/job_records.h"

namespace slotkv {

// Does nothing if the fingerprint is present.
void add_import_fingerprint(Keyspace& keyspace, std::string_view id, const SlotSet& slots);
// Fails, without an error code, if one of `slots` has the fingerprint of `id`.
Status check_import_not_committed(const Keyspace& keyspace, std::string_view id,
                                  const SlotSet& slots);
size_t count_import_fingerprints(const Keyspace& keyspace);
void delete_import_fingerprints(Keyspace& keyspace);

// The source's and the target's part of a handoff.
std::vector<ImportFingerprintPage> extract_import_fingerprints(Keyspace& keyspace,
                                                               const SlotSet& slots);
void append_import_fingerprints(Keyspace& keyspace, const ImportFingerprintPage& page);

}  // namespace slotkv
