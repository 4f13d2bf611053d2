#pragma once

#include <cstdint>

#include "util/recovery_epoch.h"

namespace slotkv {

// Identifies a freeze in the log of a migration's source. Of two seals of one slot from one source,
// the later has the greater position. Part of the disk and peer formats.
struct SealPosition {
  RecoveryEpoch recovery_epoch;
  uint64_t job_number = 0;  // On the source. Zero if the position is unknown.
  uint64_t attempt = 0;
  uint64_t freeze_count = 0;  // Of the job, including this freeze.

  friend auto operator<=>(const SealPosition&, const SealPosition&) = default;
};

}  // namespace slotkv
