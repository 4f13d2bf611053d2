#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "storage/entry.h"
#include "storage/keyspace.h"

namespace slotkv {

// The deadlines on which a reader's results depend: they hold at every instant in
// [latest_expired, earliest_live).
struct ExpiryDependency {
  UnixTime latest_expired = UnixTime::min();
  UnixTime earliest_live = kNoDeadline;  // Tracked by find_key only.
};

struct KeyFilter {
  std::optional<std::string_view> pattern;
  std::optional<ValueType> type;
};

// Read-only access to the live keys of the stable and migrating slots at the instant `now`. A key
// is expired if its deadline is at or before `now`. Cheap to construct.
class KeyReader {
 public:
  KeyReader(const Keyspace& keyspace, UnixTime now);

  // Returns null if the key is absent or expired.
  const Entry* find_key(const SlotKey& key);

  uint64_t count_keys();
  uint64_t count_keys_in_slot(Slot slot);

  // Examines about `count` keys, appends the matching ones to `entries` and returns the next
  // cursor, or zero at the end. A key that is live during a whole iteration is returned at least
  // once. A call with cursor zero and count SIZE_MAX returns every key exactly once.
  uint64_t scan_keys(uint64_t cursor, size_t count, const KeyFilter& filter,
                     std::vector<const Entry*>& entries);
  uint64_t scan_slot(Slot slot, uint64_t cursor, size_t count, const KeyFilter& filter,
                     std::vector<const Entry*>& entries);

  // Samples uniformly among the matching live keys. Returns null only if there is none.
  const Entry* sample_key(const KeyFilter& filter, Random& random);

  const ExpiryDependency& get_expiry_dependency() const;
};

}  // namespace slotkv
