#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "storage/table/entry.h"

namespace slotkv {

struct ArgumentReplacement {
  size_t index = 0;  // The command name has index 0.
  std::string value;
};

// What a blocking command waits for. The command runs again once one of its keys is ready.
struct KeyWait {
  std::chrono::milliseconds timeout{};  // Zero waits for ever.
  size_t max_key_count = SIZE_MAX;      // The command waits only on this many of its first keys.
  // Unless `is_ready` is set, the command pops from a list or sorted set, and a key is ready if it
  // has this type. Each element of the key then wakes one waiter.
  ValueType popped_type = ValueType::kList;
  // Returns whether the key with `key_index` is ready. `entry` is null if the key is absent. All
  // waiters for which it returns true run again. It outlives the request's arguments and keys.
  // `reserved_count` waiters with the same `group_name` have been woken and have not yet run.
  std::function<bool(size_t key_index, const Entry* entry, size_t reserved_count)> is_ready;
  // The waiters of one consumer group compete for its entries, and agree on `is_ready`.
  std::optional<std::string> group_name;
  // These apply to every later run, also on another node if the client uses a proxy.
  std::vector<ArgumentReplacement> replacements;

  bool is_key_ready(size_t key_index, const Entry* entry, size_t reserved_count = 0) const {
    return is_ready ? is_ready(key_index, entry, reserved_count)
                    : entry != nullptr && entry->get_type() == popped_type;
  }
};

}  // namespace slotkv
