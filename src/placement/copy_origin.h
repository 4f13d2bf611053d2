#pragma once

#include <cstdint>

namespace slotkv {

// Why a shard holds keys that it does not serve. Of two copies with one slot epoch, a recovery
// prefers the later enumerator. Part of the disk format.
enum class CopyOrigin : uint8_t {
  kPrepared,   // A migration's target has staged them.
  kHandedOff,  // A migration's source has retained them.
  kActivated,  // The shard served them until a recovery gave their slots to another.
};

}  // namespace slotkv
