#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "util/slot.h"

namespace slotkv::bench {

// Generates values that can be verified without storing them. A value is a version number followed
// by pseudorandom text. Its size and text are functions of the key's slot and number and of the
// version. Sizes are log-uniform.
class ValueCodec {
 public:
  // Requires kNumberDigits <= min_bytes <= max_bytes.
  ValueCodec(uint32_t min_bytes, uint32_t max_bytes);

  // The result is valid until the next call.
  std::string_view encode_value(Slot slot, uint32_t number, uint32_t version);

  // Returns the version, or nothing if encode_value cannot have produced `value` for this key.
  std::optional<uint32_t> decode_version(Slot slot, uint32_t number, std::string_view value) const;

 private:
  std::string_view select_text(Slot slot, uint32_t number, uint32_t version) const;

  std::array<uint32_t, 256> text_sizes_{};
  std::string random_text_;
  std::string value_;
};

}  // namespace slotkv::bench
