#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "topology/gossip.h"

namespace slotkv {

struct GossipTraffic {
  uint64_t message_count = 0;
  uint64_t byte_count = 0;
};

// Runs one ClusterMap and one Gossip per node, in steps of 1 ms. A message takes 1 or 2 ms. Shard
// `s` consists of the nodes 3s to 3s + 2, and a node's peer port is its index.
class GossipNetwork {
 public:
  GossipNetwork(size_t shard_count, uint64_t random_seed);

  size_t count_nodes() const { return nodes_.size(); }
  Random& get_random() { return random_; }
  // The merge of everything that was published.
  const ClusterMap& get_expected_map() const { return expected_map_; }
  ShardId get_shard_id(size_t shard_index) const { return shard_ids_[shard_index]; }

  // Starts a shard that only its own nodes know about.
  void add_shard();
  void publish_delta(size_t node_index, const MapDelta& delta);
  // Each publishes the change at `node_index`, on behalf of that node's shard.
  void publish_promotion(size_t node_index);
  void publish_handoff(size_t node_index, Slot slot);

  // Puts each `group_size` consecutive nodes of the first `node_count` into one GossipGroup.
  void group_nodes(size_t node_count, size_t group_size);
  void stop_node(size_t node_index) { nodes_[node_index].is_running = false; }
  void set_partition(size_t node_index, int partition) { nodes_[node_index].partition = partition; }
  void advance_clock(size_t node_index, Duration step) { nodes_[node_index].clock_offset += step; }
  void set_loss_probability(double probability) { loss_probability_ = probability; }

  void run_for(Duration duration);
  // Returns the time until every running node has the expected map, or nullopt after `timeout`.
  std::optional<Duration> run_until_converged(Duration timeout);

  // The totals of all nodes since the last call.
  GossipTraffic take_traffic() { return std::exchange(traffic_, {}); }
  // The largest number of distinct recipients of one node.
  size_t count_max_links() const;
  // The largest difference between two nodes' GossipClock.
  Duration measure_clock_spread() const;

 private:
  struct SimulatedNode : PeerSender {
    SimulatedNode(GossipNetwork& owner, uint16_t node_index, NodeId node_id)
        : network(owner), index(node_index), id(node_id), gossip(map, *this, node_id.value) {}
    void send_parts(const Endpoint& recipient, PeerChannel channel,
                    std::span<const std::string_view> parts) override;

    GossipNetwork& network;
    uint16_t index;
    NodeId id;
    bool is_running = true;
    int partition = 0;
    Duration clock_offset{};
    std::set<uint16_t> recipients;
    ClusterMap map;
    Gossip gossip;
  };

  struct Message {
    uint16_t sender_index = 0;
    uint16_t recipient_index = 0;
    std::string bytes;
  };

  void create_shard();
  void run_step();

  Random random_;
  MonotonicTime now_;
  double loss_probability_ = 0;
  ClusterMap expected_map_;
  std::vector<ShardId> shard_ids_;
  std::deque<SimulatedNode> nodes_;
  std::map<MonotonicTime, std::vector<Message>> messages_by_arrival_;
  GossipTraffic traffic_;
};

}  // namespace slotkv
