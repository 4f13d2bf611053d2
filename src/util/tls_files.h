#pragma once

#include <string>

namespace slotkv {

// Paths of PEM files.
struct TlsFiles {
  std::string certificate_file;  // With its intermediate certificates. Optional for a client.
  std::string key_file;
  std::string ca_file;  // If it is empty, a client trusts the system's authorities.

  friend bool operator==(const TlsFiles&, const TlsFiles&) = default;
};

}  // namespace slotkv
