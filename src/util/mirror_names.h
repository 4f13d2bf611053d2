#pragma once

// A cluster with read-only=yes accepts only the writes of `slotkv mirror`, and any other cluster
// refuses those. The client name prevents mistakes, and is no access control.

#include <string_view>

namespace slotkv {

inline constexpr std::string_view kMirrorClientPrefix = "slotkv-mirror-";
inline constexpr std::string_view kReadOnlyClusterError =
    "READONLY The cluster has the setting read-only=yes";

}  // namespace slotkv
