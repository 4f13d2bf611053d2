#pragma once

// Reads what the target remembers of earlier imports.

#include "cli/cluster/cluster_client.h"
#include "cli/import/run_identity.h"

namespace slotkv::cli {

// An element of IMPORT ORIGINS. An empty name stands for any import.
struct StoredOrigin {
  std::string name;
  int64_t sequence = 0;
  std::string value;
  std::set<std::string> encoded_witnesses;  // Of each band.
  bool is_uncertain = false;
  SlotSet slots;
  SlotSet populated_slots;

  // Whether a handoff has derived it from a commit without an origin.
  bool is_derived() const { return sequence == 0 && is_uncertain; }
  // An uncertain origin has lost its value and its populated slots.
  bool may_have_annotation(std::string_view annotation) const {
    return is_uncertain || value.find(annotation) != std::string::npos;
  }
  bool may_be_exclusive() const {
    return name.empty() || name.find(kExclusiveAliasPrefix) != std::string::npos;
  }
  const SlotSet& get_possibly_populated_slots() const {
    return is_uncertain ? slots : populated_slots;
  }
};

// A job of `slotkv import` in IMPORT LIST.
struct ListedJob {
  ShardId shard_id;
  std::string id;
  ParsedJobId parsed_id;
  std::string state;
  SlotSet slots;
  uint64_t key_count = 0;
  bool has_source = false;

  // Whether the job history is the only record of its commit.
  bool lacks_origin() const { return state == "committed" && !parsed_id.stores_origin; }
};

struct ImportHistory {
  // The share of `slots` that has keys. A slot that is moving counts as having them.
  SlotSet find_populated_slots(const SlotSet& slots) const;

  std::vector<StoredOrigin> origins;  // One for each run, with the slots of all shards.
  std::vector<ListedJob> jobs;
  std::vector<std::string> other_job_ids;  // Those that parse_job_id does not accept.
  std::map<Slot, uint64_t> key_counts;     // Lacks the slots that are moving.
  SlotSet reserved_slots;
  SlotSet committed_slots;  // Those that any loader may have committed, even if no job is listed.
  size_t removed_shard_count = 0;
  bool can_store_origins = true;
  bool may_have_evicted_jobs = false;
  // Its commits have no fingerprints, so `committed_slots` lacks those that it has lost.
  bool lists_commit_of_format_version_1 = false;
};

// Fails if a primary does not answer, or if one of `slots` is between two owners.
Result<ImportHistory> fetch_import_history(ClusterClient& cluster, const SlotSet& slots);
// Retries fetch_import_history until the timeout of `cluster`.
Result<ImportHistory> wait_for_import_history(ClusterClient& cluster, const SlotSet& slots);

// Fills only the fields of the jobs.
Status fetch_listed_jobs(ClusterClient& cluster, ShardId shard_id, ImportHistory& history);

// Adds the origins and the committed slots among those of `unread_slots` that the shard owns, and
// erases the owned slots from `unread_slots`. Returns the digest of their origins. The shard must
// have format version 3.
Result<int64_t> fetch_origins(ClusterClient& cluster, ShardId shard_id, SlotSet& unread_slots,
                              ImportHistory& history);
Status check_all_slots_read(const SlotSet& unread_slots);

}  // namespace slotkv::cli
