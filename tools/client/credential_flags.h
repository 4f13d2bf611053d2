#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "client/credentials.h"

namespace slotkv::client {

// Adds the flags that every tool shares. They have the names of the server's flags.
inline void add_credential_flags(CLI::App& command, CredentialOptions& options,
                                 const std::string& prefix = "--",
                                 const std::string& heading = "Authentication and TLS") {
  const auto add_file = [&](const std::string& name, std::string& path, const std::string& help) {
    command.add_option(prefix + name, path, help)->type_name("FILE")->group(heading);
  };
  command.add_option(prefix + "user", options.username, "User name (default: default)")
      ->type_name("NAME")
      ->group(heading);
  add_file("password-file", options.password_file, "File with the user's password");
  command.add_flag(prefix + "tls", options.uses_tls, "Use TLS; implied by the flags below")
      ->group(heading);
  add_file("tls-ca-cert-file", options.tls_files.ca_file,
           "Authorities that verify the nodes (default: the system's)");
  add_file("tls-cert-file", options.tls_files.certificate_file, "Client certificate");
  add_file("tls-key-file", options.tls_files.key_file, "Private key of the certificate");
}

}  // namespace slotkv::client
