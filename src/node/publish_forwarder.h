#pragma once

#include <deque>
#include <map>

#include "clients/client_table.h"
#include "execution/executor.h"
#include "pubsub/peer_messages.h"

namespace slotkv {

// Has the primary log the notifications of a replica's requests, and holds their replies until
// those have committed. One PublishRequest is in flight at a time, which keeps their order.
class PublishForwarder {
 public:
  // `held_peers` sends a message once the open batch has committed.
  PublishForwarder(NodeServices& node, Keyspace& keyspace, ClientTable& clients,
                   PubSubSender& sender, PeerSender& held_peers)
      : node_(node),
        keyspace_(keyspace),
        clients_(clients),
        sender_(sender),
        held_sender_(node.cluster_map, held_peers, sender.get_run_id()) {}

  // Takes the notifications of a request, whose reply is the last `reply_bytes` of the output of
  // `connection`. The reply does not wait for mere events.
  void forward_effects(std::string_view effects, ClientConnection& connection, size_t reply_bytes);
  void handle_request(const Endpoint& peer, uint64_t run_id, PublishRequest request);
  void handle_response(const PublishResponse& response);
  // Sends or fails the pending notifications. Returns the time for the next call.
  MonotonicTime flush_output();
  // Adds the received requests to the open batch of a primary that can propose.
  void log_requests(const Executor& executor);

 private:
  struct HeldReply {
    ClientId client_id;
    size_t offset = 0;  // In the connection's output, of which nothing is sent meanwhile.
    size_t byte_count = 0;
  };
  struct Batch {
    PublishRequest request;  // Its term is zero until it is sent.
    std::vector<HeldReply> replies;
    MonotonicTime start_time;
  };
  // The latest request of a replica, by its endpoint and run ID.
  struct ReceivedRequest {
    PublishRequest request;
    std::optional<std::string> error;  // Once it is logged, which leaves it empty, or refused.
    bool needs_response = false;
  };

  // Releases the replies of the first batch, or replaces them with `error` unless that is empty.
  void finish_batch(std::string_view error);
  void replace_reply(ClientConnection& connection, const HeldReply& reply, std::string_view error);

  NodeServices& node_;
  Keyspace& keyspace_;
  ClientTable& clients_;
  PubSubSender& sender_;
  PubSubSender held_sender_;
  std::deque<Batch> batches_;
  // By how many bytes, modulo 2^64, errors have moved the later replies of a connection.
  std::map<ClientId, size_t> offset_shifts_;
  uint64_t batch_count_ = 0;
  MonotonicTime resend_time_;
  std::map<std::pair<Endpoint, uint64_t>, ReceivedRequest> received_requests_;
  bool has_new_request_ = false;
};

}  // namespace slotkv
