#pragma once

#include <string>

#include "util/result.h"

namespace slotkv {

struct MonitoringReport {
  Status readiness;     // Fails, with the reason, unless the node or proxy serves.
  std::string metrics;  // In Prometheus's text format.
};

}  // namespace slotkv
