#pragma once

#include <map>

#include "clients/feed_consumer.h"
#include "proxy/proxy_services.h"
#include "proxy/resp_text.h"

namespace slotkv {

// Runs a proxy's FeedConsumer, whose requests are PUBSUB FEED commands on one circuit per member.
class ProxyFeeds final : private FeedTransport {
 public:
  ProxyFeeds(ProxyServices& proxy, MessageDispatcher& dispatcher)
      : proxy_(proxy),
        dispatcher_(dispatcher),
        consumer_(*this, proxy.clients.get_subscriptions(), dispatcher, proxy.now,
                  proxy.client_statistics.run_id) {}

  void handle_route_change() { consumer_.handle_map_change(); }
  // Runs after the requests of each iteration.
  void update_if_due() {
    if (consumer_.is_active() || dispatcher_.has_queued_messages()) [[unlikely]] {
      update_feeds();
    }
  }
  MonotonicTime get_next_wakeup() const {
    return dispatcher_.has_queued_messages() ? proxy_.now : consumer_.get_next_wakeup();
  }

 private:
  struct MemberCircuit final : CircuitReceiver {
    MemberCircuit(ProxyFeeds& owner, Endpoint member) : feeds(owner), endpoint(std::move(member)) {}
    MemberCircuit(const MemberCircuit&) = delete;
    MemberCircuit& operator=(const MemberCircuit&) = delete;
    ~MemberCircuit() { close_circuit(); }

    void handle_circuit_data(LinkCircuit& source, std::string_view bytes,
                             ReadPosition position) override;
    void handle_circuit_closed(bool is_clean) override;
    // Returns false if the node has refused the request.
    bool handle_reply(std::string_view encoded_reply);
    void close_circuit();

    ProxyFeeds& feeds;
    Endpoint endpoint;
    LinkCircuit* circuit = nullptr;
    size_t credential_index = 0;  // It advances until the node permits the command.
    ShardId shard_id;             // Of the last request.
    MonotonicTime use_time;
    ReplyScanner scanner;
    ByteBuffer reply;
  };

  std::vector<FeedSource> list_sources(bool needs_cluster_messages) const override;
  std::optional<FeedScope> get_remote_scope(bool /*needs_cluster_messages*/) const override {
    return FeedScope::kAllMessages;
  }
  std::set<ShardId> list_removed_shard_ids() const override;
  bool send_request(const Endpoint& member, const FeedRequest& request) override;
  void update_feeds();

  ProxyServices& proxy_;
  MessageDispatcher& dispatcher_;
  FeedConsumer consumer_;
  std::map<Endpoint, MemberCircuit> circuits_;
  MonotonicTime cleanup_time_;
  ExpiryConsumptions consumption_;
  uint64_t change_count_ = 0;  // Of deliveries and subscriptions, when `consumption_` was measured.
};

}  // namespace slotkv
