#pragma once

// The lowest limits of this process's cgroup and its ancestors, in version 1 or 2. `root` is the
// directory that contains proc and sys.

#include <cstdint>
#include <filesystem>
#include <optional>

namespace slotkv {

std::optional<uint64_t> read_cgroup_memory_limit(const std::filesystem::path& root = "/");
// The CPU quota, rounded up to whole cores.
std::optional<uint64_t> read_cgroup_core_limit(const std::filesystem::path& root = "/");

}  // namespace slotkv
