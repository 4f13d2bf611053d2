#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster.h"

namespace slotkv::simulation {

using testing::StartsWith;

// A simulated cluster of two shards, with a client on the first shard's primary and on one replica.
class ShardTest : public testing::Test {
 protected:
  static constexpr size_t kForeignSlot = 10000;

  explicit ShardTest(NodeSettings settings = {})
      : cluster({.shard_count = 2, .settings = std::move(settings)}) {}

  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  static std::string make_key(size_t slot_index, std::string_view name = "key") {
    return get_hash_tag(make_slot(slot_index)) + std::string(name);
  }
  static std::string format_moved(size_t slot_index, const Machine& machine) {
    return format_text("-MOVED {} {}:7000", slot_index, machine.get_name());
  }
  static std::string format_node_id(const Machine& machine) {
    return format_identifier(machine.get_services().log.get_node_id());
  }

  Machine& wait_for_new_primary() {
    const auto has_changed = [&] {
      const Machine* machine = Cluster::find_primary(shard);
      return machine != nullptr && machine != &primary;
    };
    SLOTKV_CHECK(world.run_until(has_changed, 10s));
    return *Cluster::find_primary(shard);
  }

  Cluster cluster;
  World& world = cluster.get_world();
  Network& network = cluster.get_network();
  const Shard& shard = cluster.get_shards()[0];
  Machine& primary = *shard.machines[0];
  Machine& replica = *shard.machines[1];
  Machine& other_replica = *shard.machines[2];
  Machine& foreign_primary = *cluster.get_shards()[1].machines[0];
  BlockingClient client = cluster.connect_to(primary);
  BlockingClient replica_client = cluster.connect_to(replica);
  const std::string key = make_key(1);
  const std::string other_key = make_key(2);
};

}  // namespace slotkv::simulation
