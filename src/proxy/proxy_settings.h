#pragma once

#include <vector>

#include "config/node_settings.h"

namespace slotkv {

struct ProxySettings {
  // What a proxy has in common with a node: its address, zone, users, TLS files and client limits.
  NodeSettings common;
  std::vector<Endpoint> seeds;
  // The user indexes of links that earlier `common.credentials` have taken. None is reused, because
  // requests in flight still refer to them.
  size_t retired_user_count = 0;
  // How long a request waits for a node that accepts it.
  Duration retry_timeout = 5s;
  // How long a replica may take before its reads go to another member. Zero disables that.
  Duration hedge_delay = 20ms;
  // Unix time less monotonic time. It only ranks the transactions of different proxies by age.
  Duration wall_clock_offset{};
  // A random number that no reply reveals, so that no other user can name this proxy's
  // transactions.
  uint64_t transaction_secret = 0;
};

}  // namespace slotkv
