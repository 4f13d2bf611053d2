#pragma once

// Compares the keys of one Redis primary with the census in a mirror's directory.

#include "cli/mirror/mirror_state.h"
#include "client/connection.h"

namespace slotkv::cli {

class CensusCheck {
 public:
  // `state` has a census, is the stored one of `directory`, and outlives the result.
  static Result<CensusCheck> load_census(const std::filesystem::path& directory,
                                         const MirrorState& state);

  // Whether a key or field of the census has a deadline after `time`.
  bool has_deadline_after(UnixTime time) const;
  // Reads the deadlines of `keys`, which are all of the primary of `slots`. Requires that it has
  // applied the position. Returns the latest deadline with which a key or field is missing, or
  // zero.
  Result<UnixTime> find_latest_missing_deadline(client::Connection& connection,
                                                const SlotSet& slots, std::vector<std::string> keys,
                                                bool supports_field_deadlines) const;
  // Reads the values of `keys`, which are all of a successor of that primary. Requires that it has
  // replicated the earlier positions. Returns the latest deadline with which an element differs
  // from what the mirror has sent, or zero. That is kNoDeadline for a persistent element.
  // In a bucket with a key that is too large for DUMP, only the item count is compared.
  Result<UnixTime> find_latest_changed_deadline(client::Connection& connection,
                                                const SlotSet& slots, std::vector<std::string> keys,
                                                bool supports_field_deadlines) const;

 private:
  CensusCheck(const MirrorState& state, const KeyCensus& census) : state_(state), census_(census) {}

  CensusTotals select_totals(const SlotSet& slots) const;

  const MirrorState& state_;
  const KeyCensus& census_;
  CensusTotals totals_;
};

}  // namespace slotkv::cli
