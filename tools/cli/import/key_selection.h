#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "util/glob.h"

namespace slotkv::cli {

// The keys of a source that an import copies, within its slots.
struct KeySelection {
  uint64_t get_database_index() const { return database_index.value_or(0); }
  bool is_partial() const { return database_index || !patterns.empty(); }
  bool matches_name(std::string_view name) const {
    return patterns.empty() || std::ranges::any_of(patterns, [&](const std::string& pattern) {
             return matches_glob(pattern, name);
           });
  }
  bool contains_key(uint64_t index, std::string_view name) const {
    return index == get_database_index() && matches_name(name);
  }
  // Whether the operator has chosen to omit a key. One that is neither contained nor excluded is
  // unsupported, since the operator may not know of its database.
  bool excludes_key(uint64_t index, std::string_view name) const {
    return index != database_index.value_or(index) || !matches_name(name);
  }

  std::optional<uint64_t> database_index;
  std::vector<std::string> patterns;  // A key must match one, unless there is none.
};

}  // namespace slotkv::cli
