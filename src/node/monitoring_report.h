#pragma once

#include <string>

#include "util/result.h"

namespace slotkv {

struct NodeServices;

struct MonitoringReport {
  Status readiness;     // Fails, with the reason, unless the node serves as a primary or replica.
  std::string metrics;  // In Prometheus's text format.
};

// Takes a time that does not depend on the number of keys or clients.
MonitoringReport build_monitoring_report(const NodeServices& node);

}  // namespace slotkv
