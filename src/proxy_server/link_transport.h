#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "proxy/link_io.h"
#include "runtime/network/host_resolver.h"
#include "runtime/poller.h"
#include "runtime/process.h"
#include "runtime/socket/socket_stream.h"

namespace slotkv {

// The outgoing connections of a proxy. It holds no buffers.
class LinkTransport final : public LinkIo {
 public:
  LinkTransport(Poller& poller, TlsContext tls) : poller_(poller), tls_(std::move(tls)) {}

  // Passes the input of the link events among `events` to `receiver`.
  void handle_events(std::span<const PollEvent> events, LinkReceiver& receiver);
  // Starts the connections whose addresses are known by now.
  void connect_links(MonotonicTime now, LinkReceiver& receiver);
  bool has_unresolved_links() const { return !unresolved_links_.empty(); }

  uint64_t generate_token() override { return generate_random_seed(); }
  LinkId open_link(const Endpoint& endpoint) override;
  size_t send_on_link(LinkId id, std::string_view bytes) override;
  Duration read_min_round_trip(LinkId id) override;
  void close_link(LinkId id) override { connections_.erase(id); }

 private:
  struct Connection {
    SocketStream stream;  // Empty until the address is resolved.
    bool awaits_writability = true;
  };

  Status connect_link(LinkId id, const std::string& host, const Result<SocketAddress>& address);
  void handle_event(LinkId id, const PollEvent& event, LinkReceiver& receiver);
  void set_awaits_writability(LinkId id, Connection& connection, bool awaits_writability);

  Poller& poller_;
  TlsContext tls_;
  HostResolver resolver_;
  LinkId last_id_;
  boost::unordered_flat_map<LinkId, Connection> connections_;
  std::vector<std::pair<LinkId, Endpoint>> unresolved_links_;
  ByteBuffer input_;
};

}  // namespace slotkv
