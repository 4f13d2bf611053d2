#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/slot_key.h"
#include "util/slot_set.h"

namespace slotkv {

// A read lock on all present and absent keys that a SCAN has covered. A PrepareRecord holds it as
// the read lock of a reserved key name, which also serves as the key of its waiters.
struct ListingLock {
  // Returns nothing for an ordinary key. The result points into `name`.
  static std::optional<ListingLock> decode_name(std::string_view name);
  std::string encode_name() const;
  bool covers(const SlotKey& key) const;

  SlotRange slots;
  std::string_view pattern;  // Empty for all keys.
};

}  // namespace slotkv
