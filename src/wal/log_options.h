#pragma once

#include <cstdint>

#include "util/byte_size.h"
#include "wal/disk_request.h"

namespace slotkv {

struct LogOptions {
  Durability durability = Durability::kFsync;
  // Each segment is twice as large as its predecessor, so a node without data uses little disk.
  uint64_t min_segment_bytes = 256 * kKiB;
  uint64_t max_segment_bytes = 32 * kMiB;
  // Superseded segments of the maximum size that are kept for reuse.
  size_t max_recycled_segment_count = 16;
};

}  // namespace slotkv
