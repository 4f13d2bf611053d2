#include "server/relay_listener.h"

namespace slotkv {
namespace {

// Further proxies use their links to the nodes.
constexpr uint64_t kMaxConnectionCount = 1024;

}  // namespace

RelayListener::RelayListener(Poller poller, FileDescriptor socket, const TlsContext& tls,
                             ProxyRelay& relay)
    : poller_(std::move(poller)),
      transport_(poller_, std::move(socket), tls,
                 std::min(kMaxConnectionCount, raise_descriptor_limit() / 4)),
      relay_(relay) {}

Result<std::unique_ptr<RelayListener>> RelayListener::open_listener(const NodeSettings& settings,
                                                                    const TlsContext& tls,
                                                                    ProxyRelay& relay) {
  SLOTKV_ASSIGN_OR_RETURN(Poller poller, Poller::create());
  SLOTKV_ASSIGN_OR_RETURN(
      SocketAddress address,
      resolve_numeric_endpoint({settings.bind_host, settings.agent_proxy_port}));
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, bind_socket(address));
  ::getsockname(socket.get(), address.get_pointer(), &address.size);
  std::unique_ptr<RelayListener> listener(
      new RelayListener(std::move(poller), std::move(socket), tls, relay));
  SLOTKV_RETURN_IF_ERROR(listener->transport_.start_listening());
  relay.set_listener(listener->transport_, to_endpoint(address).port);
  return listener;
}

}  // namespace slotkv
