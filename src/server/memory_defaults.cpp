#include "server/memory_defaults.h"

#include <algorithm>
#include <array>
#include <fstream>

namespace slotkv {

namespace fs = std::filesystem;

std::optional<uint64_t> read_cgroup_memory_limit(const fs::path& root) {
  // Version 1 shows the absence of a limit as a number near 2^63, and version 2 as "max".
  constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 62;
  uint64_t lowest_limit = kUnlimitedBytes;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const bool is_version_2 = line.starts_with("0::");
    if (!is_version_2 && line.find(":memory:") == std::string::npos) {
      continue;
    }
    const fs::path mount = root / (is_version_2 ? "sys/fs/cgroup" : "sys/fs/cgroup/memory");
    // A container may see only its own group, at the mount point.
    for (fs::path group = line.substr(line.find(':', line.find(':') + 1) + 1);;
         group = group.parent_path()) {
      std::ifstream file(mount / group.relative_path() /
                         (is_version_2 ? "memory.max" : "memory.limit_in_bytes"));
      if (uint64_t limit = 0; file >> limit) {
        lowest_limit = std::min(lowest_limit, limit);
      }
      if (!group.has_relative_path()) {
        break;
      }
    }
  }
  return lowest_limit < kUnlimitedBytes ? std::optional(lowest_limit) : std::nullopt;
}

// The data gets 60% and the buffers 30%. The rest is for fragmentation, code and sockets.
NodeSettings fit_defaults_to_memory(uint64_t available_bytes) {
  NodeSettings settings;
  MemoryLimits& memory = settings.memory;
  memory.max_memory_bytes = std::clamp(available_bytes / 10 * 6, kMiB, memory.max_memory_bytes);
  memory.import_budget_bytes = memory.max_memory_bytes / 4;

  ClientLimits& clients = settings.clients;
  const std::array buffer_limits{&clients.max_input_bytes,
                                 &clients.max_queued_transaction_bytes,
                                 &clients.max_output_bytes,
                                 &clients.max_subscription_bytes,
                                 &clients.max_feed_history_bytes,
                                 &clients.max_tracking_bytes,
                                 &settings.replication.max_backlog_bytes,
                                 &settings.replication.max_uncommitted_bytes};
  uint64_t total_mebibytes = 0;
  for (const size_t* limit : buffer_limits) {
    total_mebibytes += *limit / kMiB;
  }
  const uint64_t bytes_per_mebibyte =
      std::clamp(available_bytes / 10 * 3 / total_mebibytes, kKiB, kMiB);
  for (size_t* limit : buffer_limits) {
    *limit = *limit / kMiB * bytes_per_mebibyte;
  }
  return settings;
}

}  // namespace slotkv
