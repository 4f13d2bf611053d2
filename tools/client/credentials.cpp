#include "client/credentials.h"

#include "util/text_file.h"

namespace slotkv::client {

Result<Credentials> load_credentials(const CredentialOptions& options) {
  Credentials credentials{.username = options.username};
  if (!options.username.empty() && options.password_file.empty()) {
    return make_error("user '{}' needs a password file", sanitize_text(options.username));
  }
  SLOTKV_ASSIGN_OR_RETURN(credentials.password, read_secret_file(options.password_file));
  if (options.uses_tls || options.tls_files != TlsFiles{}) {
    SLOTKV_ASSIGN_OR_RETURN(credentials.tls, TlsContext::create_for_client(options.tls_files));
  }
  return credentials;
}

}  // namespace slotkv::client
