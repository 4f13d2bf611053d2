#pragma once

#include <string>
#include <vector>

namespace slotkv::cli {

// Recognizes the source of an earlier run. A followed source has only the empty name, since its
// replication IDs and offsets decide.
struct SourceIdentity {
  std::string job_name;            // Its digest starts the job IDs.
  std::vector<std::string> names;  // Sources that share one are the same. Not empty.
  std::vector<std::string> hints;  // Sources that share one may be the same.
  std::string former_job_name;     // That of release 0.2.0, if it differs.
};

}  // namespace slotkv::cli
