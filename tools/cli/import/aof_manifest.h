#pragma once

// From version 7.0, an append-only file has several parts: a base, and incremental files with the
// later commands. A manifest in their directory lists them.

#include <filesystem>
#include <optional>
#include <vector>

#include "util/result.h"

namespace slotkv::cli {

inline constexpr std::string_view kDetachedAofBaseMessage =
    "this is the base of an append-only file (AOF), without the incremental files that hold its "
    "later writes. Import the directory with the manifest";

inline bool is_aof_manifest(const std::filesystem::path& path) {
  return path.extension() == ".manifest";
}

// Returns the paths of the current parts, at least one, in the order of loading.
Result<std::vector<std::filesystem::path>> read_aof_manifest(const std::filesystem::path& path);

// Returns the manifest that lists `path` as a current part.
std::optional<std::filesystem::path> find_manifest_of_part(const std::filesystem::path& path);

// Returns the manifest in `directory` or in a subdirectory, or else its file named *.aof. Fails if
// there are several.
Result<std::optional<std::filesystem::path>> find_append_only_file(
    const std::filesystem::path& directory);

}  // namespace slotkv::cli
