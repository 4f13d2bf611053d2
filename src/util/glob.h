#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "util/slot.h"

namespace slotkv {

inline constexpr size_t kMaxPatternBytes = 512;

// A KEYS pattern: `*`, `?`, `[a-z]`, `[^a]` and backslash escapes. Does not own its text. Matching
// takes amortized time proportional to the subject's size times (1 + the pattern's size / 64).
class GlobPattern {
 public:
  GlobPattern(std::string_view text) : text_(text) {}
  GlobPattern(const char* text) : text_(text) {}

  std::string_view get_text() const { return text_; }
  bool matches(std::string_view subject) const;

 private:
  class Automaton;

  // Returns nothing if it exhausts `backtracking_budget_`.
  std::optional<bool> match_by_backtracking(std::string_view subject) const;

  std::string_view text_;
  // Backtracking is faster for ordinary patterns. It may repeat about as many steps as building the
  // automaton takes, and a few more for each byte of a subject.
  mutable int64_t backtracking_budget_ = 65'536;
  mutable std::shared_ptr<Automaton> automaton_;
};

inline bool matches_glob(std::string_view pattern, std::string_view text) {
  return GlobPattern(pattern).matches(text);
}

// Returns the next run of unescaped literal bytes, which every match contains, and removes it and
// the tokens before it from `pattern`. The result is empty if no run remains.
std::string_view consume_pattern_literal(std::string_view& pattern);

// Returns the slot of all keys that match `pattern`, if it has a hash tag before any wildcard.
std::optional<Slot> find_pattern_slot(std::string_view pattern);

}  // namespace slotkv
