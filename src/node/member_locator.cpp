#include "node/member_locator.h"

#include "util/address_epoch.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kRunInterval = 250ms;
constexpr size_t kRendezvousShardCount = 2;
// If the whole cluster has moved, the seed is the only valid gossip neighbor at first.
constexpr Duration kSeedGossipDuration = 10s;

bool has_member_at(const ClusterMap& map, const Endpoint& endpoint) {
  return std::ranges::any_of(map.list_members(), [&](const NodeRecord& node) {
    return node.address.get_peer_endpoint() == endpoint;
  });
}

}  // namespace

void MemberLocator::send_body(const Endpoint& recipient, GossipMessage::Body body) {
  if (recipient != settings_.address.get_peer_endpoint()) {
    peers_.send_message(recipient, PeerChannel::kGossip,
                        encode_value(GossipMessage{map_.get_cluster_id(), std::move(body)}));
  }
}

void MemberLocator::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* location = std::get_if<GossipMessage::MemberLocation>(&body)) {
    log_.query_member_at(location->node_id, location->endpoint);
  } else if (const auto* query = std::get_if<GossipMessage::LocationQuery>(&body)) {
    std::map<NodeId, Endpoint>& endpoints = reported_endpoints_[query->shard_id];
    endpoints[query->node_id] = sender;
    if (query->shard_id == log_.get_shard_id()) {
      log_.query_member_at(query->node_id, sender);
    }
    for (const auto& [node_id, endpoint] : endpoints) {
      if (node_id != query->node_id) {
        send_body(sender, GossipMessage::MemberLocation{node_id, endpoint});
      }
    }
  }
}

std::vector<Endpoint> MemberLocator::list_rendezvous_nodes() const {
  std::vector<Endpoint> endpoints;
  if (settings_.rejoin_seed) {
    endpoints.push_back(settings_.rejoin_seed->get_peer_endpoint());
  }
  const std::map<ShardId, ShardRecord>& shards = map_.get_shards();
  auto shard = shards.upper_bound(log_.get_shard_id());
  for (size_t count = 0; count < std::min(kRendezvousShardCount, shards.size()); ++count, ++shard) {
    shard = shard == shards.end() ? shards.begin() : shard;
    for (const NodeRecord& node : shard->second.nodes) {
      endpoints.push_back(node.address.get_peer_endpoint());
    }
  }
  return endpoints;
}

void MemberLocator::send_queries() {
  const ShardRecord* shard = map_.find_shard(log_.get_shard_id());
  const Membership known{.members = log_.list_members()};
  // The primary decides about a move, and may have joined after this node's last entry.
  if (shard != nullptr && shard->find_node(log_.get_node_id()) != nullptr) {
    for (const NodeRecord& published : shard->nodes) {
      if (const Member* member = known.find_member(published.id);
          member == nullptr || !member->is_voter || member->address != published.address) {
        log_.query_member_at(published.id, published.address.get_peer_endpoint());
      }
    }
  }
  for (const Member& member : known.members) {
    if (member.id == log_.get_node_id() && get_move_id(member.address_epoch) != 0) {
      for (const Endpoint& endpoint : list_rendezvous_nodes()) {
        send_body(endpoint, GossipMessage::LocationQuery{log_.get_shard_id(), member.id});
      }
    }
  }
}

void MemberLocator::run_timers() {
  const MonotonicTime now = log_.get_running_time();
  if (now < next_run_time_ || !map_.get_cluster_id() || log_.find_removal_record()) [[likely]] {
    return;
  }
  next_run_time_ = now + kRunInterval;
  const bool has_new_seed = std::exchange(seed_, settings_.rejoin_seed) != settings_.rejoin_seed;
  if (has_new_seed || log_.find_primary() == nullptr) {
    seed_gossip_end_time_ = now + kSeedGossipDuration;
  }
  if (log_.find_primary() == nullptr) {
    send_queries();
  }
  if (settings_.rejoin_seed && (now < seed_gossip_end_time_ ||
                                !has_member_at(map_, settings_.rejoin_seed->get_peer_endpoint()))) {
    send_body(settings_.rejoin_seed->get_peer_endpoint(),
              GossipMessage::RootDigest{map_.get_digest().get_root()});
  }
}

}  // namespace slotkv
