#include "cli/import/earlier_runs.h"

#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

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
    imported_slots.insert_set(origin.get_possibly_populated_slots());
  }
  for (const ListedJob& job : history.jobs) {
    if (job.lacks_origin() && job.key_count > 0) {
      imported_slots.insert_set(job.slots);
    }
  }
  return history.find_populated_slots(intersect_slots(slots, imported_slots));
}

// Those of `origin` for which `history` does not have it.
SlotSet find_new_slots(const StoredOrigin& origin, const ImportHistory& history) {
  SlotSet slots = origin.slots;
  for (const StoredOrigin& other : history.origins) {
    if (other.name == origin.name && other.sequence == origin.sequence &&
        (origin.is_uncertain || other.value == origin.value)) {
      slots.erase_set(other.slots);
    }
  }
  for (const ListedJob& job : history.jobs) {
    if (origin.is_derived() && job.lacks_origin() && job.parsed_id.digest == origin.name) {
      slots.erase_set(job.slots);
    }
  }
  return slots;
}

// The first finding for a slot counts.
class SlotClassifier {
 public:
  SlotClassifier(const ImportHistory& history, const ClusterMap& map, const RunIdentity& identity,
                 SlotSet slots)
      : history_(history), map_(map), identity_(identity), remaining_slots_(std::move(slots)) {}

  EarlierRuns classify_slots() {
    remaining_slots_.erase_set(history_.reserved_slots);
    const SlotSet restarted_slots = take_restarted_slots();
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
                            "restarted, failed over or changed since, or its options differ");
      }
    }
    classify_by_unidentified_commits();
    remaining_slots_.insert_set(restarted_slots);
    runs_.slots_with_imported_keys =
        find_slots_with_committed_keys(history_, map_, remaining_slots_);
    return std::move(runs_);
  }

 private:
  // Returns the slots that a run with --restart has selected, and that no run of this import has
  // published since. They are unfinished, whichever records they have from before that run.
  SlotSet take_restarted_slots() {
    SlotSet restarted_slots;
    for (const StoredOrigin& origin : history_.origins) {
      SlotSet slots = parse_restart_slots(origin.value);
      if (slots.is_empty() || identity_.match_origin(origin.name) != OriginMatch::kCertain) {
        continue;
      }
      for (const StoredOrigin& other : history_.origins) {
        if (other.name.empty() ||
            (other.sequence >= origin.sequence && identity_.may_share_source(other.name))) {
          slots.erase_set(other.slots);
        }
      }
      restarted_slots.insert_set(slots);
    }
    if (!identity_.follows_source) {  // That has find_slots_with_imported_keys instead.
      add_uncertain_slots(history_.find_populated_slots(restarted_slots),
                          "a run with --restart has stopped before them, and they have keys");
    }
    return take_slots(restarted_slots);
  }

  void classify_by_origins() {
    for (const StoredOrigin& origin : history_.origins) {
      if (origin.is_uncertain || identity_.match_origin(origin.name) != OriginMatch::kCertain) {
        continue;
      }
      if (identity_.replaces_keys && has_later_import(origin)) {
        add_uncertain_slots(origin.slots, "another import has published keys in them since");
      }
      SlotWitnesses witnesses;
      for (const std::string& bytes : origin.encoded_witnesses) {
        witnesses.merge_witnesses(SlotWitnesses::decode_bytes(bytes));
      }
      add_finished_slots(origin.slots, origin.populated_slots, parse_drained_offsets(origin.value),
                         std::move(witnesses));
    }
  }

  // Such an import may have recreated deleted keys of `origin` with other values.
  bool has_later_import(const StoredOrigin& origin) const {
    return std::ranges::any_of(history_.origins, [&](const StoredOrigin& other) {
      return other.sequence > origin.sequence &&
             other.get_possibly_populated_slots().overlaps(origin.populated_slots);
    });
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
      if (job->key_count > 0 && !map_.get_removed_shard_ids().empty()) {
        const auto has_moved = [&](Slot slot) {
          return map_.get_assignment(slot).owner != job->shard_id;
        };
        add_uncertain_slots(filter_slots(job->slots, has_moved),
                            "they have moved since, and a shard has been removed or recreated");
      }
      add_finished_slots(job->slots, job->key_count > 0 ? job->slots : SlotSet{},
                         offsets_by_run[job->parsed_id.run_id]);
    }
  }

  // A commit without an origin has one digest of its source and options, and no hints. So it may
  // be of this source even if the digest differs, and its run may have had jobs that are now lost.
  void classify_by_unidentified_commits() {
    bool has_commit = false;
    for (const ListedJob& job : history_.jobs) {
      has_commit |= job.lacks_origin() && identity_.is_same_import(job.parsed_id);
    }
    for (const StoredOrigin& origin : history_.origins) {
      has_commit |=
          origin.is_derived() && identity_.match_origin(origin.name) != OriginMatch::kNone;
    }
    add_uncertain_slots(
        find_slots_of_unidentified_commits(history_, map_),
        "it has left no origin, as before format version 3, and may have had this source");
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
  void add_finished_slots(const SlotSet& slots, const SlotSet& populated_slots,
                          const ReplicationOffsets& drained_offsets, SlotWitnesses witnesses = {}) {
    auto position =
        std::ranges::find(runs_.finished, drained_offsets, &FinishedSlots::drained_offsets);
    if (position == runs_.finished.end()) {
      position = runs_.finished.insert(position, {.drained_offsets = drained_offsets});
    }
    const SlotSet taken_slots = take_slots(slots);
    position->slots.insert_set(taken_slots);
    runs_.published.push_back(
        {taken_slots, intersect_slots(taken_slots, populated_slots), std::move(witnesses)});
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
                              const RunIdentity& identity, const SlotSet& slots) {
  return SlotClassifier(history, map, identity, slots).classify_slots();
}

SlotSet find_slots_of_unidentified_commits(const ImportHistory& history, const ClusterMap& map) {
  SlotSet slots;
  if (!is_job_history_complete(history, map)) {
    slots =
        history.lists_commit_of_format_version_1 ? SlotSet{{kAllSlots}} : history.committed_slots;
    for (const StoredOrigin& origin : history.origins) {
      if (!origin.may_have_annotation(kOverlapsUnidentifiedAnnotation)) {
        slots.erase_set(origin.slots);
      }
    }
  }
  for (const ListedJob& job : history.jobs) {
    if (job.lacks_origin() && job.key_count > 0) {
      slots.insert_set(job.slots);
    }
  }
  for (const StoredOrigin& origin : history.origins) {
    if (origin.is_derived()) {
      slots.insert_set(origin.slots);
    }
  }
  return slots;
}

SlotSet find_superseded_slots(const ImportHistory& initial_history, const ImportHistory& history,
                              const RunIdentity& identity, const SlotSet& populated_slots) {
  SlotSet superseded_slots;
  for (const StoredOrigin& origin : history.origins) {
    const SlotSet slots = find_new_slots(origin, initial_history);
    if (origin.is_derived() || identity.may_share_source(origin.name)) {
      superseded_slots.insert_set(slots);
    } else if (identity.is_exclusive || origin.may_be_exclusive()) {
      superseded_slots.insert_set(intersect_slots(
          slots, intersect_slots(origin.get_possibly_populated_slots(), populated_slots)));
    }
  }
  return superseded_slots;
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
