#pragma once

#include "config/node_settings.h"

namespace slotkv {

// The file with this suffix beside cluster-secret-file, if it exists, holds the accepted secret.
inline constexpr std::string_view kAcceptedSecretSuffix = ".accepted";

// Reads the files that `settings` names into its credentials and secrets. A failure may leave some
// of them assigned.
Status load_credential_files(NodeSettings& settings);
// The same in a running process, which reads only regular files.
Status reload_credential_files(NodeSettings& settings);

void log_credential_reload(const Status& status);

}  // namespace slotkv
