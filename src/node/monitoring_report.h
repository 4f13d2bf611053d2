#pragma once

#include "metrics/monitoring_report.h"

namespace slotkv {

struct NodeServices;

// Takes a time that does not depend on the number of keys or clients.
MonitoringReport build_monitoring_report(const NodeServices& node);

}  // namespace slotkv
