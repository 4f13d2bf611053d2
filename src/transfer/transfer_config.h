#pragma once

#include <cstddef>

#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

struct TransferConfig {
  // An open import rolls back this long after its last source has left.
  Duration import_grace = 5s;
  // An open import rolls back after this long without a newly applied command.
  Duration import_idle_timeout = 30s;
  // The migration data, and the import input, that one loop iteration processes.
  size_t max_bytes_per_iteration = 256 * kKiB;
};

}  // namespace slotkv
