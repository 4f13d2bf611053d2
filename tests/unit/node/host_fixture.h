#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster.h"
#include "topology/cluster_map.h"

namespace slotkv::simulation {

// Three shards on three hosts, each of which starts with one primary.
class HostFixture : public testing::Test {
 protected:
  static constexpr size_t kHostCount = 3;
  using HostCounts = std::array<int, kHostCount>;

  explicit HostFixture(uint64_t random_seed = 1)
      : cluster({.shard_count = kHostCount, .random_seed = random_seed}) {
    for (size_t host = 0; host < kHostCount; ++host) {
      configure_host(host, "host-id", std::to_string(host));
      for (Machine* node : list_nodes(host)) {
        node->get_startup_settings().profile.host_id = std::to_string(host);
      }
    }
    world.run_for(1s);
    initial_term_sum_ = count_elections();
  }

  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  Machine& get_node(size_t shard_index, size_t host) {
    return *cluster.get_shards()[shard_index]
                .machines[(kHostCount + host - shard_index) % kHostCount];
  }
  std::array<Machine*, kHostCount> list_nodes(size_t host) {
    return {&get_node(0, host), &get_node(1, host), &get_node(2, host)};
  }
  void configure_host(size_t host, const std::string& name, const std::string& value) {
    for (Machine* node : list_nodes(host)) {
      ASSERT_EQ(cluster.connect_to(*node).run_command({"CONFIG", "SET", name, value}), "OK");
    }
  }
  void configure_cluster(const std::string& name, const std::string& value) {
    for (size_t host = 0; host < kHostCount; ++host) {
      configure_host(host, name, value);
    }
  }

  // Writes to each of the first `shard_count` shards every 20 ms.
  void run_writes(Duration duration, size_t shard_count = kHostCount) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      for (const Shard& shard : std::span(cluster.get_shards()).first(shard_count)) {
        if (Machine* primary = Cluster::find_primary(shard)) {
          const auto key = std::pair(primary, primary->get_services().log.get_term());
          BlockingClient& writer = writers_.try_emplace(key, world, *primary).first->second;
          writer.send_command({"INCR", get_hash_tag(shard.pinned_slot)});
        }
      }
      world.run_for(20ms);
    }
  }

  // These two read the map of a node on the last host.
  HostCounts count_primaries() {
    return count_nodes(
        [](const auto& shard, const auto& node) { return node.id == shard.primary_id; });
  }
  HostCounts count_serving_nodes() {
    return count_nodes([](const auto& /*shard*/, const auto& node) { return node.is_serving; });
  }
  uint64_t count_elections() {
    uint64_t term_sum = 0;
    for (const Machine* node : list_nodes(kHostCount - 1)) {
      term_sum += node->get_services().log.get_term().value;
    }
    return term_sum - initial_term_sum_;
  }
  std::string read_info(Machine& node) {
    return cluster.connect_to(node).run_command({"INFO", "replication"});
  }

  Cluster cluster;
  World& world = cluster.get_world();

 private:
  HostCounts count_nodes(bool (*predicate)(const ShardRecord&, const NodeRecord&)) {
    HostCounts counts{};
    for (const auto& [id, shard] :
         get_node(0, kHostCount - 1).get_services().cluster_map.get_shards()) {
      for (const NodeRecord& node : shard.nodes) {
        counts.at(std::stoul(node.get_host())) += predicate(shard, node) ? 1 : 0;
      }
    }
    return counts;
  }

  uint64_t initial_term_sum_ = 0;
  std::map<std::pair<Machine*, Term>, BlockingClient> writers_;
};

}  // namespace slotkv::simulation
