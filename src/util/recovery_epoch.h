#pragma once

// A term is the pair (recovery epoch, election number) in one integer, as a ZooKeeper transaction
// ID is a pair. So every log entry, message and shard record names its epoch, and is ordered after
// all those of earlier epochs, however many elections the absent members have held.

#include <cstdint>

#include "util/identifiers.h"

namespace slotkv {

// Each forced recovery of a shard begins a new epoch. So does an overflow of the election number,
// which acts as a recovery that lost nothing and discarded nobody, and needs a slot plan too.
using RecoveryEpoch = Ordinal<struct RecoveryEpochTag>;

// Part of the disk and peer formats.
inline constexpr int kElectionNumberBits = 20;

// Read positions and slot epochs use only these low bits of an epoch, so they bound the number of a
// shard's recoveries. The higher bits count those that have discarded members.
inline constexpr int kEpochSequenceBits = 16;

constexpr RecoveryEpoch get_epoch_sequence(RecoveryEpoch epoch) {
  return {epoch.value % (uint64_t{1} << kEpochSequenceBits)};
}

constexpr RecoveryEpoch get_recovery_epoch(uint64_t term) { return {term >> kElectionNumberBits}; }

constexpr uint64_t get_first_term(RecoveryEpoch epoch) {
  return epoch.value << kElectionNumberBits;
}

}  // namespace slotkv
