#pragma once

// The state that PeerTransport and PeerRouter share.

#include <boost/container_hash/hash.hpp>
#include <deque>
#include <memory>

#include "runtime/network/listener.h"
#include "runtime/network/peer_frames.h"
#include "runtime/network/peer_link.h"
#include "util/peer_receiver.h"
#include "util/retry_backoff.h"

namespace slotkv {

class PeerPort;
class PeerRouter;
struct PeerLinkEntry;

struct EndpointHash {
  size_t operator()(const Endpoint& endpoint) const {
    return boost::hash<std::string>()(endpoint.host) + endpoint.port;
  }
};

template <typename Value>
using EndpointMap = boost::unordered_flat_map<Endpoint, Value, EndpointHash>;

// The messages of one local node for one peer endpoint and channel. A route also exists while it
// only receives, so that its node is told of a disconnect.
struct PeerRoute {
  PeerPort& node;
  Endpoint endpoint;
  PeerChannel channel{};
  // At most one of these two is set.
  PeerLinkEntry* link = nullptr;
  PeerPort* local_peer = nullptr;
  PeerIndex remote_index = 0;  // On a shared link.
  // The frames that wait for a link, for their turn on a congested one, or for local delivery.
  ByteBuffer queue;
  size_t fragment_offset = 0;  // The bytes of the queue's first message that `link` has taken.
  MonotonicTime activity_time;
  // If the peer announces another endpoint than the dialed one, that was an alias, such as a seed,
  // or a name with an outdated address. So the route leaves its link at this time.
  MonotonicTime alias_deadline = MonotonicTime::max();
  std::optional<MonotonicTime> wait_start_time;  // Set while the route needs a dial.
  bool has_failed = false;  // Since it last got a link. One failure causes no delay.
  RetryBackoff backoff{10ms, 250ms};
  // Its positions in the `routes` of `link`, among the waiting routes and among those to
  // `endpoint`, which are all unordered.
  size_t link_position = 0;
  size_t wait_position = 0;
  size_t endpoint_position = 0;
};

// A link with its routes. A plain link, to a peer of format 3, connects one pair of nodes. A shared
// link connects two servers.
struct PeerLinkEntry {
  bool is_shared() const { return reader.has_value(); }
  PeerChannel get_channel() const { return link.get_handshake().get_channel(); }
  bool is_dialer() const { return link.get_handshake().is_dialer(); }

  PeerLink link;
  Endpoint remote_address;   // The dialed endpoint, or the origin of an accepted link.
  PeerPort* node = nullptr;  // The node that the hello names. Null for an active shared link.
  MonotonicTime start_time;
  MonotonicTime activity_time;
  std::optional<MonotonicTime> busy_deadline;  // Until then the peer counts as busy.
  std::vector<PeerRoute*> routes;
  bool is_active = false;      // The handshake is complete, and a shared link has its greeting.
  bool is_superseded = false;  // It only drains.
  bool is_flush_scheduled = false;
  bool is_replaced = false;  // The next round of close_withdrawn_links closes it.

  // The remaining fields concern shared links.
  std::optional<SharedLinkReader> reader;
  uint64_t remote_server_id = 0;
  // The dialer's link clock and server ID. Both servers use their link of the highest rank.
  std::pair<uint64_t, uint64_t> rank;
  std::deque<PeerRoute*> queued_routes;  // The routes with a queue, in round-robin order.
};

// One node's view of its server's PeerTransport.
class PeerPort final : public PeerSender {
 public:
  PeerPort(PeerRouter& router, PeerIndex index, Endpoint endpoint, Listener listener)
      : router_(router),
        index_(index),
        endpoint_(std::move(endpoint)),
        listener_(std::move(listener)) {}

  const Endpoint& get_endpoint() const { return endpoint_; }

  void send_parts(const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts) override;
  std::optional<FormatVersion> find_peer_version(const Endpoint& peer) const override;
  bool is_link_shared(const Endpoint& peer) const override;

 private:
  friend class PeerRouter;
  friend class PeerTransport;

  PeerRouter& router_;
  PeerIndex index_;
  Endpoint endpoint_;
  Listener listener_;
  // A member uses its two replication routes in every tick. These save the lookup in `routes_`.
  std::array<PeerRoute*, 2> recent_routes_{};
  PeerReceiver* receiver_ = nullptr;  // Null until the node is started.
  std::array<EndpointMap<std::unique_ptr<PeerRoute>>, kPeerChannelCount> routes_;
};

}  // namespace slotkv
