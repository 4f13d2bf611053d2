#pragma once

#include <cstddef>

#include "util/byte_size.h"

namespace slotkv {

inline constexpr size_t kHugePageBytes = 2 * kMiB;

// Maps kHugePageBytes of zeros, aligned to their size. `page_size_advice` is MADV_HUGEPAGE or
// MADV_NOHUGEPAGE. Aborts if the system is out of memory.
char* map_huge_page_range(int page_size_advice);
void unmap_huge_page_range(void* address);

}  // namespace slotkv
