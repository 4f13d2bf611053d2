#pragma once

// An AddressEpoch names the one line of processes that may vote as a member. Its upper half grows
// with each claim. Its lower half changes only with the address, and is zero before the first move.
// Both get random values, so that two copies of a data directory claim different epochs.

#include <cstdint>

#include "util/identifiers.h"
#include "util/random.h"

namespace slotkv {

constexpr uint32_t get_move_id(AddressEpoch epoch) { return static_cast<uint32_t>(epoch.value); }

inline AddressEpoch draw_next_epoch(AddressEpoch epoch, bool is_move, Random& random) {
  const uint64_t claim_number = (epoch.value >> 32) + 1 + random.draw_below(4096);
  const uint32_t move_id = is_move ? static_cast<uint32_t>(random() | 1) : get_move_id(epoch);
  return {(claim_number << 32) | move_id};
}

}  // namespace slotkv
