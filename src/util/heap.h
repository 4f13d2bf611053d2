#pragma once

#include <cstddef>

namespace slotkv {

// Starts jemalloc's thread, which returns freed pages to the kernel in an idle process too.
void start_allocator_thread();
// Returns them now, instead of within ten seconds.
void release_free_heap_pages();
// Zero without jemalloc.
size_t read_heap_bytes();

}  // namespace slotkv
