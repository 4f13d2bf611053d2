#pragma once

#include "util/endpoint.h"

namespace slotkv::cli {

struct SourceUrl {
  Endpoint endpoint;
  std::string username;
  std::string password;
  bool uses_tls = false;

  friend bool operator==(const SourceUrl&, const SourceUrl&) = default;
};

inline bool is_url(std::string_view text) { return text.find("://") != std::string_view::npos; }

// Parses "redis://[[USER]:PASSWORD@]HOST[:PORT][/0]". The scheme may also be valkey, and with a
// final "s" it selects TLS. Errors never quote `text`.
Result<SourceUrl> parse_source_url(std::string_view text);

}  // namespace slotkv::cli
