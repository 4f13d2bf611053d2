#pragma once

// The memory rules for a write on a primary, before and after it runs. While it runs, KeyWriter
// enforces MemoryBudget::get_unit_limits. The flag grows_memory only refuses a command early, as
// Valkey does. No limit depends on it.

#include "execution/disk_admission.h"

namespace slotkv {

// While a copier is behind, a write of this size is rolled back and waits, even if its connection
// is new or one of a large pool, and so has not been recognized as a heavy writer.
inline constexpr size_t kMinHeavyWriteBytes = 16 * kKiB;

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

}  // namespace slotkv
