#pragma once

#include <cstddef>

#include "util/byte_size.h"

namespace slotkv {

inline constexpr size_t kHugePageBytes = 2 * kMiB;

// Maps `byte_count` zeros, a multiple of kHugePageBytes, at an address that is one too.
// `page_size_advice` is MADV_HUGEPAGE or MADV_NOHUGEPAGE. Aborts if the system is out of memory.
char* map_aligned_pages(size_t byte_count, int page_size_advice);

}  // namespace slotkv
