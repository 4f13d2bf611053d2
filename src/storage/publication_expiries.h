#pragma once

#include <optional>
#include <vector>

#include "storage/keyspace_state.h"
#include "util/slot_set.h"

namespace slotkv {

// A subscriber's output limit has space for this many events at once.
constexpr uint64_t kMaxAnnouncedKeyCount = 8192;

// The expired keys to delete before a publication, so that it neither adds an expired key to the
// served ones nor replaces one.
struct PublicationExpiries {
  std::vector<const Entry*> staged_entries;
  std::vector<const Entry*> served_entries;
};

// Returns nothing if they are too many for one step, or if the publication may add or replace a
// live hash with expired fields. Visits at most as many keys as are due at `now`.
std::optional<PublicationExpiries> find_publication_expiries(const KeyspaceState& state,
                                                             StagingId staging_id,
                                                             const SlotSet& slots, UnixTime now);

}  // namespace slotkv
