#pragma once

// The containers in which Redis and Valkey store small collections.

#include <functional>
#include <string_view>

#include "storage/table/entry.h"

namespace slotkv {

// Leaves space for the framing and the neighbors of an element of the maximum size.
inline constexpr size_t kMaxRdbContainerBytes = 2 * kMaxValueBytes;

using CompactItemVisitor = std::function<void(std::string_view)>;

// Each visits the items of untrusted `bytes` in order, with integers as decimal text. Returns false
// if `bytes` is malformed, possibly after visiting some items.
[[nodiscard]] bool decode_listpack(std::string_view bytes, const CompactItemVisitor& visitor);
[[nodiscard]] bool decode_ziplist(std::string_view bytes, const CompactItemVisitor& visitor);
[[nodiscard]] bool decode_zipmap(std::string_view bytes, const CompactItemVisitor& visitor);
[[nodiscard]] bool decode_intset(std::string_view bytes, const CompactItemVisitor& visitor);

}  // namespace slotkv
