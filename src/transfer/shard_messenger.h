#pragma once

#include <deque>
#include <map>
#include <string>

#include "topology/cluster_map.h"
#include "transfer/transfer_environment.h"
#include "transfer/transfer_messages.h"
#include "util/byte_buffer.h"
#include "util/peer_sender.h"

namespace slotkv {

// Exchanges transfer messages with the primaries of other shards.
class ShardMessenger {
 public:
  ShardMessenger(const ClusterMap& cluster_map, PeerSender& peers,
                 const TransferEnvironment& environment)
      : cluster_map_(cluster_map), peers_(peers), environment_(environment) {}

  // Sends to the node that has sent the shard's message with the highest term, if there is one.
  void send_to_primary(ShardId shard_id, TransferMessageBody body);
  // Also sends to every member in the cluster map, since any of them may be the primary by now.
  void send_to_members(ShardId shard_id, TransferMessageBody body);

  // Drops the message if the queue is full.
  void enqueue_message(const Endpoint& sender, std::string_view bytes);
  // Removes the oldest queued message. Returns nullopt if it is malformed or for another shard. The
  // result's views are valid until the next call.
  std::optional<TransferMessage> dequeue_message();
  bool has_queued_messages() const { return !queue_.empty(); }
  size_t get_queued_bytes() const { return queued_bytes_; }

  // Drops the queued messages and frees the buffers.
  void release_buffers();

 private:
  struct QueuedMessage {
    Endpoint sender;
    std::string bytes;
  };
  struct KnownPrimary {
    uint64_t term = 0;
    Endpoint endpoint;
  };

  std::string_view encode_message(ShardId shard_id, TransferMessageBody body);

  const ClusterMap& cluster_map_;
  PeerSender& peers_;
  const TransferEnvironment& environment_;
  std::map<ShardId, KnownPrimary> primaries_;
  std::deque<QueuedMessage> queue_;
  size_t queued_bytes_ = 0;
  std::optional<QueuedMessage> dequeued_;
  ByteBuffer encoded_;
};

}  // namespace slotkv
