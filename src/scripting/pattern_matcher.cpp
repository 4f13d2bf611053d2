#include "scripting/pattern_matcher.h"

#include <cctype>

namespace slotkv {
namespace {

constexpr int kMaxDepth = 1000;
constexpr size_t kWorkPerStep = 16;

// Matches the item "%<name>". An upper-case class name is the complement of the lower-case one.
bool matches_escape(unsigned char byte, char name) {
  const char lower_name = to_lower_ascii(name);
  const auto apply_case = [&](int membership) { return (membership != 0) == (name == lower_name); };
  // clang-format off
  switch (lower_name) {
    case 'a': return apply_case(std::isalpha(byte));
    case 'c': return apply_case(std::iscntrl(byte));
    case 'd': return apply_case(std::isdigit(byte));
    case 'l': return apply_case(std::islower(byte));
    case 'p': return apply_case(std::ispunct(byte));
    case 's': return apply_case(std::isspace(byte));
    case 'u': return apply_case(std::isupper(byte));
    case 'w': return apply_case(std::isalnum(byte));
    case 'x': return apply_case(std::isxdigit(byte));
    case 'z': return apply_case(byte == 0 ? 1 : 0);
    default: return byte == static_cast<unsigned char>(name);
  }
  // clang-format on
}

bool is_set_member(unsigned char byte, std::string_view members) {
  while (!members.empty()) {
    const bool is_escape = members.size() >= 2 && members[0] == '%';
    const bool is_range = !is_escape && members.size() >= 3 && members[1] == '-';
    const auto first = static_cast<unsigned char>(members[0]);
    const auto last = static_cast<unsigned char>(members[is_range ? 2 : 0]);
    if (is_escape ? matches_escape(byte, members[1]) : first <= byte && byte <= last) {
      return true;
    }
    members.remove_prefix(is_escape ? 2 : is_range ? 3 : 1);
  }
  return false;
}

bool matches_item(char byte, std::string_view item) {
  switch (item[0]) {
    case '.':
      return true;
    case '%':
      return matches_escape(byte, item[1]);
    case '[':
      item.remove_suffix(1);
      return item[1] == '^' ? !is_set_member(byte, item.substr(2))
                            : is_set_member(byte, item.substr(1));
    default:
      return byte == item[0];
  }
}

bool is_quantifier(char byte) { return byte == '*' || byte == '+' || byte == '-' || byte == '?'; }

}  // namespace

PatternMatcher::PatternMatcher(lua_State* lua, std::string_view subject, std::string_view pattern,
                               bool allows_anchor)
    : lua_(lua),
      runtime_(get_runtime(lua)),
      subject_(subject),
      pattern_(pattern.substr(0, pattern.find('\0'))),
      is_anchored_(allows_anchor && pattern.starts_with('^')) {
  pattern_.remove_prefix(is_anchored_ ? 1 : 0);
}

bool PatternMatcher::find_match(size_t offset) {
  const size_t last_offset = is_anchored_ ? std::min(offset, subject_.size()) : subject_.size();
  for (match_begin_ = offset; match_begin_ <= last_offset; ++match_begin_) {
    capture_count_ = 0;
    if (match_sequence(match_begin_, pattern_)) {
      return true;
    }
  }
  return false;
}

void PatternMatcher::push_capture(int index) const {
  if (index == 0 && !has_captures()) {
    return push_string(lua_, get_matched_text());
  }
  if (index >= capture_count_) {
    raise_error(lua_, "invalid capture index");
  }
  const Capture& capture = captures_[index];
  switch (capture.state) {
    case CaptureState::kOpen:
      raise_error(lua_, "unfinished capture");
    case CaptureState::kPosition:
      return lua_pushnumber(lua_, static_cast<double>(capture.begin + 1));
    case CaptureState::kClosed:
      runtime_.charge_work(lua_, capture.end - capture.begin);
      return push_string(lua_, subject_.substr(capture.begin, capture.end - capture.begin));
  }
}

int PatternMatcher::push_captures() const {
  const int count = std::max(capture_count_, 1);
  luaL_checkstack(lua_, count, "too many captures");
  for (int index = 0; index < count; ++index) {
    push_capture(index);
  }
  return count;
}

bool PatternMatcher::match_nested(size_t offset, std::string_view pattern) {
  if (++depth_ > kMaxDepth) {
    raise_error(lua_, "pattern too complex");
  }
  runtime_.charge_work(lua_, kWorkPerStep);
  const bool is_match = match_sequence(offset, pattern);
  --depth_;
  return is_match;
}

bool PatternMatcher::match_sequence(size_t offset, std::string_view pattern) {
  while (!pattern.empty() && pattern != "$") {
    if (pattern[0] == '(') {
      return match_after_opening(offset, pattern.substr(1));
    }
    if (pattern[0] == ')') {
      return match_after_closing(offset, pattern.substr(1));
    }
    const char escaped = pattern.size() >= 2 && pattern[0] == '%' ? pattern[1] : '\0';
    std::optional<size_t> next_offset;
    if (escaped == 'b') {
      next_offset = consume_balanced(offset, pattern);
    } else if (escaped == 'f') {
      next_offset = consume_frontier(offset, pattern);
    } else if (escaped >= '0' && escaped <= '9') {
      next_offset = consume_back_reference(offset, pattern);
    } else if (const std::string_view item = consume_item(pattern);
               !pattern.empty() && is_quantifier(pattern[0])) {
      return match_after_repetition(offset, item, pattern[0], pattern.substr(1));
    } else if (matches_item_at(offset, item)) {
      next_offset = offset + 1;
    }
    if (!next_offset) {
      return false;
    }
    offset = *next_offset;
  }
  match_end_ = offset;
  return pattern.empty() || offset == subject_.size();
}

bool PatternMatcher::match_after_opening(size_t offset, std::string_view pattern) {
  if (capture_count_ == std::ssize(captures_)) {
    raise_error(lua_, "too many captures");
  }
  const bool is_position = pattern.starts_with(')');
  captures_[capture_count_++] = {offset, offset,
                                 is_position ? CaptureState::kPosition : CaptureState::kOpen};
  if (match_nested(offset, pattern.substr(is_position ? 1 : 0))) {
    return true;
  }
  --capture_count_;
  return false;
}

bool PatternMatcher::match_after_closing(size_t offset, std::string_view pattern) {
  int index = capture_count_ - 1;
  while (index >= 0 && captures_[index].state != CaptureState::kOpen) {
    --index;
  }
  if (index < 0) {
    raise_error(lua_, "invalid pattern capture");
  }
  captures_[index].end = offset;
  captures_[index].state = CaptureState::kClosed;
  if (match_nested(offset, pattern)) {
    return true;
  }
  captures_[index].state = CaptureState::kOpen;
  return false;
}

bool PatternMatcher::match_after_repetition(size_t offset, std::string_view item, char quantifier,
                                            std::string_view pattern) {
  if (quantifier == '-') {
    while (!match_nested(offset, pattern)) {
      if (!matches_item_at(offset++, item)) {
        return false;
      }
    }
    return true;
  }
  const int64_t min_count = quantifier == '+' ? 1 : 0;
  const int64_t max_count = quantifier == '?' ? 1 : INT64_MAX;
  int64_t count = 0;
  while (count < max_count && matches_item_at(offset + count, item)) {
    ++count;
  }
  for (; count >= min_count; --count) {
    if (match_nested(offset + count, pattern)) {
      return true;
    }
  }
  return false;
}

std::optional<size_t> PatternMatcher::consume_balanced(size_t offset, std::string_view& pattern) {
  if (pattern.size() < 4) {
    raise_error(lua_, "unbalanced pattern");
  }
  const char opening = pattern[2];
  const char closing = pattern[3];
  pattern.remove_prefix(4);
  if (!subject_.substr(offset).starts_with(opening)) {
    return std::nullopt;
  }
  size_t open_count = 1;
  for (++offset; offset < subject_.size() && open_count > 0; ++offset) {
    runtime_.charge_work(lua_, kWorkPerStep);
    if (subject_[offset] == closing) {
      --open_count;
    } else if (subject_[offset] == opening) {
      ++open_count;
    }
  }
  return open_count == 0 ? std::optional(offset) : std::nullopt;
}

std::optional<size_t> PatternMatcher::consume_frontier(size_t offset, std::string_view& pattern) {
  pattern.remove_prefix(2);
  if (!pattern.starts_with('[')) {
    raise_error(lua_, "missing '[' after '%f' in pattern");
  }
  const std::string_view item = consume_item(pattern);
  runtime_.charge_work(lua_, kWorkPerStep + item.size());
  const bool is_frontier = !matches_item(offset > 0 ? subject_[offset - 1] : '\0', item) &&
                           matches_item(offset < subject_.size() ? subject_[offset] : '\0', item);
  return is_frontier ? std::optional(offset) : std::nullopt;
}

std::optional<size_t> PatternMatcher::consume_back_reference(size_t offset,
                                                             std::string_view& pattern) {
  const int index = pattern[1] - '1';
  pattern.remove_prefix(2);
  if (index < 0 || index >= capture_count_ || captures_[index].state == CaptureState::kOpen) {
    raise_error(lua_, "invalid capture index");
  }
  const Capture& capture = captures_[index];
  const std::string_view text = subject_.substr(capture.begin, capture.end - capture.begin);
  runtime_.charge_work(lua_, kWorkPerStep + text.size());
  const bool is_repeated =
      capture.state == CaptureState::kClosed && subject_.substr(offset).starts_with(text);
  return is_repeated ? std::optional(offset + text.size()) : std::nullopt;
}

std::string_view PatternMatcher::consume_item(std::string_view& pattern) {
  size_t last_index = 0;
  if (pattern[0] == '%') {
    last_index = 1;
    if (pattern.size() == 1) {
      raise_error(lua_, "malformed pattern (ends with '%')");
    }
  } else if (pattern[0] == '[') {
    // The first member of a set can be ']'.
    const size_t first_index = pattern.starts_with("[^") ? 2 : 1;
    last_index = first_index;
    while (last_index < pattern.size() &&
           (last_index == first_index || pattern[last_index] != ']')) {
      last_index += pattern[last_index] == '%' ? 2 : 1;
    }
    if (last_index >= pattern.size()) {
      raise_error(lua_, "malformed pattern (missing ']')");
    }
  }
  const std::string_view item = pattern.substr(0, last_index + 1);
  pattern.remove_prefix(item.size());
  return item;
}

bool PatternMatcher::matches_item_at(size_t offset, std::string_view item) {
  runtime_.charge_work(lua_, kWorkPerStep + item.size());
  return offset < subject_.size() && matches_item(subject_[offset], item);
}

}  // namespace slotkv
