#pragma once

#include <ranges>

#include "storage/keyspace.h"

namespace slotkv {

// The control records whose names start with `prefix`, which must end with '/'. Ascending.
inline auto find_records_with_prefix(const Keyspace& keyspace, std::string_view prefix) {
  std::string upper_bound(prefix);
  ++upper_bound.back();
  const RecordMap& records = keyspace.get_records();
  return std::ranges::subrange(records.lower_bound(prefix), records.lower_bound(upper_bound));
}

inline void delete_records_with_prefix(Keyspace& keyspace, std::string_view prefix) {
  const auto records = find_records_with_prefix(keyspace, prefix);
  for (auto position = records.begin(); position != records.end();) {
    const std::string name = (position++)->first;
    keyspace.delete_record(name);
  }
}

}  // namespace slotkv
