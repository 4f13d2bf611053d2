#include "cli/import/earlier_runs.h"

#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

// Clients and an operator who empties the slots both delete keys one by one.
constexpr std::string_view kEmptiedSlotsCause =
    "most of its keys have been deleted or have expired";

bool is_job_history_complete(const ImportHistory& history, const ClusterMap& map) {
  return !history.may_have_evicted_jobs && map.get_removed_shard_ids().empty();
}

// Those of `slots` that have keys, and in which a commit may have published keys.
SlotSet find_slots_with_committed_keys(const ImportHistory& history, const ClusterMap& map,
                                       const SlotSet& slots) {
  if (!is_job_history_complete(history, map)) {
    return history.find_populated_slots(slots);
  }
  SlotSet imported_slots;
  for (const StoredOrigin& origin : history.origins) {
    imported_slots.insert_set(origin.is_uncertain ? origin.slots : origin.populated_slots);
  }
  for (const ListedJob& job : history.jobs) {
    if (job.lacks_origin() && job.key_count > 0) {
      imported_slots.insert_set(job.slots);
    }
  }
  return history.find_populated_slots(intersect_slots(slots, imported_slots));
}

// The first finding for a slot counts.
class SlotClassifier {
 public:
  SlotClassifier(const ImportHistory& history, const ClusterMap& map, const RunIdentity& identity,
                 SlotSet slots)
      : history_(history), map_(map), identity_(identity), remaining_slots_(std::move(slots)) {}

  EarlierRuns classify_slots(bool overwrites_keys) {
    remaining_slots_.erase_set(history_.reserved_slots);
    classify_by_origins();
    classify_by_jobs();
    for (const StoredOrigin& origin : history_.origins) {
      const OriginMatch match = identity_.match_origin(origin.name);
      if (origin.name.empty()) {
        add_uncertain_slots(origin.slots,
                            "their shard no longer records its oldest imports (if none of those "
                            "will be repeated, run IMPORT FORGET on each primary)");
      } else if (match == OriginMatch::kCertain) {
        add_uncertain_slots(
            origin.slots,
            "another import has replaced keys in them since, or the target no longer "
            "has its details");
      } else if (match == OriginMatch::kPossible) {
        add_uncertain_slots(origin.slots,
                            "its source had this address, path or replication ID, but has "
                            "restarted, failed over or changed since, or --to-shard differs");
      }
    }
    classify_by_unidentified_commits();
    // Any earlier source may be this one under another identity.
    if (overwrites_keys &&
        !find_slots_with_committed_keys(history_, map_, remaining_slots_).is_empty()) {
      add_uncertain_slots(SlotSet(remaining_slots_),
                          "--replace would overwrite keys in slots that an import may already have "
                          "published, possibly from this source");
    }
    return std::move(runs_);
  }

 private:
  void classify_by_origins() {
    for (const StoredOrigin& origin : history_.origins) {
      if (origin.is_uncertain || identity_.match_origin(origin.name) != OriginMatch::kCertain) {
        continue;
      }
      const SlotSet& slots = origin.populated_slots;
      if (2 * history_.find_populated_slots(slots).count_slots() < slots.count_slots()) {
        add_uncertain_slots(origin.slots, kEmptiedSlotsCause);
      } else {
        add_finished_slots(origin.slots, parse_drained_offsets(origin.value));
      }
    }
  }

  void classify_by_jobs() {
    std::vector<const ListedJob*> jobs;
    std::map<std::string, ReplicationOffsets> offsets_by_run;
    for (const ListedJob& job : history_.jobs) {
      if (identity_.is_same_import(job.parsed_id)) {
        const ReplicationOffsets& offsets = job.parsed_id.drained_offsets;
        offsets_by_run[job.parsed_id.run_id].insert(offsets.begin(), offsets.end());
        if (job.lacks_origin()) {
          jobs.push_back(&job);
        }
      }
    }
    std::ranges::sort(jobs, std::greater(),
                      [](const ListedJob* job) { return job->parsed_id.generation; });
    for (const ListedJob* job : jobs) {
      if (2 * history_.count_keys(find_slots_without_later_commit(*job)) < job->key_count) {
        add_uncertain_slots(job->slots, kEmptiedSlotsCause);
      }
      if (job->key_count > 0 && !map_.get_removed_shard_ids().empty()) {
        const auto has_moved = [&](Slot slot) {
          return map_.get_assignment(slot).owner != job->shard_id;
        };
        add_uncertain_slots(filter_slots(job->slots, has_moved),
                            "they have moved since, and a shard has been removed or recreated");
      }
      add_finished_slots(job->slots, offsets_by_run[job->parsed_id.run_id]);
    }
  }

