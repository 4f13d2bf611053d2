#include "util/glob.h"

#include <algorithm>

namespace slotkv {
namespace {

// Matches `byte` against the character class whose body starts at `index`, and advances `index`
// past the class. An unterminated class ends with the pattern.
bool consume_class(std::string_view pattern, size_t& index, char byte) {
  const bool is_negated = index < pattern.size() && pattern[index] == '^';
  index += is_negated ? 1 : 0;
  bool is_member = false;
  for (; index < pattern.size() && pattern[index] != ']'; ++index) {
    if (pattern[index] == '\\' && index + 1 < pattern.size()) {
      is_member |= pattern[++index] == byte;
    } else if (index + 2 < pattern.size() && pattern[index + 1] == '-') {
      const auto [low, high] = std::minmax(pattern[index], pattern[index + 2]);
      is_member |= byte >= low && byte <= high;
      index += 2;
    } else {
      is_member |= pattern[index] == byte;
    }
  }
  index = std::min(index + 1, pattern.size());
  return is_member != is_negated;
}

// Matches `byte` against the single-byte token at `index`, and advances `index` past the token.
bool consume_token(std::string_view pattern, size_t& index, char byte) {
  const char token = pattern[index++];
  if (token == '[') {
    return consume_class(pattern, index, byte);
  }
  if (token == '\\' && index < pattern.size()) {
    return pattern[index++] == byte;
  }
  return token == '?' || token == byte;
}

// Returns the first index from `index` on at which the token that starts with `token` may match, or
// text.size().
size_t find_candidate(char token, std::string_view text, size_t index) {
  const bool is_literal = token != '?' && token != '[' && token != '\\';
  return is_literal ? std::min(text.find(token, index), text.size()) : index;
}

}  // namespace

bool matches_glob(std::string_view pattern, std::string_view text) {
  size_t pattern_index = 0;
  size_t text_index = 0;
  // Only the latest star needs backtracking, because every other token matches exactly one byte.
  size_t retry_pattern_index = std::string_view::npos;
  size_t retry_text_index = 0;
  while (text_index < text.size()) {
    if (pattern_index < pattern.size() && pattern[pattern_index] == '*') {
      if (++pattern_index == pattern.size()) {
        return true;
      }
      retry_pattern_index = pattern_index;
      retry_text_index = text_index;
    } else if (pattern_index < pattern.size() &&
               consume_token(pattern, pattern_index, text[text_index])) {
      ++text_index;
    } else if (retry_pattern_index == std::string_view::npos) {
      return false;
    } else {
      pattern_index = retry_pattern_index;
      text_index = retry_text_index =
          find_candidate(pattern[pattern_index], text, retry_text_index + 1);
    }
  }
  return pattern.find_first_not_of('*', pattern_index) == std::string_view::npos;
}

std::optional<Slot> find_pattern_slot(std::string_view pattern) {
  const std::string_view prefix = pattern.substr(0, pattern.find_first_of("*?[\\"));
  const size_t tag_begin = prefix.find('{');
  const size_t tag_end = prefix.find('}', tag_begin);
  if (tag_end == std::string_view::npos || tag_end == tag_begin + 1) {
    return std::nullopt;
  }
  return compute_slot(prefix);
}

}  // namespace slotkv
