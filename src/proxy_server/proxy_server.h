#pragma once

#include "proxy_server/proxy_options.h"

namespace slotkv {

// Connects a Proxy to sockets, a clock and signals, and serves until SIGTERM or SIGINT.
Status run_proxy_server(const ProxyOptions& options);

}  // namespace slotkv