  // The keys of a later commit are no evidence that those of `job` remain.
  SlotSet find_slots_without_later_commit(const ListedJob& job) const {
    SlotSet slots = job.slots;
    for (const StoredOrigin& origin : history_.origins) {
      if (!origin.is_derived()) {
        slots.erase_set(origin.slots);
      }
    }
    for (const ListedJob& other : history_.jobs) {
      const bool may_be_later = other.parsed_id.stores_origin ||
                                !identity_.is_same_import(other.parsed_id) ||
                                other.parsed_id.generation > job.parsed_id.generation;
      if (other.state == "committed" && other.key_count > 0 && may_be_later) {
        slots.erase_set(other.slots);
      }
    }
    return slots;
  }

  // A commit without an origin has one digest of its source and options, and no hints. So it may
  // be of this source even if the digest differs, and its run may have had jobs that are now lost.
  void classify_by_unidentified_commits() {
    SlotSet slots;
    bool has_commit = false;
    for (const ListedJob& job : history_.jobs) {
      has_commit |= job.lacks_origin() && identity_.is_same_import(job.parsed_id);
      if (job.lacks_origin() && job.key_count > 0) {
        slots.insert_set(job.slots);
      }
    }
    for (const StoredOrigin& origin : history_.origins) {
      if (origin.is_derived()) {
        has_commit |= identity_.match_origin(origin.name) != OriginMatch::kNone;
        slots.insert_set(origin.slots);
      }
    }
    add_uncertain_slots(slots, "it preceded format version 3, and may have had this source");
    if (has_commit && !is_job_history_complete(history_, map_)) {
      add_uncertain_slots(SlotSet(remaining_slots_), "the target no longer lists all of its jobs");
    }
  }

  SlotSet take_slots(const SlotSet& slots) {
    SlotSet taken_slots = intersect_slots(slots, remaining_slots_);
    remaining_slots_.erase_set(taken_slots);
    return taken_slots;
  }

  // Equal offsets are verified once.
  void add_finished_slots(const SlotSet& slots, const ReplicationOffsets& drained_offsets) {
    auto position =
        std::ranges::find(runs_.finished, drained_offsets, &FinishedSlots::drained_offsets);
    if (position == runs_.finished.end()) {
      position = runs_.finished.insert(position, {.drained_offsets = drained_offsets});
    }
    position->slots.insert_set(take_slots(slots));
  }

  void add_uncertain_slots(const SlotSet& slots, std::string_view cause) {
    if (slots.overlaps(remaining_slots_)) {
      runs_.uncertain_slots.insert_set(take_slots(slots));
      runs_.uncertainty_cause = cause;
    }
  }

  const ImportHistory& history_;
  const ClusterMap& map_;
  const RunIdentity& identity_;
  SlotSet remaining_slots_;
  EarlierRuns runs_;
};

}  // namespace

EarlierRuns find_earlier_runs(const ImportHistory& history, const ClusterMap& map,
                              const RunIdentity& identity, const SlotSet& slots,
                              bool overwrites_keys) {
  return SlotClassifier(history, map, identity, slots).classify_slots(overwrites_keys);
}

SlotSet find_slots_with_imported_keys(const ImportHistory& history, const ClusterMap& map,
                                      const RunIdentity& identity, const SlotSet& slots) {
  SlotSet imported_slots = find_slots_with_committed_keys(history, map, slots);
  for (const ListedJob& job : history.jobs) {
    const bool is_running = job.state == "open" || job.state == "committing";
    if (is_running && job.key_count > 0 && job.parsed_id.run_id != identity.get_run_id()) {
      imported_slots.insert_set(job.slots);
    }
  }
  return history.find_populated_slots(intersect_slots(slots, imported_slots));
}

}  // namespace slotkv::cli
