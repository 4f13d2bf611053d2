#pragma once

#include <optional>
#include <string_view>

#include "util/slot.h"

namespace slotkv {

// Matches `text` against a KEYS pattern: `*`, `?`, `[a-z]`, `[^a]` and backslash escapes. Takes at
// most pattern.size() * text.size() steps and constant memory.
bool matches_glob(std::string_view pattern, std::string_view text);

// Returns the slot of all keys that match `pattern`, if it has a hash tag before any wildcard.
std::optional<Slot> find_pattern_slot(std::string_view pattern);

}  // namespace slotkv
