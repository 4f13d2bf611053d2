#pragma once

// Stores which imports have published each slot of this shard. Unlike the job history, that fact
// shares the fate of the slot's keys: a handoff moves it, FLUSHALL deletes it, and it is lost with
// the shard.

#include "transfer/job_records.h"

namespace slotkv {

inline constexpr size_t kMaxOriginNameBytes = 4 * kKiB;
inline constexpr size_t kMaxOriginValueBytes = 64 * kKiB;
// Limits a shard's certain origins, and separately its uncertain ones. Beyond it, the oldest
// certain origins become uncertain, and the oldest uncertain ones merge into one with all of their
// aliases.
inline constexpr size_t kMaxOriginClassBytes = 256 * kKiB;
// A longer merged name is replaced by the empty one, which stands for any alias.
inline constexpr size_t kMaxMergedOriginNameBytes = 192 * kKiB;

// Oldest first.
std::vector<SlotOrigin> read_import_origins(const Keyspace& keyspace);
// Fails if one of `slots` has an origin with an alias of `origin`, and at least its sequence.
Status check_import_not_superseded(const Keyspace& keyspace,
                                   const std::optional<ImportOrigin>& origin, const SlotSet& slots);
// Precedes the publication of `job`. Its origin, if any, replaces that of the same name, and makes
// those uncertain whose keys the job may overwrite.
void add_import_origin(Keyspace& keyspace, const ImportJob& job);
void delete_unnamed_import_origin(Keyspace& keyspace);

// The source's and the target's part of a handoff.
std::vector<SlotOrigin> extract_import_origins(Keyspace& keyspace, const SlotSet& slots);
void merge_import_origins(Keyspace& keyspace, const std::vector<SlotOrigin>& arriving_origins);

}  // namespace slotkv
