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
  // The hints of a server's files. Servers that share only one of these are unrelated.
  // Those of primaries come first, since an origin stores only as many as fit in its name.
  std::vector<std::string> file_hints;
};

inline std::string make_path_hint(const std::string& path) { return "path " + path; }

}  // namespace slotkv::cli
