#pragma once

// Stores which imports have published each slot of this shard. Unlike the job history, that fact
// shares the fate of the slot's keys: a handoff moves it, FLUSHALL deletes it, and it is lost with
// the shard.

#include "transfer/job_table.h"

namespace slotkv {

inline constexpr size_t kMaxOriginNameBytes = 8 * kKiB;
inline constexpr size_t kMaxOriginValueBytes = 64 * kKiB;
// Limits a shard's certain origins, and separately its uncertain ones. Beyond it, the oldest
// certain origins become uncertain, and the oldest uncertain ones merge into one with all of their
// aliases.
inline constexpr size_t kMaxOriginClassBytes = 256 * kKiB;
// A longer merged name is replaced by the empty one, which stands for any alias.
inline constexpr size_t kMaxMergedOriginNameBytes = 192 * kKiB;

// The ID of a job of `slotkv import` starts with the prefix and an alias of that many bytes. It
// contains the annotation if its commit has an origin.
inline constexpr std::string_view kCliJobIdPrefix = "import-";
inline constexpr size_t kCliAliasBytes = 16;
inline constexpr std::string_view kCliOriginAnnotation = "+origin";

// Oldest first.
std::vector<SlotOrigin> read_import_origins(const Keyspace& keyspace);
// Changes whenever `slotkv import`, or another commit with an origin, publishes one of `slots`. It
// covers `slots` itself, and fits in a RESP integer.
uint64_t compute_origins_digest(const Keyspace& keyspace, const JobTable& jobs,
                                const SlotSet& slots);
// The owner of `slots` calls this in the step in which it publishes them, or starts to hand them to
// the job's shard. Fails if their origins differ from those on which the job's loader has relied:
// - They do not have `expected_digest`.
// - One has an alias of `origin`, and at least its sequence.
// - They have any, and the job is one of `slotkv import` that neither reads nor stores origins.
Status check_import_not_superseded(const Keyspace& keyspace, const JobTable& jobs,
                                   std::string_view job_id, const SlotSet& slots,
                                   const std::optional<ImportOrigin>& origin,
                                   std::optional<uint64_t> expected_digest);
// Precedes the publication of `job`. Its origin, if any, becomes the only certain one with any of
// its aliases for the job's slots. Origins whose keys the job may overwrite also become uncertain.
void add_import_origin(Keyspace& keyspace, const ImportJob& job);
void delete_unnamed_import_origin(Keyspace& keyspace);

// The source's and the target's part of a handoff.
std::vector<SlotOrigin> extract_import_origins(Keyspace& keyspace, const SlotSet& slots);
// The job history stays with its shard. If that is the only record of a commit of `slotkv import`,
// as before format version 3, this adds an uncertain origin for its share of `slots` to `entries`.
void derive_import_origins(const JobTable& jobs, const SlotSet& slots,
                           std::vector<SlotOrigin>& entries);
void merge_import_origins(Keyspace& keyspace, const std::vector<SlotOrigin>& arriving_origins);

}  // namespace slotkv
