#pragma once

#include "metrics/monitoring_report.h"
#include "proxy/proxy_services.h"

namespace slotkv {

// A proxy is ready while it is not stopping, knows the whole map and reaches a primary. One failed
// shard must not take all proxies out of a load balancer.
MonitoringReport build_proxy_report(const ProxyServices& proxy);

}  // namespace slotkv
