#pragma once

// Lua 5.1 rehashes a table in one loop, which calls neither a hook nor the allocator, and which is
// quadratic in the keys that collide. Its API shows no collisions, so this file repeats the private
// layout of tables and the hash functions. ScriptLimiterTest checks them against the library.

#include <cstddef>
#include <cstdint>

namespace slotkv {

struct LuaValue {
  union {
    double number;
    const void* pointer;
  };
  int type;
};

struct LuaTableNode {
  LuaValue value;
  LuaValue key;
  const LuaTableNode* next;  // In the collision chain.
};

struct LuaTable {
  const void* next_object;
  uint8_t type;
  uint8_t collector_marks;
  uint8_t metamethod_flags;
  uint8_t log2_node_count;
  const LuaTable* metatable;
  const LuaValue* array;
  const LuaTableNode* nodes;
  const LuaTableNode* last_free_node;
  const void* next_gray_object;
  int array_size;
};

// Returns how many pairs of the hashed keys of `table` collide among `node_count` nodes, which is a
// power of two. Call it when Lua allocates those nodes, by which time the array part has grown. It
// omits the keys that leave a shrinking array part, which are too dense for long chains.
uint64_t count_key_collisions(const LuaTable& table, size_t node_count);

}  // namespace slotkv
