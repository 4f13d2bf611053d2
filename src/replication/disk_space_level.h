#pragma once

#include <cstdint>

namespace slotkv {

// How much free disk space a node has besides the space for its next checkpoint.
enum class DiskSpaceLevel : uint8_t {
  kSufficient,
  // Less than min-free-disk-space. Writes that add data need a quorum without this node.
  kLow,
  // Hardly any. Unless the shard needs this node, it neither leads nor receives entries.
  kCritical,
};

}  // namespace slotkv
