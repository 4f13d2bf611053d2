#include "topology/gossip.h"

#include <algorithm>

#include "topology/gossip_messages.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

using Reply = std::optional<GossipMessage::Body>;

std::string encode_message(const ClusterMap& map, GossipMessage::Body body,
                           FormatVersion max_version = kLatestFormatVersion) {
  return encode_value(GossipMessage{map.get_cluster_id(), std::move(body)}, max_version);
}

// A node of an earlier version gets records without their newer fields. Such a copy loses against
// the complete record in a merge, so digests restore the fields wherever it is forwarded.
FormatVersion get_peer_version(const PeerSender& peers, const Endpoint& peer) {
  return peers.find_peer_version(peer).value_or(kLatestFormatVersion);
}

std::vector<BucketDigest> list_digests(const ClusterMap& map, const MapBucketSet& buckets) {
  std::vector<BucketDigest> digests;
  for (size_t index = 0; index < kMapBucketCount; ++index) {
    if (buckets[index]) {
      digests.push_back({static_cast<uint8_t>(index), map.get_digest().get_bucket(index)});
    }
  }
  return digests;
}

MapBucketSet find_differing_buckets(const ClusterMap& map,
                                    const std::vector<BucketDigest>& digests) {
  MapBucketSet buckets;
  for (const auto [bucket_index, digest] : digests) {
    buckets[bucket_index] = digest != map.get_digest().get_bucket(bucket_index);
  }
  return buckets;
}

Reply handle_body(ClusterMap& map, const MapDelta& delta) {
  map.merge_delta(delta);
  return std::nullopt;
}

Reply handle_body(const ClusterMap& map, const GossipMessage::RootDigest& body) {
  if (body.digest == map.get_digest().get_root()) {
    return std::nullopt;
  }
  return GossipMessage::BucketDigests{list_digests(map, MapBucketSet().set())};
}

Reply handle_body(const ClusterMap& map, const GossipMessage::BucketDigests& body) {
  const MapBucketSet buckets = find_differing_buckets(map, body.digests);
  if (buckets.none()) {
    return std::nullopt;
  }
  return GossipMessage::BucketContents{list_digests(map, buckets), map.export_buckets(buckets)};
}

Reply handle_body(ClusterMap& map, const GossipMessage::BucketContents& body) {
  map.merge_delta(body.records);
  const MapBucketSet buckets = find_differing_buckets(map, body.digests);
  if (buckets.none()) {
    return std::nullopt;
  }
  return map.export_buckets(buckets);
}

// A node that `map` does not list gets the neighbors that it would have if it were listed.
std::vector<Endpoint> select_neighbors(const ClusterMap& map, NodeId local_node_id) {
  std::vector<std::pair<uint64_t, const NodeAddress*>> successors;
  for (const auto& [shard_id, shard] : map.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      if (node.id != local_node_id) {
        // The subtraction wraps around, which closes the ring.
        successors.emplace_back(node.id.value - local_node_id.value, &node.address);
      }
    }
  }
  std::ranges::sort(successors, {}, [](const auto& entry) { return entry.first; });
  std::vector<Endpoint> neighbors;
  for (size_t distance = 1; distance <= successors.size(); distance *= 2) {
    neighbors.push_back(successors[distance - 1].second->get_peer_endpoint());
  }
  return neighbors;
}

bool is_cluster_forming(const ClusterMap& map) {
  return 2 * std::ranges::count(map.get_shards(), 0,
                                [](const auto& entry) { return entry.second.term; }) >
         std::ssize(map.get_shards());
}

}  // namespace

std::optional<GossipMessage> Gossip::handle_message(const Endpoint& sender,
                                                    std::string_view message, MonotonicTime now) {
  std::optional<GossipMessage> decoded = decode_value<GossipMessage>(message);
  if (!decoded || !map_.get_cluster_id() || decoded->cluster_id != map_.get_cluster_id()) {
    return std::nullopt;
  }
  Reply reply = std::visit(
      [&]<typename Body>(const Body& body) -> Reply {
        if constexpr (std::is_same_v<Body, GossipMessage::ClockReport>) {
          clock_.merge_time(body.time, now);
        } else if constexpr (requires { handle_body(map_, body); }) {
          return handle_body(map_, body);
        }
        return std::nullopt;
      },
      decoded->body);
  if (reply) {
    peers_.send_message(sender, PeerChannel::kGossip,
                        encode_message(map_, std::move(*reply), get_peer_version(peers_, sender)));
  }
  return decoded;
}

