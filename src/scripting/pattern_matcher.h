#pragma once

#include <array>
#include <optional>

#include "scripting/lua_support.h"

namespace slotkv {

// Matches the patterns of Lua 5.1 by backtracking. Unlike the matcher in Lua's string library, it
// can be interrupted and its recursion is bounded. A malformed pattern raises a Lua error.
class PatternMatcher {
 public:
  // A leading '^' anchors the pattern if `allows_anchor`, and is a literal otherwise.
  PatternMatcher(lua_State* lua, std::string_view subject, std::string_view pattern,
                 bool allows_anchor);

  // Finds the first match that starts at or after `offset`.
  bool find_match(size_t offset);
  bool is_anchored() const { return is_anchored_; }

  // These describe the last match.
  size_t get_match_begin() const { return match_begin_; }
  size_t get_match_end() const { return match_end_; }
  std::string_view get_matched_text() const {
    return subject_.substr(match_begin_, match_end_ - match_begin_);
  }
  bool has_captures() const { return capture_count_ > 0; }
  // In a pattern without captures, capture 0 is the whole match.
  void push_capture(int index) const;
  int push_captures() const;

 private:
  enum class CaptureState : uint8_t { kOpen, kClosed, kPosition };
  struct Capture {
    size_t begin;
    size_t end;
    CaptureState state;
  };

  // Each returns whether the subject from `offset` matches all of `pattern`, and sets match_end_.
  bool match_nested(size_t offset, std::string_view pattern);
  bool match_sequence(size_t offset, std::string_view pattern);
  bool match_after_opening(size_t offset, std::string_view pattern);
  bool match_after_closing(size_t offset, std::string_view pattern);
  bool match_after_repetition(size_t offset, std::string_view item, char quantifier,
                              std::string_view pattern);

  // Each removes one element from `pattern`, and returns the offset after its only possible match.
  std::optional<size_t> consume_balanced(size_t offset, std::string_view& pattern);
  std::optional<size_t> consume_frontier(size_t offset, std::string_view& pattern);
  std::optional<size_t> consume_back_reference(size_t offset, std::string_view& pattern);

  // An item matches one byte: a literal, '.', a class such as "%d", or a set in brackets.
  std::string_view consume_item(std::string_view& pattern);
  bool matches_item_at(size_t offset, std::string_view item);

  lua_State* lua_;
  LuaRuntime& runtime_;
  std::string_view subject_;
  std::string_view pattern_;
  bool is_anchored_;
  int depth_ = 0;
  int capture_count_ = 0;
  size_t match_begin_ = 0;
  size_t match_end_ = 0;
  std::array<Capture, LUA_MAXCAPTURES> captures_;
};

}  // namespace slotkv
