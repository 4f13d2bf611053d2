#include "unit/clients/adjacent_allocations.h"

#include <array>
#include <functional>
#include <new>
#include <utility>

#include "util/byte_size.h"
#include "util/check.h"

namespace {

std::array<char, slotkv::kMiB> arena;
size_t used_bytes = 0;
bool is_arena_active = false;

}  // namespace

slotkv::AdjacentAllocations::AdjacentAllocations() { is_arena_active = true; }
slotkv::AdjacentAllocations::~AdjacentAllocations() { is_arena_active = false; }

void* operator new[](size_t size) {
  if (!is_arena_active) {
    return operator new(size);
  }
  SLOTKV_CHECK(used_bytes + size <= arena.size());
  return arena.data() + std::exchange(used_bytes, used_bytes + size);
}

void operator delete[](void* block) noexcept {
  if (std::less<>()(block, arena.begin()) || !std::less<>()(block, arena.end())) {
    operator delete(block);
  }
}

void operator delete[](void* block, size_t /*size*/) noexcept { operator delete[](block); }
