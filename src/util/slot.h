#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace slotkv {

inline constexpr size_t kSlotCount = 16384;

// A hash slot. `value` is below kSlotCount.
struct Slot {
  uint16_t value = 0;

  bool is_valid() const { return value < kSlotCount; }
  friend auto operator<=>(Slot, Slot) = default;
};

constexpr Slot make_slot(size_t index) { return Slot{static_cast<uint16_t>(index)}; }

// Returns CRC16 of the key's hash tag, or of the whole key if it has none, modulo kSlotCount.
Slot compute_slot(std::string_view key);

std::optional<Slot> parse_slot(std::string_view text);

}  // namespace slotkv
