#pragma once

// The disk rules for a write on a primary whose batch exceeds ReplicatedLog::get_write_credit.
// Writes that add data, messages and staged keys wait while checkpoints free space, and are refused
// otherwise. All other writes may use the reserve.

#include <string_view>

#include "execution/admission.h"

namespace slotkv {

inline Admission refuse_for_disk_space() {
  return {.refusal =
              Error{"OOM command not allowed when free disk space < 'min-free-disk-space'."}};
}

// For a batch that is known to add data.
Admission admit_added_bytes(ReplicatedLog& log, uint64_t batch_bytes);
// Before a unit runs. `batch_bytes` includes the size of its request.
Admission admit_request_bytes(ReplicatedLog& log, const CommandSpec& command,
                              const AdmissionRequirements& requirements, uint64_t batch_bytes);
// After it has produced `effects`, which `batch_bytes` includes. They must be rolled back unless
// this grants them.
Admission admit_effect_bytes(ReplicatedLog& log, const AdmissionRequirements& requirements,
                             std::string_view effects, uint64_t batch_bytes);

}  // namespace slotkv
