#pragma once

#include "cli/import/import_history.h"

namespace slotkv::cli {

// What earlier runs of an import have done to the selected slots. Skipping a slot that lacks the
// data loses it, and importing a slot twice undoes the clients' writes. So a slot is finished, or
// uncertain, unless the target proves that it is not.
struct EarlierRuns {
  std::vector<FinishedSlots> finished;  // Disjoint.
  SlotSet uncertain_slots;
  std::string uncertainty_cause;  // For some of them.
};

// An origin decides for its slots. Without one, as after an import of format version 2, the job
// histories do. Key counts can only make a finished slot uncertain. If `overwrites_keys`, the
// unfinished slots are all uncertain once any import may have published keys in one that has keys.
EarlierRuns find_earlier_runs(const ImportHistory& history, const ClusterMap& map,
                              const RunIdentity& identity, const SlotSet& slots,
                              bool overwrites_keys);

// Returns those of `slots` that have keys, unless `history` proves that no other run of `slotkv
// import`, with any source and options, has published keys in them.
SlotSet find_slots_with_imported_keys(const ImportHistory& history, const ClusterMap& map,
                                      const RunIdentity& identity, const SlotSet& slots);

}  // namespace slotkv::cli
