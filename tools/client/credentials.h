#pragma once

#include <string>

#include "runtime/socket/tls_context.h"

namespace slotkv::client {

struct Credentials {
  std::string password;  // Sent with AUTH unless it is empty.
  TlsContext tls;
  std::string username;  // Empty for the default user.
};

// What a user gives on the command line.
struct CredentialOptions {
  std::string password_file;
  bool uses_tls = false;  // Implied by any of `tls_files`.
  TlsFiles tls_files;
  std::string username;
};

Result<Credentials> load_credentials(const CredentialOptions& options);

}  // namespace slotkv::client
