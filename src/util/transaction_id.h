#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace slotkv {

// Names one attempt of a cross-shard transaction.
struct TransactionId {
  uint64_t origin = 0;    // Drawn at random by the proxy, and secret.
  uint64_t sequence = 0;  // Never reused within `origin`.

  friend auto operator<=>(TransactionId, TransactionId) = default;
  friend size_t hash_value(TransactionId id) { return id.origin + id.sequence; }
};

}  // namespace slotkv
