#pragma once

#include <deque>
#include <string>
#include <vector>

#include "simulation/blocking_client.h"
#include "simulation/machine.h"

namespace slotkv::simulation {

struct ClusterOptions {
  size_t shard_count = 1;
  uint64_t random_seed = 1;
  NodeSettings settings;
  // The number of hosts that the founders share. With three, each has one founder of every shard.
  // All start in the first of its two shared servers, but an outdated program in a server of its
  // own.
  size_t shared_host_count = 0;
  // Whether the empty machines share one more host.
  bool shares_last_host = false;
  // Whether the machines of each shard alternate between two zones, so that a suspension can need
  // two witnesses.
  bool has_two_zones = false;
  uint64_t max_log_percent = LogOptions().max_log_percent;  // Of the shared servers.
};

struct Shard {
  ShardId id;
  Slot pinned_slot;  // The last of its initial slots, which no scenario moves.
  // The first three found the shard. The fourth is empty, and a test may start and add it. If it
  // becomes a spare, it moves to the shard that it joins.
  std::vector<Machine*> machines;
};

// A whole cluster in one thread. After construction every founding node serves.
class Cluster {
 public:
  static constexpr size_t kFounderCount = 3;

  explicit Cluster(const ClusterOptions& options);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;

  World& get_world() { return world_; }
  Network& get_network() { return network_; }
  std::deque<Machine>& get_machines() { return machines_; }
  // Only the shared ones.
  std::deque<Host>& get_hosts() { return hosts_; }
  const std::vector<Shard>& get_shards() const { return shards_; }
  const Shard& get_shard_of(const Machine& machine) const;
  // Shard i initially owns the i-th of equal ranges.
  SlotRange get_initial_slots(size_t shard_index) const;

  // These inspect the nodes directly.

  // Returns the serving primary with the highest term, or null.
  static Machine* find_primary(const Shard& shard);
  // Returns a primary whose state owns `slot`, or null.
  Machine* find_owner(Slot slot) const;
  // Whether every machine has a program of the latest format version.
  bool is_upgraded() const;
  Machine& get_machine_at(std::string_view host);
  // Returns the machines in the committed membership of `primary`.
  std::vector<Machine*> list_members(const Machine& primary);
  // Returns the other machines of the shard of `machine` on which a process runs.
  std::vector<Machine*> list_running_peers(const Machine& machine) const;

  bool has_two_of_one_shard(const std::vector<Machine*>& machines) const;

  // Starts the empty `machine`, and makes it a spare with the map of `seed`.
  static void add_spare(Machine& machine, const Machine& seed);
  // Lists the running `machine` under the shard that it has joined.
  void update_shard_of(const Machine& machine);

  BlockingClient connect_to(Machine& machine) { return {world_, machine}; }

 private:
  void bootstrap_shards();

  World world_;
  Network network_{world_};
  std::deque<Host> hosts_;
  std::deque<Machine> machines_;
  std::vector<Shard> shards_;
};

// Returns "{tag}", which makes a key belong to `slot`.
std::string get_hash_tag(Slot slot);

// Returns the committed membership of the running `machine`.
const Membership& get_membership(const Machine& machine);
const Member* find_member_at(const Membership& membership, const Machine& machine);
// Appends the node ID, client endpoint and peer port of the running `machine` to `command`.
Command append_identity(Command command, const Machine& machine);

}  // namespace slotkv::simulation
