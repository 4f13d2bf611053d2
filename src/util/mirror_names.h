#pragma once

// A cluster with read-only=yes accepts only the writes of the `slotkv mirror` that owns this fence,
// and any other cluster refuses those. A mirror is an admin connection with one of these names.

#include <string_view>

namespace slotkv {

// Starts the client name of every mirror. One of release 0.4.0 continues with its ID.
inline constexpr std::string_view kMirrorClientPrefix = "slotkv-mirror-";
// Continues with the value that the setting kMirrorOwnerSetting must have, "-" and the node's term.
inline constexpr std::string_view kMirrorOwnerClientPrefix = "slotkv-mirror-owner-";
// The change that ends read-only=yes also unsets it.
inline constexpr std::string_view kMirrorOwnerSetting = "mirror-owner";
// A standby has it while it may have only part of a position, and then serves no key and no copy.
// It counts only beside kMirrorOwnerSetting, and ends with that.
inline constexpr std::string_view kMirrorIncompleteSetting = "mirror-incomplete";
inline constexpr std::string_view kIncompleteStandbyReason =
    "the standby has the setting mirror-incomplete=yes, so it may have part of a transaction";
inline constexpr std::string_view kReadOnlyClusterError =
    "READONLY The cluster has the setting read-only=yes";

}  // namespace slotkv
