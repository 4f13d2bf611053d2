#pragma once

// The RDB encoding of a stream's entries. A *node* is the 16-byte ID of its first entry and a
// listpack with these items:
//
//   live count, deleted count, name count, names..., 0
//   and for each entry: flags, the two differences from the node's ID, its values or else a field
//   count and its names and values, and the number of its earlier items

#include <cstdint>

namespace slotkv {

inline constexpr uint64_t kRdbDeletedEntryFlag = 1;
inline constexpr uint64_t kRdbSharedNamesFlag = 2;  // The entry has the node's field names.

}  // namespace slotkv
