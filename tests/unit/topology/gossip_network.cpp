#include "unit/topology/gossip_network.h"

#include <algorithm>

namespace slotkv {

GossipNetwork::GossipNetwork(size_t shard_count, uint64_t random_seed) : random_(random_seed) {
  expected_map_.set_cluster_id(ClusterId{random_()});
  for (size_t index = 0; index < shard_count; ++index) {
    create_shard();
    expected_map_.merge_assignment({make_slot(index * kSlotCount / shard_count),
                                    make_slot((index + 1) * kSlotCount / shard_count - 1)},
                                   {SlotEpoch{1}, shard_ids_.back()});
  }
  for (SimulatedNode& node : nodes_) {
    node.map = expected_map_;
    node.gossip.flush_output(node.id, now_ + node.clock_offset);
  }
  run_for(kGossipDigestInterval);
  take_traffic();
}

void GossipNetwork::add_shard() {
  create_shard();
  std::for_each(nodes_.end() - 3, nodes_.end(), [&](auto& node) { node.map = expected_map_; });
}

void GossipNetwork::publish_delta(size_t node_index, const MapDelta& delta) {
  expected_map_.merge_delta(delta);
  nodes_[node_index].map.merge_delta(delta);
}

void GossipNetwork::publish_promotion(size_t node_index) {
  ShardRecord shard = *expected_map_.find_shard(shard_ids_[node_index / 3]);
  ++shard.term;
  shard.primary_id = nodes_[node_index].id;
  publish_delta(node_index, {.shards = {shard}});
}

void GossipNetwork::publish_handoff(size_t node_index, Slot slot) {
  const SlotAssignment assignment{expected_map_.get_assignment(slot).epoch + 1,
                                  shard_ids_[node_index / 3]};
  publish_delta(node_index, {.assignments = {{{slot, slot}, assignment}}});
}

void GossipNetwork::group_nodes(size_t node_count, size_t group_size) {
  std::shared_ptr<GossipGroup> group;
  for (size_t index = 0; index < node_count; ++index) {
    if (index % group_size == 0) {
      group = std::make_shared<GossipGroup>();
    }
    nodes_[index].gossip.join_group(group);
  }
}

void GossipNetwork::run_for(Duration duration) {
  for (const MonotonicTime end = now_ + duration; now_ < end;) {
    run_step();
  }
}

std::optional<Duration> GossipNetwork::run_until_converged(Duration timeout) {
  const auto is_stale = [&](const SimulatedNode& node) {
    return node.is_running &&
           node.map.get_digest().get_root() != expected_map_.get_digest().get_root();
  };
  for (const MonotonicTime start = now_; now_ - start <= timeout; run_step()) {
    if (std::ranges::none_of(nodes_, is_stale)) {
      return now_ - start;
    }
  }
  return std::nullopt;
}

Duration GossipNetwork::measure_clock_spread() const {
  std::vector<Duration> times;
  times.reserve(nodes_.size());
  for (const SimulatedNode& node : nodes_) {
    times.push_back(node.gossip.get_clock().get_time(now_ + node.clock_offset));
  }
  return std::ranges::max(times) - std::ranges::min(times);
}

size_t GossipNetwork::count_max_links() const {
  size_t link_count = 0;
  for (const SimulatedNode& node : nodes_) {
    link_count = std::max(link_count, node.recipients.size());
  }
  return link_count;
}

void GossipNetwork::SimulatedNode::send_parts(const Endpoint& recipient, PeerChannel channel,
                                              std::span<const std::string_view> parts) {
  SLOTKV_CHECK(channel == PeerChannel::kGossip && parts.size() == 1);
  recipients.insert(recipient.port);
  ++network.traffic_.message_count;
  network.traffic_.byte_count += parts[0].size();
  const SimulatedNode& destination = network.nodes_[recipient.port];
  if (destination.is_running && destination.partition == partition &&
      !network.random_.draw_boolean(network.loss_probability_)) {
    const Duration delay = network.random_.draw_boolean(0.5) ? 1ms : 2ms;
    network.messages_by_arrival_[network.now_ + delay].push_back(
        {index, recipient.port, std::string(parts[0])});
  }
}

void GossipNetwork::create_shard() {
  ShardRecord shard{.id = ShardId{random_()}, .term = 1};
  while (shard.nodes.size() < 3) {
    const auto index = static_cast<uint16_t>(nodes_.size());
    const SimulatedNode& node = nodes_.emplace_back(*this, index, NodeId{random_()});
    shard.nodes.push_back({node.id, {format_text("host-{:05}", index), 7000, index}});
  }
  shard.primary_id = shard.nodes[0].id;
  shard_ids_.push_back(shard.id);
  expected_map_.merge_shard(shard);
}

void GossipNetwork::run_step() {
  now_ += 1ms;
  if (const auto arrivals = messages_by_arrival_.extract(now_)) {
    for (const Message& message : arrivals.mapped()) {
      if (SimulatedNode& node = nodes_[message.recipient_index]; node.is_running) {
        node.gossip.handle_message({.port = message.sender_index}, message.bytes,
                                   now_ + node.clock_offset);
      }
    }
  }
  for (SimulatedNode& node : nodes_) {
    if (node.is_running && node.gossip.get_next_wakeup() <= now_ + node.clock_offset) {
      node.gossip.flush_output(node.id, now_ + node.clock_offset);
    }
  }
}

}  // namespace slotkv
