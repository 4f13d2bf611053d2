#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "storage/table/entry.h"
#include "util/text.h"

namespace slotkv {

// The replies of TYPE, indexed by ValueType.
inline constexpr auto kTypeNames =
    std::to_array<std::string_view>({"string", "hash", "set", "zset", "list", "stream"});

inline std::string_view get_type_name(ValueType type) {
  return kTypeNames[static_cast<size_t>(type)];
}

inline std::optional<ValueType> parse_type_name(std::string_view name) {
  for (size_t index = 0; index < kTypeNames.size(); ++index) {
    if (equals_ignoring_case(name, kTypeNames[index])) {
      return static_cast<ValueType>(index);
    }
  }
  return std::nullopt;
}

}  // namespace slotkv
