#pragma once

#include "bench/config.h"
#include "bench/report/report.h"
#include "util/result.h"

namespace slotkv::bench {

// Preloads the cluster, runs the load with its transfers, and audits the result. Progress goes to
// standard error. During the load, SIGINT or SIGTERM ends it early, and the audit still runs.
// Violations are part of the report. An error means that the load could not start.
Result<Report> run_onsale(OnsaleConfig config);

}  // namespace slotkv::bench
