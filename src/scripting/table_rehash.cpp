#include "scripting/table_rehash.h"

#include <bit>
#include <cmath>
#include <lua.hpp>
#include <span>
#include <vector>

namespace slotkv {
namespace {

static_assert(LUA_VERSION_NUM == 501);

struct LuaString {
  const void* next_object;
  uint8_t type;
  uint8_t collector_marks;
  uint8_t reserved_word_index;
  uint32_t hash;
};

uint32_t compute_node_index(const LuaValue& key, uint32_t max_index) {
  if (key.type == LUA_TSTRING) {
    return static_cast<const LuaString*>(key.pointer)->hash & max_index;
  }
  if (key.type == LUA_TBOOLEAN) {
    return 0;  // There are only two.
  }
  if (key.type == LUA_TNUMBER && key.number == 0) {
    return 0;  // Also with a negative sign.
  }
  const uint64_t bits = key.type == LUA_TNUMBER
                            ? std::bit_cast<uint64_t>(key.number)
                            : static_cast<uint32_t>(reinterpret_cast<uintptr_t>(key.pointer));
  return static_cast<uint32_t>(bits + (bits >> 32)) % (max_index | 1);
}

bool is_array_index(const LuaValue& key, int array_size) {
  return key.type == LUA_TNUMBER && key.number >= 1 && key.number <= array_size &&
         key.number == std::floor(key.number);
}

}  // namespace

uint64_t count_key_collisions(const LuaTable& table, size_t node_count) {
  std::vector<uint32_t> chain_lengths(node_count);
  uint64_t collision_count = 0;
  for (const LuaTableNode& node : std::span(table.nodes, size_t{1} << table.log2_node_count)) {
    if (node.value.type != LUA_TNIL && !is_array_index(node.key, table.array_size)) {
      collision_count += chain_lengths[compute_node_index(node.key, node_count - 1)]++;
    }
  }
  return collision_count;
}

}  // namespace slotkv
