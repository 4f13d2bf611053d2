#pragma once

#include "clients/feed_consumer.h"
#include "pubsub/feed_producer.h"
#include "pubsub/peer_messages.h"

namespace slotkv {

// Connects a node's FeedProducer and FeedConsumer to each other, to its peers and to the proxies.
// The consumer reads its own shard from this node, so a read here sees what a message announces.
class NodeFeeds final : private FeedTransport {
 public:
  NodeFeeds(NodeServices& node, ClientTable& clients, MessageDispatcher& dispatcher,
            PubSubSender& sender)
      : node_(node),
        clients_(clients),
        dispatcher_(dispatcher),
        sender_(sender),
        consumer_(*this, clients.get_subscriptions(), dispatcher, node.now.monotonic,
                  sender.get_run_id()) {
    clients.get_subscriptions().set_started_time({});
  }

  FeedConsumer& get_consumer() { return consumer_; }
  void handle_record_change(std::string_view name);
  // Serves the producer's requests and runs the consumer, until this node's subscribers have all
  // of its history. Returns whether it has confirmed a subscription.
  bool update_feeds();

  bool is_active() const { return consumer_.is_active() || node_.feeds.count_sessions() > 0; }
  MonotonicTime get_next_wakeup() const {
    return std::min(consumer_.get_next_wakeup(), node_.feeds.get_next_wakeup());
  }

 private:
  std::vector<FeedSource> list_sources(bool needs_cluster_messages) const override;
  std::optional<FeedScope> get_remote_scope(bool needs_cluster_messages) const override {
    return needs_cluster_messages ? std::optional(FeedScope::kClusterMessages) : std::nullopt;
  }
  std::set<ShardId> list_removed_shard_ids() const override {
    return node_.cluster_map.get_removed_shard_ids();
  }
  bool send_request(const Endpoint& member, const FeedRequest& request) override;
  void send_response(const ConsumerAddress& address, FeedResponse response);
  void count_started_subscriptions();
  void adopt_map_changes();
  FeedStatus get_status() const;

  NodeServices& node_;
  ClientTable& clients_;
  MessageDispatcher& dispatcher_;
  PubSubSender& sender_;
  FeedConsumer consumer_;
  uint64_t map_version_ = UINT64_MAX;
  size_t shard_count_ = 0;
  size_t removed_shard_count_ = 0;
  bool is_catalog_complete_ = true;
  bool has_new_dependencies_ = true;
  bool has_local_request_ = false;
  std::vector<ShardId> outdated_shard_ids_;
};

}  // namespace slotkv
