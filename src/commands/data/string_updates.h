#pragma once

// Changes to parts of a string. Their effects and undo records hold only those parts.

#include "storage/key_writer.h"

namespace slotkv {

inline Status check_string_size(size_t byte_count) {
  if (byte_count > kMaxValueBytes) {
    return Error{"ERR string exceeds maximum allowed size (proto-max-bulk-len)"};
  }
  return {};
}

// Makes the string `entry` equal to `value` and keeps its deadline, or creates `key` if `entry` is
// null. Returns whether anything has changed.
bool write_string_changes(KeyWriter& writer, const SlotKey& key, const Entry* entry,
                          std::string_view value);

}  // namespace slotkv
