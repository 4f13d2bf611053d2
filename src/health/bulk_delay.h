#pragma once

#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

// The time that a working link or disk may need for `byte_count` bytes. It shows no slow host,
// because the same bytes would follow a primary to any other.
constexpr Duration compute_bulk_delay(size_t byte_count) {
  constexpr size_t kMinBytesPerMillisecond = 32 * kKiB;
  return Milliseconds(byte_count / kMinBytesPerMillisecond);
}

}  // namespace slotkv
