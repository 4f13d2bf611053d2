#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/connection.h"
#include "client/reply.h"
#include "util/endpoint.h"
#include "util/result.h"
#include "util/slot_set.h"

namespace slotkv::client {

struct MappedNode {
  Endpoint endpoint;
  std::string id;

  friend bool operator==(const MappedNode&, const MappedNode&) = default;
};

struct MappedShard {
  MappedNode primary;
  std::vector<MappedNode> replicas;
  SlotSet slots;

  // The primary comes first.
  std::vector<MappedNode> list_members() const;

  friend bool operator==(const MappedShard&, const MappedShard&) = default;
};

// One node's view of the slots' owners. It lacks the shards that own no slot.
class SlotMap {
 public:
  // Parses a CLUSTER SLOTS reply. A node listed without a host gets `default_host`.
  static Result<SlotMap> parse_reply(const Reply& reply, std::string_view default_host);

  const std::vector<MappedShard>& get_shards() const { return shards_; }

  // Returns null if `slot` has no owner.
  const MappedShard* find_owner(Slot slot) const {
    const uint16_t index = shard_indexes_[slot.value];
    return index == kNoShard ? nullptr : &shards_[index];
  }

  friend bool operator==(const SlotMap&, const SlotMap&) = default;

 private:
  static constexpr uint16_t kNoShard = UINT16_MAX;

  std::vector<MappedShard> shards_;
  std::vector<uint16_t> shard_indexes_ = std::vector<uint16_t>(kSlotCount, kNoShard);
};

Result<SlotMap> fetch_slot_map(Connection& connection);

struct Redirect {
  enum class Kind : uint8_t { kMoved, kAsk };

  Kind kind = Kind::kMoved;
  Slot slot;
  Endpoint endpoint;

  friend bool operator==(const Redirect&, const Redirect&) = default;
};

// Parses the text of an error reply such as "MOVED 3999 127.0.0.1:7001".
std::optional<Redirect> parse_redirect(std::string_view error_text);

}  // namespace slotkv::client
