#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace slotkv {

// An opaque identifier that does not convert to identifiers of other kinds. Zero means "none".
template <typename Tag>
struct Identifier {
  uint64_t value = 0;

  explicit operator bool() const { return value != 0; }
  friend auto operator<=>(Identifier, Identifier) = default;
  friend size_t hash_value(Identifier id) { return id.value; }
};

// A position in a sequence that does not convert to positions in other sequences.
template <typename Tag>
struct Ordinal {
  uint64_t value = 0;

  constexpr Ordinal& operator++() {
    ++value;
    return *this;
  }
  friend constexpr Ordinal operator+(Ordinal base, uint64_t offset) {
    return {base.value + offset};
  }
  friend constexpr Ordinal operator-(Ordinal base, uint64_t offset) {
    return {base.value - offset};
  }
  friend constexpr uint64_t operator-(Ordinal last, Ordinal first) {
    return last.value - first.value;
  }
  friend auto operator<=>(Ordinal, Ordinal) = default;
};

// These three are drawn at random, so creating one needs no coordination.
using ClusterId = Identifier<struct ClusterIdTag>;
using ShardId = Identifier<struct ShardIdTag>;
using NodeId = Identifier<struct NodeIdTag>;

// Identifies one run of a process. Drawn at random, because a counter on disk could be old.
using IncarnationId = Identifier<struct IncarnationIdTag>;

// Increases whenever a member moves to another address. Zero until its first move.
using AddressEpoch = Ordinal<struct AddressEpochTag>;

// Identifies one node's part of a host's shared log. Drawn at random.
using SharedPartitionId = Identifier<struct SharedPartitionIdTag>;

// Identifies a client connection. Never reused within a process.
using ClientId = Identifier<struct ClientIdTag>;

// Counts a slot's changes of owner. Its first owner has epoch 1.
using SlotEpoch = Ordinal<struct SlotEpochTag>;

// Converts to and from the 40 hexadecimal digits that cluster clients expect. The first 16 digits
// are the value and the rest is derived from it, so a mistyped identifier does not parse.
std::string format_identifier(uint64_t value);
std::optional<uint64_t> parse_identifier(std::string_view text);

template <typename Tag>
std::string format_identifier(Identifier<Tag> id) {
  return format_identifier(id.value);
}

}  // namespace slotkv
