#pragma once

#include <deque>
#include <map>

#include "clients/invalidation_sender.h"
#include "proxy/proxy_services.h"
#include "proxy/resp_text.h"
#include "pubsub/tracking_protocol.h"

namespace slotkv {

// Passes the invalidations of the nodes on to a proxy's clients. The node that runs a read tracks
// it, and sends its invalidation on a *channel*: one circuit for each node and user. When a channel
// closes or stops answering, each client that has used it must clear its cache.
class TrackingRelay {
 public:
  TrackingRelay(ProxyServices& proxy, MessageDispatcher& dispatcher,
                InvalidationSender::PipelineHooks hooks)
      : proxy_(proxy),
        table_(proxy.clients.get_tracking_table()),
        dispatcher_(dispatcher),
        sender_(proxy.clients, dispatcher, std::move(hooks)) {}

  bool has_channel(const Session& session, const NodeLink& link) const;
  // Returns the command that must precede a request of the tracking `session` on `link`. If it is
  // empty, an invalidation of all keys follows the reply.
  std::string encode_adoption(const Session& session, NodeLink& link, bool tracks_reads);
  void handle_route_change() { check_time_ = route_change_time_ = proxy_.now; }
  // Whether a former owner of keys may have yet to invalidate them, or to lose its channel.
  bool has_recent_route_change() const;
  // Whether the channel of `session` on `link` may have used up its window since a request was
  // sent at `send_time`, so that the reply can precede the request's invalidations.
  bool may_have_backlog(const Session& session, const NodeLink& link,
                        MonotonicTime send_time) const;
  void close_channels();
  // Runs after the requests of each iteration.
  void update_if_due() {
    if (!table_.get_clients().empty() || next_wakeup_ != MonotonicTime::max() ||
        !table_.get_unconfirmed_broadcasts().empty()) [[unlikely]] {
      update_channels();
    }
  }
  MonotonicTime get_next_wakeup() const {
    return table_.has_pending_clients() ? proxy_.now : next_wakeup_;
  }

 private:
  // The numbers of a client's prefixes that a node was sent and has confirmed.
  struct Registration {
    size_t sent_count = 0;
    size_t confirmed_count = 0;
  };
  struct SentRequest {
    MonotonicTime send_time;
    uint64_t client_id = 0;
    size_t prefix_count = 0;
  };
  struct Channel final : CircuitReceiver {
    Channel(TrackingRelay& owner, size_t credential) : relay(owner), credential_index(credential) {}
    Channel(const Channel&) = delete;
    Channel& operator=(const Channel&) = delete;
    ~Channel() { close_circuit(); }

    void handle_circuit_data(LinkCircuit& source, std::string_view bytes,
                             ReadPosition position) override;
    void handle_circuit_closed(bool is_clean) override;
    // Returns false if the node has refused the channel.
    bool handle_reply(std::string_view encoded_reply);
    void send_request(RelayRequest request);
    void remove_client(uint64_t client_id);
    void close_circuit();

    TrackingRelay& relay;
    size_t credential_index;
    LinkCircuit* circuit = nullptr;  // Null while it is closed.
    uint64_t id = 0;                 // Changes with each circuit.
    std::map<uint64_t, Registration> clients;
    std::deque<SentRequest> sent_requests;  // The unanswered ones.
    ReplyScanner scanner;
    ByteBuffer reply;
    uint64_t received_bytes = 0;
    // When `received_bytes` passed the last multiples of kMinCreditBytes, oldest first.
    std::deque<MonotonicTime> credit_times;
  };

  // Returns null if `link` cannot take another circuit.
  Channel* ensure_channel(NodeLink& link, size_t credential_index);
  void update_channels();
  void check_channels();
  void check_broadcast_clients();
  // Sends the prefixes of `client` to the primaries that lack them. Returns whether all have them.
  bool register_prefixes(const TrackedClient& client);
  void confirm_broadcasts();
  void reject_prefixes(const TrackedClient& client, std::string_view encoded_error);

  ProxyServices& proxy_;
  TrackingTable& table_;
  MessageDispatcher& dispatcher_;
  InvalidationSender sender_;
  std::map<std::pair<Endpoint, size_t>, Channel> channels_;
  uint64_t removed_client_count_ = 0;  // At the last check.
  MonotonicTime check_time_;
  MonotonicTime route_change_time_;
  MonotonicTime next_wakeup_ = MonotonicTime::max();
};

}  // namespace slotkv
