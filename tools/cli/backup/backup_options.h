#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace slotkv::cli {

struct BackupOptions {
  std::string output_directory;
  size_t parallel_shard_count = 4;
  int64_t max_pause_ms = 1000;
  bool follows_writes = false;
  std::optional<int64_t> retention_seconds;  // By default that of the earlier run.
};

}  // namespace slotkv::cli
