#pragma once

#include "agent/proxy_relay.h"
#include "config/node_settings.h"
#include "runtime/network/client_transport.h"

namespace slotkv {

// The sockets of an agent's ProxyRelay. They have their own poller, so that they wake nobody.
class RelayListener {
 public:
  static Result<std::unique_ptr<RelayListener>> open_listener(const NodeSettings& settings,
                                                              const TlsContext& tls,
                                                              ProxyRelay& relay);

  void read_connections(MonotonicTime now) {
    transport_.handle_events(poller_.wait_for_events({}), now, relay_);
  }

 private:
  RelayListener(Poller poller, FileDescriptor socket, const TlsContext& tls, ProxyRelay& relay);

  Poller poller_;
  ClientTransport transport_;
  ProxyRelay& relay_;
};

}  // namespace slotkv
