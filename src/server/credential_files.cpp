#include "server/credential_files.h"

#include "config/secret_stretching.h"
#include "launch/local_node.h"
#include "server/users_file.h"
#include "util/log.h"
#include "util/text_file.h"

namespace slotkv {
namespace {

Result<std::string> read_cluster_secret(const std::string& path) {
  Result<std::string> secret = read_secret_file(path);
  // Trimming it would separate this node from the running nodes that have the same file.
  if (secret && trim_secret(*secret) != *secret) {
    log_warning("the leading or trailing whitespace in {} is part of the cluster secret", path);
  }
  return secret;
}

std::string get_accepted_secret_path(const NodeSettings& settings) {
  const std::string& secret_path = settings.cluster_secret_file;
  return secret_path.empty() ? "" : secret_path + std::string(kAcceptedSecretSuffix);
}

}  // namespace

Status load_credential_files(NodeSettings& settings) {
  const std::string& secret_path = settings.cluster_secret_file;
  SLOTKV_ASSIGN_OR_RETURN(settings.credentials,
                          load_user_credentials(settings.password_file, settings.users_file));
  SLOTKV_ASSIGN_OR_RETURN(settings.cluster_secret, read_cluster_secret(secret_path));
  stretch_secret(settings.cluster_secret);  // Fills the cache, so that no request waits for it.
  const std::string accepted_path = get_accepted_secret_path(settings);
  const bool has_accepted_secret = !secret_path.empty() && !is_absent(accepted_path);
  SLOTKV_ASSIGN_OR_RETURN(settings.accepted_secret,
                          read_cluster_secret(has_accepted_secret ? accepted_path : ""));
  return {};
}

Status reload_credential_files(NodeSettings& settings) {
  SLOTKV_RETURN_IF_ERROR(
      check_reloadable_files({settings.password_file, settings.users_file,
                              settings.cluster_secret_file, get_accepted_secret_path(settings)}));
  return load_credential_files(settings);
}

void log_credential_reload(const Status& status) {
  status ? log_info("reloaded the credentials")
         : log_error("keeping the previous credentials: {}", status.get_error().message);
}

}  // namespace slotkv
