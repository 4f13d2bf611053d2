#pragma once

#include "simulation/proxy_machine.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {

using testing::HasSubstr;

// A simulated cluster of two shards, with a proxy and two of its clients.
class ProxyTest : public ShardTest {
 protected:
  explicit ProxyTest(ProxySettings settings = {}) : proxy(cluster, std::move(settings)) {
    world.run_for(100ms);
  }

  const ProxyStatistics& get_statistics() const { return proxy.get_services().statistics; }
  static uint64_t count_calls(const Machine& machine, std::string_view name) {
    return machine.get_services()
        .statistics.commands[find_command(name) - get_command_table().data()]
        .call_count;
  }

  // Returns the replica of the first shard that gets the proxy's reads.
  Machine& find_reader() {
    BlockingClient reader = proxy.connect();
    reader.run_command({"READONLY"});
    const uint64_t old_count = count_calls(replica, "exists");
    reader.run_command({"EXISTS", key});
    return count_calls(replica, "exists") > old_count ? replica : other_replica;
  }

  void start_migration(size_t slot_index) {
    Machine& source = *cluster.find_owner(make_slot(slot_index));
    const std::string slot = std::to_string(slot_index);
    ASSERT_EQ(cluster.connect_to(source).run_command(
                  {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE",
                   format_node_id(&source == &primary ? foreign_primary : primary)}),
              "OK");
  }
  void migrate_slot(size_t slot_index) {
    start_migration(slot_index);
    world.run_for(500ms);
  }
  // The proxy hears nothing from its seeds, and so learns of no migration.
  void hold_seed_links(const Machine* excluded = nullptr) {
    for (const Machine* machine : {&primary, &replica, &other_replica}) {
      if (machine != excluded) {
        proxy.hold_link(*machine);
      }
    }
  }
  void transfer_leadership(Machine& successor) {
    ASSERT_EQ(cluster.connect_to(successor).run_command({"CLUSTER", "FAILOVER"}), "OK");
    world.run_for(500ms);
    ASSERT_EQ(Cluster::find_primary(shard), &successor);
  }

  ProxyMachine proxy;
  BlockingClient application = proxy.connect();
  BlockingClient other_application = proxy.connect();
  const std::string foreign_key = make_key(kForeignSlot);
};

}  // namespace slotkv::simulation
