#pragma once

// Changes to parts of a string. Their effects and undo records hold only those parts.

#include "commands/command_context.h"

namespace slotkv {

inline Status check_string_size(size_t byte_count) {
  if (byte_count > kMaxValueBytes) {
    return Error{"ERR string exceeds maximum allowed size (proto-max-bulk-len)"};
  }
  return {};
}

// Sets the command's first key, whose string is `entry` or null, to `value` and keeps its deadline.
// Returns whether anything has changed. `value` must not be empty.
bool write_string_changes(WriteContext& context, const Entry* entry, std::string_view value);

}  // namespace slotkv
