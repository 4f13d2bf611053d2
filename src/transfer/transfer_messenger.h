#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "topology/cluster_map.h"
#include "transfer/shard_route.h"
#include "transfer/transfer_environment.h"
#include "transfer/transfer_messages.h"
#include "util/byte_buffer.h"
#include "util/peer_sender.h"

namespace slotkv {

// Exchanges transfer messages with the primaries of other shards, and relays them on a replica.
class TransferMessenger {
 public:
  // `confirmed_peers` holds each message until its batch is committed. `peers` sends at once.
  TransferMessenger(const ClusterMap& cluster_map, PeerSender& confirmed_peers, PeerSender& peers,
                    const TransferEnvironment& environment)
      : cluster_map_(cluster_map),
        confirmed_peers_(confirmed_peers),
        peers_(peers),
        environment_(environment) {}

  // Sends on the selected path of the shard's ShardRoute. Does nothing if its primary is unknown.
  void send_to_primary(ShardId shard_id, TransferMessageBody body);
  // The same, without waiting for the commit of the open batch.
  void send_speculatively(ShardId shard_id, TransferMessageBody body);
  // Also sends to every member in the cluster map, since any of them may be the primary by now.
  void send_to_members(ShardId shard_id, TransferMessageBody body);
  // Also makes every replica relay the message, for one that cannot wait for a path's timeout.
  void send_on_all_paths(ShardId shard_id, TransferMessageBody body);
  // Returns when to call it again. Only for a primary.
  MonotonicTime send_due_probes(bool has_migrations);

  // Another node than the primary relays or drops the message. A primary queues it if it fits into
  // `max_bytes`, of which `deferred_bytes` are taken by chunks that give way to all but other
  // chunks. A message beyond `max_bytes`, such as one with a large element, is held alone.
  void receive_message(const Endpoint& sender, std::string_view bytes, uint64_t max_bytes,
                       uint64_t deferred_bytes);
  void handle_partial_message(const Endpoint& sender);
  // Removes the oldest queued message. Returns nullopt if it is malformed or for another shard. The
  // result's views point into `bytes`, which receives the message.
  std::optional<TransferMessage> dequeue_message(std::string& bytes);
  bool has_queued_messages() const { return !queue_.empty(); }
  size_t get_queued_bytes() const { return queued_bytes_; }

  // Drops the queued messages and frees the buffers.
  void release_buffers();

 private:
  struct QueuedMessage {
    Endpoint sender;
    std::string bytes;
    bool has_chunks = false;
  };

  // Returns the shard's route, and keeps probing it.
  const ShardRoute& use_route(ShardId shard_id);
  std::set<Endpoint> list_members(ShardId shard_id, const ShardRoute& route) const;
  TransferMessage make_message(ShardId shard_id, TransferMessageBody body, bool should_relay) const;
  void send_on_route(PeerSender& peers, ShardId shard_id, TransferMessageBody body);
  void send_message(PeerSender& peers, const Endpoint& recipient, const TransferMessage& message);
  void relay_message(const Endpoint& sender, TransferMessage message);

  const ClusterMap& cluster_map_;
  PeerSender& confirmed_peers_;
  PeerSender& peers_;
  const TransferEnvironment& environment_;
  std::map<ShardId, ShardRoute> routes_;
  MonotonicTime next_probe_time_ = MonotonicTime::max();  // The earliest of `routes_`.
  std::deque<QueuedMessage> queue_;
  size_t queued_bytes_ = 0;
  size_t queued_data_count_ = 0;  // The messages with chunks.
  ByteBuffer encoded_;
};

}  // namespace slotkv
