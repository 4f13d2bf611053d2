#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "util/result.h"

namespace slotkv {

// Unless it is configured, a node's peer port is its client port plus this.
inline constexpr uint16_t kDefaultPeerPortOffset = 10'000;

struct Endpoint {
  std::string host;
  uint16_t port = 0;

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

// Where a node accepts clients and other nodes.
struct NodeAddress {
  std::string host;
  uint16_t client_port = 0;
  uint16_t peer_port = 0;

  Endpoint get_client_endpoint() const { return {host, client_port}; }
  Endpoint get_peer_endpoint() const { return {host, peer_port}; }
  friend auto operator<=>(const NodeAddress&, const NodeAddress&) = default;
};

// Parses "HOST:PORT". An IPv6 host may be in square brackets.
Result<Endpoint> parse_endpoint(std::string_view text);

// Formats "HOST:PORT" as redirects do, without brackets.
std::string format_endpoint(const Endpoint& endpoint);

}  // namespace slotkv
