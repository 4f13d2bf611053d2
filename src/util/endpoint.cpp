#include "util/endpoint.h"

namespace slotkv {

Result<Endpoint> parse_endpoint(std::string_view text) {
  if (text.find('@') != std::string_view::npos) {  // A password may precede it.
    return Error{"an address cannot have a user or password: expected HOST:PORT"};
  }
  const size_t separator = text.rfind(':');
  if (separator == std::string_view::npos || separator == 0 || text.starts_with("[]")) {
    return make_error("'{}' is not an address: expected HOST:PORT", sanitize_text(text));
  }
  const std::optional<int64_t> port = parse_int64(text.substr(separator + 1));
  if (!port || *port < 1 || *port > UINT16_MAX) {
    return make_error("'{}' has an invalid port: expected 1 to 65535", sanitize_text(text));
  }
  std::string_view host = text.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return Endpoint{std::string(host), static_cast<uint16_t>(*port)};
}

std::string format_endpoint(const Endpoint& endpoint) {
  return format_text("{}:{}", endpoint.host, endpoint.port);
}

}  // namespace slotkv
