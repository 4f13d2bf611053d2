#include "topology/membership_check.h"

#include "topology/gossip_messages.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kMaxWitnessShardCount = 2;
constexpr Duration kRequestInterval = 20ms;

}  // namespace

void MembershipCheck::start_check(ShardId shard_id, NodeId node_id, MonotonicTime deadline) {
  const std::map<ShardId, ShardRecord>& shards = map_.get_shards();
  if (shard_id_ || !shards.contains(shard_id)) [[likely]] {
    return;
  }
  shard_id_ = shard_id;
  deadline_ = deadline;
  needs_all_witnesses_ = shards.size() == 1;
  auto position = shards.find(shard_id);
  for (size_t count = std::clamp<size_t>(shards.size() - 1, 1, kMaxWitnessShardCount); count > 0;
       --count) {
    position = std::next(position) == shards.end() ? shards.begin() : std::next(position);
    for (const NodeRecord& node : position->second.nodes) {
      if (node.id != node_id) {
        witnesses_.push_back(node.address.get_peer_endpoint());
      }
    }
  }
}

void MembershipCheck::handle_message(const Endpoint& sender, std::string_view message) {
  if (!is_pending()) [[likely]] {
    return;
  }
  const std::optional<GossipMessage> decoded = decode_value<GossipMessage>(message);
  const bool is_answer = decoded && decoded->cluster_id == map_.get_cluster_id() &&
                         std::holds_alternative<GossipMessage::BucketContents>(decoded->body);
  if (is_answer && std::erase(witnesses_, sender) > 0 && !needs_all_witnesses_) {
    witnesses_.clear();
  }
}

void MembershipCheck::run_timers(MonotonicTime now) {
  if (now < get_next_wakeup()) [[likely]] {
    return;
  }
  if (now >= deadline_) {
    log_warning("serving although {} has not confirmed that this node is still in the cluster",
                format_endpoint(witnesses_.front()));
    witnesses_.clear();
    return;
  }
  // A digest that matches no bucket makes the receiver answer with the bucket's contents.
  const size_t bucket_index = get_shard_bucket(shard_id_);
  const BucketDigest digest{static_cast<uint8_t>(bucket_index),
                            ~map_.get_digest().get_bucket(bucket_index)};
  const std::string request =
      encode_value(GossipMessage{map_.get_cluster_id(), GossipMessage::BucketDigests{{digest}}});
  for (const Endpoint& witness : witnesses_) {
    peers_.send_message(witness, PeerChannel::kGossip, request);
  }
  next_request_time_ = now + kRequestInterval;
}

}  // namespace slotkv
