#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "util/slot.h"

namespace slotkv::bench {

// A short string that is built without allocation.
class InlineText {
 public:
  InlineText& append_text(std::string_view text) {
    std::copy_n(text.data(), text.size(), bytes_.data() + size_);
    size_ += text.size();
    return *this;
  }

  // Appends the lowest `digit_count` hexadecimal digits of `value`.
  InlineText& append_hex(uint32_t value, size_t digit_count) {
    char* digits = bytes_.data() + size_;
    size_ += digit_count;
    for (size_t index = digit_count; index > 0; --index, value >>= 4) {
      digits[index - 1] = "0123456789abcdef"[value & 0xf];
    }
    return *this;
  }

  std::string_view get_view() const { return {bytes_.data(), size_}; }
  operator std::string_view() const { return get_view(); }

 private:
  std::array<char, 40> bytes_{};
  size_t size_ = 0;
};

inline constexpr size_t kNumberDigits = 8;

// Parses exactly kNumberDigits hexadecimal digits.
std::optional<uint32_t> parse_hex_number(std::string_view text);

// Separates the keys of different runs and worker threads.
struct KeyScope {
  // The `worker_id` of keys that belong to no single worker.
  static constexpr uint32_t kShared = 0xffff;

  uint32_t run_id = 0;
  uint32_t worker_id = kShared;
};

// Returns "<prefix>:{<hash tag of slot>}:<run><worker>:<number>". `prefix` has at most 8 bytes.
InlineText make_key(std::string_view prefix, Slot slot, KeyScope scope, uint32_t number);

// Returns a key of `slot` that is never written.
inline InlineText make_probe_key(Slot slot) { return make_key("probe", slot, {}, 0); }

// Returns a value that identifies one hold or order among those of all workers.
InlineText make_token(KeyScope scope, uint32_t number);

}  // namespace slotkv::bench
