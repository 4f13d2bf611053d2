#pragma once

#include <cstdint>
#include <string>

namespace slotkv::cli {

struct BackupOptions {
  std::string output_directory;
  size_t parallel_shard_count = 4;
  int64_t max_pause_ms = 1000;
  bool follows_writes = false;
  int64_t retention_seconds = 86'400;
};

}  // namespace slotkv::cli