void Gossip::flush_output(NodeId local_node_id, MonotonicTime now) {
  if (now < get_next_wakeup()) {
    return;
  }
  update_neighbors(local_node_id);
  if (!has_started_) {
    // The first map is almost entirely known to the neighbors, so digests replace its push.
    has_started_ = true;
    map_.take_changes();
    for (const Neighbor& neighbor : neighbors_) {
      send_digest_and_time(neighbor, now);
      if (is_cluster_forming(map_)) {
        break;  // Every exchange would then carry most of the map, in both directions.
      }
    }
    push_count_ = digest_count_ = random_();
    next_digest_time_ = now + Duration(1 + random_.draw_below(kGossipDigestInterval.count()));
  }
  if (now >= get_next_push_time()) {
    push_changes(now);
    next_push_time_ = now + kGossipPushInterval;
  }
  if (now >= next_digest_time_) {
    if (!neighbors_.empty()) {
      if (map_.find_shard_of_node(local_node_id) != nullptr) {
        send_digest_and_time(neighbors_[digest_count_++ % neighbors_.size()], now);
      } else {
        // A spare is nobody's neighbor, and may be added while all of its own neighbors are down.
        const std::vector<NodeRecord> members = map_.list_members();
        const NodeAddress& address = members[digest_count_++ % members.size()].address;
        send_digest_and_time({.endpoint = address.get_peer_endpoint()}, now);
      }
    }
    next_digest_time_ = now + kGossipDigestInterval;
  }
}

MonotonicTime Gossip::get_next_wakeup() const {
  if (!map_.get_cluster_id()) {
    return MonotonicTime::max();
  }
  return std::min(get_next_push_time(), next_digest_time_);
}

MonotonicTime Gossip::get_next_push_time() const {
  if (map_.has_changes()) {
    return next_push_time_;
  }
  return stale_neighbor_count_ > 0 ? std::max(next_push_time_, turn_time_.value_or(next_push_time_))
                                   : MonotonicTime::max();
}

void Gossip::join_group(std::shared_ptr<GossipGroup> group) {
  group_->remove_member(*this);
  group_ = std::move(group);
  group_->add_member(*this);
}

void Gossip::update_neighbors(NodeId local_node_id) {
  if (local_node_id == local_node_id_ && map_.get_membership_version() == membership_version_) {
    return;
  }
  local_node_id_ = local_node_id;
  membership_version_ = map_.get_membership_version();
  push_to_neighbors(stale_neighbor_count_, {});
  neighbors_.clear();
  for (Endpoint& endpoint : select_neighbors(map_, local_node_id)) {
    neighbors_.push_back({.endpoint = std::move(endpoint)});
  }
}

MapDelta Gossip::collect_changes() {
  if (!map_.has_changes()) {
    return {};
  }
  stale_neighbor_count_ = neighbors_.size();
  MapDelta changes = map_.take_changes();
  for (Neighbor& neighbor : neighbors_) {
    std::ranges::copy(changes.assignments, std::back_inserter(neighbor.unsent_assignments));
  }
  return changes;
}

void Gossip::share_assignments(const std::vector<AssignedRange>& assignments) {
  for (Gossip* member : group_->get_members()) {
    if (member == this || !member->has_started_ ||
        member->map_.get_cluster_id() != map_.get_cluster_id()) {
      continue;
    }
    const bool has_own_changes = member->map_.has_changes();
    for (const auto& [slots, assignment] : assignments) {
      member->map_.merge_assignment(slots, assignment);
    }
    if (!has_own_changes && member->map_.has_changes()) {
      member->collect_changes();  // The member would otherwise share them again.
      group_->record_shared_change();
    }
  }
}

void Gossip::push_changes(MonotonicTime now) {
  MapDelta changes = collect_changes();
  if (!changes.assignments.empty()) {
    share_assignments(changes.assignments);
  }
  size_t neighbor_count = stale_neighbor_count_;
  if (!group_->try_spend_burst(neighbor_count, now) && changes.shards.empty() &&
      changes.removed_shard_ids.empty()) {
    if (!turn_time_) {
      turn_time_ = group_->reserve_turn(now);
    }
    // Only assignments are kept for a later push.
    if (now < *turn_time_ && changes.spares.empty() && changes.removed_spare_ids.empty()) {
      return;
    }
    neighbor_count = std::min<size_t>(neighbor_count, kGossipMessagesPerInterval);
  }
  turn_time_.reset();
  push_to_neighbors(neighbor_count, std::move(changes));
}

void Gossip::push_to_neighbors(size_t neighbor_count, MapDelta changes) {
  stale_neighbor_count_ -= neighbor_count;
  std::map<FormatVersion, std::string> messages;
  for (size_t count = 0; count < neighbor_count; ++count) {
    Neighbor& neighbor = neighbors_[push_count_++ % neighbors_.size()];
    std::vector<AssignedRange> assignments = std::exchange(neighbor.unsent_assignments, {});
    // The first neighbor has waited longest, so it lacks every assignment that the others lack.
    if (count == 0) {
      changes.assignments = std::move(assignments);
    }
    const FormatVersion version = get_peer_version(peers_, neighbor.endpoint);
    std::string& message = messages[version];
    if (message.empty()) {
      message = encode_message(map_, changes, version);
    }
    peers_.send_message(neighbor.endpoint, PeerChannel::kGossip, message);
  }
}

void Gossip::send_digest_and_time(const Neighbor& neighbor, MonotonicTime now) {
  peers_.send_message(
      neighbor.endpoint, PeerChannel::kGossip,
      encode_message(map_, GossipMessage::RootDigest{map_.get_digest().get_root()}));
  peers_.send_message(neighbor.endpoint, PeerChannel::kGossip,
                      encode_message(map_, GossipMessage::ClockReport{clock_.get_time(now)}));
}

}  // namespace slotkv
