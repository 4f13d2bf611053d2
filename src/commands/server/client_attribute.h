#pragma once

#include <algorithm>
#include <string_view>

#include "util/result.h"

namespace slotkv {

inline constexpr size_t kMaxClientAttributeBytes = 1024;

// Checks a value that CLIENT LIST prints between spaces. `label` is the subject of the error.
inline Status check_client_attribute(std::string_view label, std::string_view value) {
  if (value.size() > kMaxClientAttributeBytes) {
    return make_error("ERR {} cannot exceed {} bytes.", label, kMaxClientAttributeBytes);
  }
  if (!std::ranges::all_of(value, [](char byte) { return byte >= '!' && byte <= '~'; })) {
    return make_error("ERR {} cannot contain spaces, newlines or special characters.", label);
  }
  return {};
}

inline Status check_client_name(std::string_view name) {
  return check_client_attribute("Client names", name);
}

}  // namespace slotkv
