#pragma once

#include "cli/import/import_history.h"
#include "cli/import/slot_witnesses.h"

namespace slotkv::cli {

// The finished slots of one run.
struct PublishedSlots {
  SlotSet slots;
  SlotSet populated_slots;  // Those in which it may have published keys.
  SlotWitnesses witnesses;
};

// What earlier runs of an import have done to the selected slots. Skipping a slot that lacks the
// data loses it, and importing a slot twice undoes the clients' writes. So a slot is finished, or
// uncertain, unless the target proves that it is not.
struct EarlierRuns {
  std::vector<FinishedSlots> finished;    // Disjoint.
  std::vector<PublishedSlots> published;  // The same slots, by run.
  SlotSet uncertain_slots;
  std::string uncertainty_cause;  // For some of them.
  // The other slots that have keys, and in which any import may have published keys.
  SlotSet slots_with_imported_keys;
};

// An origin decides for its slots. Without one, as after an import of format version 2, the job
// histories do. Neither shows whether the keys remain: see TargetCluster::find_emptied_slots.
EarlierRuns find_earlier_runs(const ImportHistory& history, const ClusterMap& map,
                              const RunIdentity& identity, const SlotSet& slots);

// Returns the slots in which a commit without an origin, listed or not, may have published keys.
SlotSet find_slots_of_unidentified_commits(const ImportHistory& history, const ClusterMap& map);

// Returns the slots that another run has published between the two histories, and that the run of
// `identity` therefore must not publish. `populated_slots` are those in which its source has keys.
// Only runs that add the keys of different sources can share a slot.
SlotSet find_superseded_slots(const ImportHistory& initial_history, const ImportHistory& history,
                              const RunIdentity& identity, const SlotSet& populated_slots);

// Returns those of `slots` that have keys, unless `history` proves that no other run of `slotkv
// import`, with any source and options, has published keys in them.
SlotSet find_slots_with_imported_keys(const ImportHistory& history, const ClusterMap& map,
                                      const RunIdentity& identity, const SlotSet& slots);

}  // namespace slotkv::cli
