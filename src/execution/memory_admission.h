#pragma once

// The memory rules for a write on a primary, before and after it runs. While it runs, KeyWriter
// enforces MemoryBudget::get_unit_limits. The flag grows_memory only refuses a command early, as
// Valkey does. No limit depends on it.

#include "clients/write_meter.h"
#include "execution/disk_admission.h"
#include "storage/transaction_table.h"

namespace slotkv {

inline Admission refuse_for_memory() {
  return {.refusal = Error{"OOM command not allowed when used memory > 'maxmemory'."}};
}

inline Admission admit_write_memory(const AdmissionState& state,
                                    const AdmissionRequirements& requirements) {
  if (requirements.grows_memory && state.memory.is_data_full()) [[unlikely]] {
    return refuse_for_memory();
  }
  if (requirements.grows_memory && state.needs_low_disk) [[unlikely]] {
    return refuse_for_disk_space();
  }
  const bool must_wait =
      state.keyspace.get_undo_bytes() >= state.settings.replication.max_uncommitted_bytes ||
      (requirements.grows_memory && state.memory.must_delay_growth());
  return {must_wait ? WaitReason::kLog : WaitReason::kNone};
}

// Whether the unit that `writer` has just run must be rolled back and refused.
inline bool exceeds_data_limit(const AdmissionState& state, const KeyWriter& writer) {
  return writer.has_grown_served_data() && state.memory.is_data_overcommitted();
}

// The budget excludes the allowances of prepares, so that they cause no OOM. Returns what a unit
// may add without using their memory.
inline uint64_t get_unreserved_growth_bytes(const AdmissionState& state) {
  return subtract_saturating(state.memory.get_max_growth_bytes(),
                             state.keyspace.get_transactions().get_allowance_bytes());
}

// Whether the unit that `writer` has just run must be rolled back, and wait for allowances to end.
inline bool uses_allowance_memory(const AdmissionState& state, const KeyWriter& writer) {
  return writer.has_grown_served_data() &&
         state.keyspace.get_transactions().get_allowance_bytes() > 0 &&
         get_unreserved_growth_bytes(state) == 0;
}

// Whether a prepare that requests `allowance_bytes` must wait for the allowances of others. They
// take about half of the free memory at most, so that they starve no other write. That share may
// belong to another decider that is down, so `is_beside_stalled_decider` lifts it.
inline bool must_delay_allowance(const AdmissionState& state, uint64_t allowance_bytes,
                                 bool is_beside_stalled_decider) {
  const uint64_t granted_bytes = state.keyspace.get_transactions().get_allowance_bytes();
  if (granted_bytes == 0 || allowance_bytes == 0) {
    return false;
  }
  const uint64_t share_bytes = std::max<uint64_t>(state.memory.get_max_growth_bytes() / 2, kMiB);
  return (granted_bytes >= share_bytes && !is_beside_stalled_decider) ||
         (allowance_bytes > get_unreserved_growth_bytes(state) && !state.memory.is_data_full());
}

}  // namespace slotkv
