#include "util/huge_page.h"

#include <sys/mman.h>

#include "util/check.h"

namespace slotkv {

char* map_aligned_pages(size_t byte_count, int page_size_advice) {
  void* mapping = mmap(nullptr, byte_count + kHugePageBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  SLOTKV_CHECK(mapping != MAP_FAILED);
  // Keeping the highest aligned range makes successive ranges adjacent, so the kernel merges them.
  const size_t tail_bytes = reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  char* address = static_cast<char*>(mapping) + kHugePageBytes - tail_bytes;
  munmap(mapping, kHugePageBytes - tail_bytes);
  if (tail_bytes != 0) {
    munmap(address + byte_count, tail_bytes);
  }
  madvise(address, byte_count, page_size_advice);
  return address;
}

}  // namespace slotkv
