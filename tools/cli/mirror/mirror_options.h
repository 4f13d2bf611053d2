#pragma once

#include <string>

#include "client/credentials.h"

namespace slotkv::cli {

// Of `slotkv mirror` and `slotkv promote`.
struct MirrorOptions {
  std::string directory;
  std::string target_url;
  client::CredentialOptions target_credentials;
  bool replaces_keys = false;
  bool is_source_fenced = false;  // The operator's confirmation.
  bool skips_refused = false;
  bool is_primary_confirmed = false;
};

}  // namespace slotkv::cli
