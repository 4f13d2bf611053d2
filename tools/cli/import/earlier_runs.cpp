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

// The slots in which a recorded commit may have published keys.
SlotSet list_imported_slots(const ImportHistory& history) {
  SlotSet slots;
  for (const StoredOrigin& origin : history.origins) {
    slots.insert_set(origin.is_uncertain ? origin.slots : origin.populated_slots);
  }
  for (const ListedJob& job : history.jobs) {
    if (job.lacks_origin() && job.key_count > 0) {
      slots.insert_set(job.slots);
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
    // Any earlier source may be this one under another identity.
    if (overwrites_keys &&
        history_.find_populated_slots(list_imported_slots(history_)).overlaps(remaining_slots_)) {
      add_uncertain_slots(SlotSet(remaining_slots_),
                          "--replace would overwrite keys in slots that an import has already "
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
      if (2 * history_.count_keys(job->slots) < job->key_count) {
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
    if (!jobs.empty() && !is_job_history_complete(history_, map_)) {
      add_uncertain_slots(history_.find_populated_slots(remaining_slots_),
                          "the target no longer lists all of its jobs");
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
  if (!is_job_history_complete(history, map)) {
    return history.find_populated_slots(slots);
  }
  SlotSet imported_slots = list_imported_slots(history);
  for (const ListedJob& job : history.jobs) {
    const bool is_running = job.state == "open" || job.state == "committing";
    if (is_running && job.key_count > 0 && job.parsed_id.run_id != identity.get_run_id()) {
      imported_slots.insert_set(job.slots);
    }
  }
  return history.find_populated_slots(intersect_slots(slots, imported_slots));
}

}  // namespace slotkv::cli
