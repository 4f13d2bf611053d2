#pragma once

#include <optional>

#include "cli/import/import_options.h"
#include "util/endpoint.h"

namespace slotkv::cli {

struct SourceUrl {
  Endpoint endpoint;
  std::string username;
  std::string password;
  bool uses_tls = false;
  std::optional<uint64_t> database_index;

  friend bool operator==(const SourceUrl&, const SourceUrl&) = default;
};

inline bool is_url(std::string_view text) { return text.find("://") != std::string_view::npos; }

// Returns the URL for `text` if that is HOST:PORT and no file, and otherwise `text`.
std::string expand_source_address(const std::string& text);

// Parses "redis://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE]". The scheme may also be valkey, and
// with a final "s" it selects TLS. Errors never quote `text`.
Result<SourceUrl> parse_source_url(std::string_view text);

// Selects the database that the URL in `options` names, if any.
Status select_url_database(ImportOptions& options);

}  // namespace slotkv::cli
