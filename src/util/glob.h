#pragma once

#include <string_view>

namespace slotkv {

// Matches `text` against a KEYS pattern: `*`, `?`, `[a-z]`, `[^a]` and backslash escapes. Takes at
// most pattern.size() * text.size() steps and constant memory.
bool matches_glob(std::string_view pattern, std::string_view text);

}  // namespace slotkv
