#pragma once

#include <map>
#include <mutex>

#include "util/result.h"

namespace slotkv::cli {

struct ImportContext;
class TargetCluster;

// The function libraries of all nodes or files of the source. Thread-safe.
class SourceLibraries {
 public:
  // Reports a library that slotkv cannot load, or that differs from an earlier one of its name.
  Status add_library(std::string_view source, ImportContext& context);
  // Loads those that the target lacks. One that differs there needs --replace or --merge.
  Status load_libraries(ImportContext& context, TargetCluster& target);
  bool has_libraries();

 private:
  std::mutex mutex_;
  std::map<std::string, std::string> sources_;  // By name.
};

}  // namespace slotkv::cli
