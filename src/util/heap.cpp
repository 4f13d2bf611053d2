#include "util/heap.h"

#include <cstdint>

// Null in programs that are linked without jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size,
                                     void* new_value, size_t new_size);

namespace slotkv {

void start_allocator_thread() {
  if (bool is_enabled = true; mallctl != nullptr) {
    mallctl("background_thread", nullptr, nullptr, &is_enabled, sizeof(is_enabled));
  }
}

void release_free_heap_pages() {
  if (mallctl != nullptr) {
    mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);  // 4096 is MALLCTL_ARENAS_ALL.
  }
}

size_t read_heap_bytes() {
  size_t heap_bytes = 0;
  if (mallctl != nullptr) {
    uint64_t epoch = 0;  // Writing it refreshes jemalloc's statistics.
    size_t value_size = sizeof(heap_bytes);
    mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
    mallctl("stats.allocated", &heap_bytes, &value_size, nullptr, 0);
  }
  return heap_bytes;
}

}  // namespace slotkv
