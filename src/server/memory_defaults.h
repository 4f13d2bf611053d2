#pragma once

#include <filesystem>
#include <optional>

#include "config/node_settings.h"

namespace slotkv {

// Returns the lowest memory limit of this process's cgroup and its ancestors, in version 1 or 2.
// `root` is the directory that contains proc and sys.
std::optional<uint64_t> read_cgroup_memory_limit(const std::filesystem::path& root = "/");

// Returns the default settings, with memory limits whose sum stays within `available_bytes`.
NodeSettings fit_defaults_to_memory(uint64_t available_bytes);

}  // namespace slotkv
