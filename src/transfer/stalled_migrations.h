#pragma once

#include <string>
#include <vector>

#include "transfer/job_table.h"

namespace slotkv {

// Describes a bounded number of the migrations that wait for an operator, or that have stayed in
// one state for much longer than it takes. An import either times out or waits for such a job.
std::vector<std::string> describe_stalled_migrations(const JobTable& jobs, UnixTime shard_time);

}  // namespace slotkv
