#pragma once

#include <cstdint>
#include <optional>

#include "bench/key_name.h"
#include "bench/report/statistics.h"
#include "bench/value_codec.h"
#include "util/slot_set.h"

namespace slotkv::bench {

// The keys that one import job has offered. They are spread evenly over `slots`.
struct ImportedKeys {
  SlotRange slots;
  uint32_t first_number = 0;
  uint32_t key_count = 0;
  bool is_committed = false;

  Slot get_slot(uint32_t number) const {
    return make_slot(slots.first.value + number % slots.count_slots());
  }
};

inline InlineText make_imported_key(uint32_t run_id, Slot slot, uint32_t number) {
  return make_key("import", slot, {run_id}, number);
}

// Checks what a primary returned for an imported key. `value` is empty if the key is absent.
inline std::optional<Violation> check_imported_value(const ValueCodec& codec, Slot slot,
                                                     uint32_t number, bool is_committed,
                                                     std::string_view value) {
  if (value.empty() == is_committed) {
    return Violation::kPartialImport;
  }
  if (is_committed && !codec.decode_version(slot, number, value)) {
    return Violation::kWrongReply;
  }
  return std::nullopt;
}

}  // namespace slotkv::bench
