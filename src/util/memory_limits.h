#pragma once

#include <cstdint>

#include "util/byte_size.h"

namespace slotkv {

// The most elements that one command can be allowed to collect in its working memory.
inline constexpr size_t kMaxCollectedElementCount = size_t{1} << 23;

struct MemoryLimits {
  uint64_t max_memory_bytes = 4 * kGiB;
  uint64_t import_budget_bytes = kGiB;  // Set aside from max_memory_bytes.

  // The memory that served keys may use.
  uint64_t get_serving_bytes() const {
    return max_memory_bytes > import_budget_bytes ? max_memory_bytes - import_budget_bytes : 0;
  }
  // The part of the import budget for staged data. The rest is for buffered input.
  uint64_t get_staging_bytes() const { return import_budget_bytes - import_budget_bytes / 8; }
  friend bool operator==(const MemoryLimits&, const MemoryLimits&) = default;
};

}  // namespace slotkv
