#pragma once

#include <map>

#include "simulation/actor.h"
#include "simulation/proxy_machine.h"
#include "simulation/pubsub_checker.h"

namespace slotkv::simulation {

// Keeps a subscriber on every machine and on a proxy, publishes in and outside transactions, and
// sets and renews holds in `slot`, which migrates.
class PubSubClient final : public Actor {
 public:
  PubSubClient(Cluster& cluster, Duration end_time, Slot slot);

  // Requires a converged cluster. Reports violations to the world.
  void check_deliveries(bool has_had_faults);
  size_t count_proxy_closes() const { return proxy_close_count_; }
  uint64_t count_deliveries() const { return delivery_count_; }

 private:
  struct Connection {
    std::shared_ptr<Socket> socket;
    size_t history_index = 0;
  };

  void run_step() override;
  void connect_subscribers();
  Connection connect_subscriber(SocketServer& server, ShardId shard_id);
  void record_snapshot_chunk(const Endpoint& recipient);
  void record_push(size_t history_index, const Reply& push);
  void send_plain_message(Machine& machine);
  void send_transaction(Machine& machine, bool is_rolled_back);
  void record_replies(uint64_t number, AcknowledgedMessage message, size_t reply_index,
                      const std::vector<Reply>& replies);
  void renew_hold(uint64_t number);
  std::string make_name(std::string_view name) const { return get_hash_tag(slot_).append(name); }

  Slot slot_;
  uint64_t next_number_ = 1;
  uint64_t delivery_count_ = 0;
  std::map<size_t, Connection> connections_;  // By machine index.
  PubSubHistory history_;
  ProxyMachine proxy_{cluster_};
  std::optional<Connection> proxy_connection_;
  bool was_upgraded_ = false;  // When `proxy_connection_` was opened. Otherwise it must be closed.
  size_t proxy_close_count_ = 0;
};

}  // namespace slotkv::simulation
