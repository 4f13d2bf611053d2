#include "runtime/cgroup_limits.h"

#include <algorithm>
#include <fstream>
#include <string>

namespace slotkv {
namespace {

namespace fs = std::filesystem;

// Version 1 shows the absence of a memory limit as a number near 2^63.
constexpr uint64_t kUnlimited = uint64_t{1} << 62;

using LimitReader = uint64_t (*)(const fs::path& directory, bool is_version_2);

// A line of /proc/self/cgroup is "ID:CONTROLLER,...:PATH", and "0::PATH" in version 2.
std::optional<uint64_t> read_lowest_limit(const fs::path& root, const std::string& controller,
                                          LimitReader read_limit) {
  uint64_t lowest_limit = kUnlimited;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const size_t start = line.find(':') + 1;
    const size_t end = line.find(':', start);
    const std::string controllers = line.substr(start, end - start);
    const bool is_version_2 = controllers.empty();
    if (!is_version_2 &&
        ("," + controllers + ",").find("," + controller + ",") == std::string::npos) {
      continue;
    }
    const fs::path mount = root / "sys/fs/cgroup" / (is_version_2 ? "" : controller);
    // A container may see only its own group, at the mount point.
    for (fs::path group = line.substr(end + 1);; group = group.parent_path()) {
      lowest_limit =
          std::min(lowest_limit, read_limit(mount / group.relative_path(), is_version_2));
      if (!group.has_relative_path()) {
        break;
      }
    }
  }
  return lowest_limit < kUnlimited ? std::optional(lowest_limit) : std::nullopt;
}

uint64_t read_memory_limit(const fs::path& directory, bool is_version_2) {
  std::ifstream file(directory / (is_version_2 ? "memory.max" : "memory.limit_in_bytes"));
  uint64_t limit = 0;
  return file >> limit ? limit : kUnlimited;
}

// Without a limit, the quota is "max" in version 2, and -1 in version 1.
uint64_t read_core_limit(const fs::path& directory, bool is_version_2) {
  int64_t quota = 0;
  int64_t period = 0;
  if (is_version_2) {
    std::ifstream(directory / "cpu.max") >> quota >> period;
  } else {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? (quota + period - 1) / period : kUnlimited;
}

}  // namespace

std::optional<uint64_t> read_cgroup_memory_limit(const fs::path& root) {
  return read_lowest_limit(root, "memory", read_memory_limit);
}

std::optional<uint64_t> read_cgroup_core_limit(const fs::path& root) {
  return read_lowest_limit(root, "cpu", read_core_limit);
}

}  // namespace slotkv
