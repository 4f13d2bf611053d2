#pragma once

// Stores which imports have published each slot of this shard. Unlike the job history, that fact
// shares the fate of the slot's keys: a handoff moves it, FLUSHALL deletes it, and it is lost with
// the shard.

#include "transfer/job_records.h"

namespace slotkv {

inline constexpr size_t kMaxOriginValueBytes = 64 * kKiB;
// Of all origins of a shard. Beyond it the oldest are merged into one origin with an empty name,
// which says that the list is incomplete for its slots.
inline constexpr size_t kMaxOriginRecordBytes = 256 * kKiB;

// Oldest first.
std::vector<SlotOrigin> read_import_origins(const Keyspace& keyspace);
// Fails if one of the job's slots has an origin with the name of the job's, and at least its
// sequence.
Status check_import_not_superseded(const Keyspace& keyspace, const ImportJob& job);
// Precedes the publication of `job`. Its origin, if any, replaces that of the same name.
void add_import_origin(Keyspace& keyspace, const ImportJob& job);

// The source's and the target's part of a handoff.
std::vector<SlotOrigin> extract_import_origins(Keyspace& keyspace, const SlotSet& slots);
void merge_import_origins(Keyspace& keyspace, const std::vector<SlotOrigin>& arriving_origins);

}  // namespace slotkv
