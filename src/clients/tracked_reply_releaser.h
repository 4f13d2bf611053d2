#pragma once

#include <map>

#include "clients/client_table.h"

namespace slotkv {

// Whether `session` tracks, and gets its invalidations among its own replies.
inline bool receives_own_pushes(const Session& session) {
  return session.tracking != nullptr && !session.is_proxied &&
         !session.tracking->options.redirect_id && session.resp_version == RespVersion::kResp3;
}

// Releases the held replies of a primary's tracking clients, whose pending invalidations will
// follow all of those. A client can act on the reply to its write before it has read much further,
// so a copy of the invalidations precedes any long output behind that reply.
//
// It must not outlive the next change of the invalidations.
class TrackedReplyReleaser {
 public:
  explicit TrackedReplyReleaser(ClientTable& clients)
      : clients_(clients),
        has_pending_clients_(clients.get_tracking_table().has_pending_clients()) {}

  bool has_invalidations(const ClientConnection& connection) const {
    return has_pending_clients_ && receives_own_pushes(connection.session) &&
           !connection.session.is_closing &&
           !connection.session.tracking->get_pending_invalidations().is_empty();
  }
  // Releases the oldest held reply, which has `byte_count` buffered bytes.
  void release_reply(ClientConnection& connection, size_t byte_count, bool is_write);

 private:
  struct ConnectionState {
    ByteBuffer push;                  // Encoded at its first use.
    bool has_read_since_copy = true;  // Whether the client may have cached an invalidated key.
    std::optional<size_t> gap_bytes;  // The output since the first write that needs a copy.
  };

  ClientTable& clients_;
  bool has_pending_clients_;
  std::map<ClientId, ConnectionState> states_;
};

}  // namespace slotkv
