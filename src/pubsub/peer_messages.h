#pragma once

// The messages of PeerChannel::kPubSub.

#include <variant>

#include "pubsub/feed_protocol.h"
#include "topology/cluster_map.h"
#include "util/peer_sender.h"

namespace slotkv {

// Asks the members of the sender's shard to log the events of `classes` while they are primary.
struct EventRequest {
  KeyEventFlags classes = 0;
  ExpiryConsumption consumption = ExpiryConsumption::kNoSubscriber;

  static constexpr size_t kVersion2FieldCount = 2;
  // With kCurrent, the member had delivered the log through this index.
  LogIndex consumed_index{UINT64_MAX};
  static constexpr size_t kVersion3FieldCount = 3;
  ExpiryConsumption field_consumption = ExpiryConsumption::kNoSubscriber;

  ExpiryConsumptions get_consumptions() const { return {consumption, field_consumption}; }
  bool is_valid() const { return get_consumptions().is_valid(); }
  friend bool operator==(EventRequest, EventRequest) = default;
};

// Asks the primary of `term` to log a replica's notifications, at most once for each `number`.
struct PublishRequest {
  ShardId shard_id;
  Term term;
  uint64_t number = 0;  // Increases with each new request of the process.
  std::string effects;
};

// Follows the commit of a PublishRequest, or its refusal.
struct PublishResponse {
  uint64_t run_id = 0;  // Of the recipient.
  uint64_t number = 0;
  std::string error;
};

// Reserves the index of a message that only format version 3 had.
template <size_t kIndex>
struct RetiredMessage {
  bool is_unused = false;

  static bool is_valid() { return false; }
};

struct PubSubPeerMessage {
  using Body =
      std::variant<RetiredMessage<0>, RetiredMessage<1>, RetiredMessage<2>, RetiredMessage<3>,
                   EventRequest, RetiredMessage<5>, RetiredMessage<6>, RetiredMessage<7>,
                   RetiredMessage<8>, FeedRequest, FeedResponse, PublishRequest, PublishResponse>;

  ClusterId cluster_id;
  uint64_t run_id = 0;  // Of the sending process.
  Body body;
};

class PubSubSender {
 public:
  PubSubSender(const ClusterMap& map, PeerSender& peers, uint64_t run_id)
      : map_(map), peers_(peers), run_id_(run_id) {}

  uint64_t get_run_id() const { return run_id_; }
  void send_message(const Endpoint& recipient, PubSubPeerMessage::Body body);

 private:
  const ClusterMap& map_;
  PeerSender& peers_;
  uint64_t run_id_;
};

// Whether the map lists the node, which is then neither a spare nor replaced.
inline bool is_listed_member(const ClusterMap& map, ShardId shard_id, NodeId node_id,
                             const NodeAddress& address) {
  const ShardRecord* shard = map.find_shard(shard_id);
  const NodeRecord* node = shard != nullptr ? shard->find_node(node_id) : nullptr;
  return node != nullptr && node->address == address;
}

// Returns the members of `shard`, with its primary first.
inline std::vector<Endpoint> list_feed_members(const ShardRecord& shard,
                                               Endpoint (NodeAddress::*get_endpoint)() const) {
  std::vector<Endpoint> members;
  for (const NodeRecord& node : shard.nodes) {
    members.insert(node.id == shard.primary_id ? members.begin() : members.end(),
                   (node.address.*get_endpoint)());
  }
  return members;
}

}  // namespace slotkv
