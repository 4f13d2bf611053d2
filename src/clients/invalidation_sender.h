#pragma once

#include "clients/message_dispatcher.h"

namespace slotkv {

// Appends the pushes for `keys` of `client`. Without `keys`, they invalidate all.
void write_invalidations(const TrackedClient& client, std::vector<std::string> keys,
                         RespVersion version, ByteBuffer& push);

// Sends the pending invalidations of a node's or proxy's TrackingTable. Each follows the replies to
// all requests that its connection has started, so it never precedes the value that it concerns. If
// those delay it beyond the reply to a write of that connection, it also accompanies that reply.
class InvalidationSender {
 public:
  // Only a proxy has these.
  struct PipelineHooks {
    // Whether a connection's output ends inside a reply.
    std::function<bool(const ClientConnection&)> has_partial_reply;
    // See RequestPipeline::attach_invalidations.
    std::function<void(const ClientConnection&, Invalidations&)> attach_invalidations;
  };

  InvalidationSender(ClientTable& clients, MessageDispatcher& dispatcher, PipelineHooks hooks = {})
      : clients_(clients),
        table_(clients.get_tracking_table()),
        dispatcher_(dispatcher),
        hooks_(std::move(hooks)) {}

  // Must not be called while a request runs.
  void send_invalidations(MonotonicTime now);
  MonotonicTime get_next_wakeup() const {
    return table_.has_pending_clients() ? MonotonicTime::min()
           : hold_times_.empty()        ? MonotonicTime::max()
                                        : stall_check_time_;
  }

 private:
  void send_to_client(TrackedClient& client, MonotonicTime now);
  // Returns null if the invalidations of `client` have no receiver.
  ClientConnection* find_receiver(TrackedClient& client);
  void overtake_held_replies(ClientConnection& connection, std::string_view push);
  void check_stalled_connections(MonotonicTime now);

  ClientTable& clients_;
  TrackingTable& table_;
  MessageDispatcher& dispatcher_;
  PipelineHooks hooks_;
  // Of the connections on which an invalidation may still wait for a reply.
  std::map<ClientId, MonotonicTime> hold_times_;
  MonotonicTime stall_check_time_;
};

}  // namespace slotkv
