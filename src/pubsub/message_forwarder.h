#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "pubsub/peer_messages.h"
#include "util/retry_backoff.h"

namespace slotkv {

struct PubSubStatistics;

// The node's situation during one batch.
struct PubSubEnvironment {
  MonotonicTime now;
  NodeId node_id;
  ShardId shard_id;
  // On a primary, the position through which it has forwarded the log's messages.
  std::optional<LogPosition> forwarded_position;
};

// Publishers forward only to the members that the map lists, and so to no spare or replaced node.
inline bool is_message_recipient(const ClusterMap& map, ShardId shard_id, NodeId node_id,
                                 const NodeAddress& address) {
  const ShardRecord* shard = map.find_shard(shard_id);
  const NodeRecord* node = shard != nullptr ? shard->find_node(node_id) : nullptr;
  return node != nullptr && node->address == address;
}

// Sends the messages that are published on this node to the nodes whose filters match them. It
// follows the filters only while this node publishes, and only those of its own shard as long as
// all messages are sharded.
class MessageForwarder {
 public:
  // Limits on the bytes that peers have not acknowledged. Messages beyond them are dropped.
  static constexpr uint64_t kMaxPeerBytes = 32 * kMiB;
  static constexpr uint64_t kMaxTotalBytes = 256 * kMiB;
  // Publishers wait while a peer or feed is this far behind, unless it has made no progress for the
  // timeout.
  static constexpr uint64_t kCongestionBytes = 4 * kMiB;
  static constexpr Duration kProgressTimeout = 250ms;
  // A recipient acknowledges whenever it has received this much.
  static constexpr uint64_t kAcknowledgementBytes = 64 * kKiB;

  MessageForwarder(const ClusterMap& map, const PubSubEnvironment& environment,
                   PubSubSender& sender, PubSubStatistics& statistics)
      : map_(map), environment_(environment), sender_(sender), statistics_(statistics) {}

  // Must precede the next two functions for each message.
  void follow_recipients(const PublishedMessage& message);
  bool may_reach_own_shard(const PublishedMessage& message) const;
  // A primary passes false for `includes_own_shard`, because its replicas read its log.
  void forward_messages(std::string_view effects, const MessageOrigin& origin,
                        bool includes_own_shard);
  // Whether messages wait for the filter of `endpoint`.
  bool has_backlog(const Endpoint& endpoint) const {
    const auto peer = peers_.find(endpoint);
    return peer != peers_.end() && !peer->second.filter &&
           std::max(peer->second.backlog_index, backlog_begin_) < get_backlog_end();
  }
  // Whether publishers should wait for a peer that is behind, but makes progress.
  bool is_congested() const { return environment_.now < congestion_end_; }

  void handle_update(const Endpoint& endpoint, uint64_t run_id, const FilterUpdate& update);
  void handle_acknowledgement(const Endpoint& endpoint,
                              const BatchAcknowledgement& acknowledgement);
  void handle_receipt(const Endpoint& endpoint, uint64_t run_id, const DependencyReceipt& receipt);
  void handle_disconnect(const Endpoint& endpoint);
  void run_timers();
  MonotonicTime get_next_wakeup() const { return next_wakeup_; }

 private:
  struct Peer {
    ShardId shard_id;
    std::optional<ChannelFilter> filter;
    FilterRequest filter_id;
    MonotonicTime request_time;
    RetryBackoff backoff{25ms, 200ms};  // Of the requests while `filter` is unknown.
    uint64_t backlog_index = 0;  // While `filter` is unknown, the first batch that it has missed.
    uint64_t sent_offset = 0;
    uint64_t acknowledged_offset = 0;
    MonotonicTime progress_time;
    uint64_t dependency_digest = 0;  // Of the last receipt from the process in `filter_id`.
    size_t removed_shard_count = 0;  // In the last RemovedShards for that process.

    // The bytes for which an acknowledgement is overdue.
    uint64_t get_queued_bytes() const {
      return subtract_saturating(sent_offset - acknowledged_offset, kAcknowledgementBytes);
    }
  };
  struct BacklogBatch {
    std::string effects;
    uint64_t dependency_digest = 0;
    MessageOrigin origin;
    bool includes_own_shard = false;
    MonotonicTime time;
  };

  void update_peers();
  void discard_filter(Peer& peer);
  void expire_lease_if_due(Peer& peer);
  void request_filter(const Endpoint& endpoint, Peer& peer);
  MonotonicTime get_request_deadline(const Peer& peer) const;
  void send_matching_messages(const Endpoint& endpoint, Peer& peer, std::string_view effects,
                              uint64_t dependency_digest, const MessageOrigin& origin);
  void update_congestion();
  void trim_backlog();
  uint64_t get_backlog_end() const { return backlog_begin_ + backlog_.size(); }

  const ClusterMap& map_;
  const PubSubEnvironment& environment_;
  PubSubSender& sender_;
  PubSubStatistics& statistics_;

  // Until these times, peers_ includes the members of this shard, and those of all shards.
  MonotonicTime shard_scope_end_ = MonotonicTime::min();
  MonotonicTime cluster_scope_end_ = MonotonicTime::min();
  uint64_t membership_version_ = 0;
  std::map<Endpoint, Peer> peers_;
  std::vector<const Peer*> shard_peers_;

  std::deque<BacklogBatch> backlog_;  // For the peers whose filters are unknown.
  uint64_t backlog_begin_ = 0;
  size_t backlog_bytes_ = 0;

  uint64_t max_sent_offset_ = 0;
  uint64_t lease_count_ = 0;
  uint64_t total_queued_bytes_ = 0;
  MonotonicTime congestion_end_ = MonotonicTime::min();
  MonotonicTime next_wakeup_ = MonotonicTime::max();
};

}  // namespace slotkv
