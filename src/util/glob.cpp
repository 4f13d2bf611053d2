#include "util/glob.h"

#include <algorithm>
#include <vector>

namespace slotkv {
namespace {

constexpr std::string_view kSpecialBytes = "*?[\\";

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

// A bit-parallel NFA. State i is active if the first i tokens other than stars have matched.
class GlobPattern::Automaton {
 public:
  explicit Automaton(std::string_view pattern)
      : word_count_(pattern.size() / kWordBits + 1),
        entered_states_(kByteValueCount * word_count_),
        looping_states_(word_count_) {
    for (size_t index = 0; index < pattern.size();) {
      if (pattern[index] == '*') {
        looping_states_[last_state_ / kWordBits] |= get_last_state_bit();
        ++index;
        continue;
      }
      ++last_state_;
      const size_t token_index = index;
      for (size_t byte = 0; byte < kByteValueCount; ++byte) {
        index = token_index;
        if (consume_token(pattern, index, static_cast<char>(byte))) {
          entered_states_[byte * word_count_ + last_state_ / kWordBits] |= get_last_state_bit();
        }
      }
    }
  }

  bool matches(std::string_view subject) {
    active_states_.assign(last_state_ / kWordBits + 1, 0);
    active_states_.front() = 1;
    for (const char byte : subject) {
      const uint64_t* entered = &entered_states_[static_cast<uint8_t>(byte) * word_count_];
      uint64_t carry = 0;
      for (size_t word = 0; word < active_states_.size(); ++word) {
        const uint64_t states = active_states_[word];
        active_states_[word] =
            ((states << 1 | carry) & entered[word]) | (states & looping_states_[word]);
        carry = states >> (kWordBits - 1);
      }
    }
    return (active_states_.back() & get_last_state_bit()) != 0;
  }

 private:
  static constexpr size_t kWordBits = 64;
  static constexpr size_t kByteValueCount = 256;

  uint64_t get_last_state_bit() const { return uint64_t{1} << last_state_ % kWordBits; }

  size_t word_count_;
  size_t last_state_ = 0;
  std::vector<uint64_t> entered_states_;  // For each byte value, the states whose token matches it.
  std::vector<uint64_t> looping_states_;  // Those that a star follows.
  std::vector<uint64_t> active_states_;
};

bool GlobPattern::matches(std::string_view subject) const {
  if (!automaton_) [[likely]] {
    constexpr int64_t kRepeatedStepsPerByte = 4;
    backtracking_budget_ += kRepeatedStepsPerByte * std::ssize(subject);
    if (const std::optional<bool> is_match = match_by_backtracking(subject)) {
      return *is_match;
    }
    automaton_ = std::make_shared<Automaton>(text_);
  }
  return automaton_->matches(subject);
}

std::optional<bool> GlobPattern::match_by_backtracking(std::string_view subject) const {
  const std::string_view pattern = text_;
  size_t pattern_index = 0;
  size_t subject_index = 0;
  // Only the latest star needs backtracking, because every other token matches exactly one byte.
  size_t retry_pattern_index = std::string_view::npos;
  size_t retry_subject_index = 0;
  while (subject_index < subject.size()) {
    if (pattern_index < pattern.size() && pattern[pattern_index] == '*') {
      if (++pattern_index == pattern.size()) {
        return true;
      }
      retry_pattern_index = pattern_index;
      retry_subject_index = subject_index;
    } else if (pattern_index < pattern.size() &&
               consume_token(pattern, pattern_index, subject[subject_index])) {
      ++subject_index;
    } else if (retry_pattern_index == std::string_view::npos) {
      return false;
    } else {
      backtracking_budget_ -= static_cast<int64_t>(pattern_index - retry_pattern_index);
      if (backtracking_budget_ < 0) {
        return std::nullopt;
      }
      pattern_index = retry_pattern_index;
      subject_index = retry_subject_index =
          find_candidate(pattern[pattern_index], subject, retry_subject_index + 1);
    }
  }
  return pattern.find_first_not_of('*', pattern_index) == std::string_view::npos;
}

std::string_view consume_pattern_literal(std::string_view& pattern) {
  size_t index = 0;
  while (index < pattern.size() && kSpecialBytes.find(pattern[index]) != std::string_view::npos) {
    consume_token(pattern, index, '\0');
  }
  pattern.remove_prefix(index);
  const std::string_view literal = pattern.substr(0, pattern.find_first_of(kSpecialBytes));
  pattern.remove_prefix(literal.size());
  return literal;
}

std::optional<Slot> find_pattern_slot(std::string_view pattern) {
  const std::string_view prefix = pattern.substr(0, pattern.find_first_of(kSpecialBytes));
  const size_t tag_begin = prefix.find('{');
  const size_t tag_end = prefix.find('}', tag_begin);
  if (tag_end == std::string_view::npos || tag_end == tag_begin + 1) {
    return std::nullopt;
  }
  return compute_slot(prefix);
}

}  // namespace slotkv
