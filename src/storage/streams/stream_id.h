#pragma once

#include <array>
#include <charconv>
#include <compare>
#include <cstdint>
#include <string_view>

namespace slotkv {

// The ID of a stream entry. No entry has the default value, 0-0.
struct StreamId {
  uint64_t milliseconds = 0;
  uint64_t sequence = 0;

  auto operator<=>(const StreamId&) const = default;

  // Both wrap around.
  StreamId get_next() const { return {milliseconds + (sequence == UINT64_MAX), sequence + 1}; }
  StreamId get_previous() const { return {milliseconds - (sequence == 0), sequence - 1}; }
};

inline constexpr StreamId kMaxStreamId{UINT64_MAX, UINT64_MAX};

// Formats an ID as "milliseconds-sequence".
class StreamIdText {
 public:
  explicit StreamIdText(StreamId id) {
    char* end = std::to_chars(text_.data(), text_.data() + kMaxDigitCount, id.milliseconds).ptr;
    *end++ = '-';
    size_ = std::to_chars(end, end + kMaxDigitCount, id.sequence).ptr - text_.data();
  }

  std::string_view get_view() const { return {text_.data(), size_}; }

 private:
  static constexpr size_t kMaxDigitCount = 20;

  std::array<char, 2 * kMaxDigitCount + 1> text_;
  size_t size_;
};

}  // namespace slotkv
