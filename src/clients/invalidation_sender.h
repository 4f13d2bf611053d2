#pragma once

#include "clients/message_dispatcher.h"

namespace slotkv {

// Sends the pending invalidations of a node's or proxy's TrackingTable. Each follows the replies to
// all requests that its connection has started, so it never precedes the value that it concerns.
class InvalidationSender {
 public:
  // `has_partial_reply` says whether a connection's output ends inside a reply.
  InvalidationSender(ClientTable& clients, MessageDispatcher& dispatcher,
                     std::function<bool(const ClientConnection&)> has_partial_reply = {})
      : clients_(clients),
        table_(clients.get_tracking_table()),
        dispatcher_(dispatcher),
        has_partial_reply_(std::move(has_partial_reply)) {}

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
  void check_stalled_connections(MonotonicTime now);

  ClientTable& clients_;
  TrackingTable& table_;
  MessageDispatcher& dispatcher_;
  std::function<bool(const ClientConnection&)> has_partial_reply_;
  // Of the connections on which an invalidation may still wait for a reply.
  std::map<ClientId, MonotonicTime> hold_times_;
  MonotonicTime stall_check_time_;
};

}  // namespace slotkv
