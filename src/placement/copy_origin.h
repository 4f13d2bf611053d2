#pragma once

#include <cstdint>

namespace slotkv {

// Why a shard holds keys that it does not serve. Of two copies with one version, a recovery
// prefers the later enumerator, because an owner can write without advancing its position. Part of
// the disk format.
enum class CopyOrigin : uint8_t {
  kPrepared,   // A migration's target has staged them.
  kHandedOff,  // A migration's source has retained them.
  kActivated,  // The shard served them until a recovery gave their slots to another.
};

}  // namespace slotkv
