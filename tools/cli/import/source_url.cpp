#include "cli/import/source_url.h"

#include <charconv>
#include <filesystem>

namespace slotkv::cli {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

Error make_url_error() {
  return Error{
      "--from is not a valid URL: expected redis[s]://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE]"};
}

Result<std::string> decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    auto byte = static_cast<uint8_t>(text[index]);
    if (byte == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) {
        return Error{"--from has a '%' without two hexadecimal digits: write a literal one as %25"};
      }
      index += 2;
    }
    decoded.push_back(static_cast<char>(byte));
  }
  return decoded;
}

// As in redis-cli, `text` without a colon is a password.
Status parse_user_information(std::string_view text, SourceUrl& url) {
  if (const size_t colon_index = text.find(':'); colon_index != kNotFound) {
    SLOTKV_ASSIGN_OR_RETURN(url.username, decode_percent_escapes(text.substr(0, colon_index)));
    text.remove_prefix(colon_index + 1);
  }
  SLOTKV_ASSIGN_OR_RETURN(url.password, decode_percent_escapes(text));
  return {};
}

}  // namespace

std::string expand_source_address(const std::string& text) {
  std::error_code ignored_error;
  const bool is_address = text.find('/') == kNotFound && parse_endpoint(text) &&
                          !std::filesystem::exists(text, ignored_error);
  return is_address ? "redis://" + text : text;
}

Result<SourceUrl> parse_source_url(std::string_view text) {
  const std::string scheme = to_lower_case(text.substr(0, text.find("://")));
  SourceUrl url{.uses_tls = scheme == "rediss" || scheme == "valkeys"};
  if (!is_url(text) || (!url.uses_tls && scheme != "redis" && scheme != "valkey")) {
    return make_url_error();
  }
  text.remove_prefix(scheme.size() + 3);
  if (const size_t at_index = text.rfind('@'); at_index != kNotFound) {
    SLOTKV_RETURN_IF_ERROR(parse_user_information(text.substr(0, at_index), url));
    text.remove_prefix(at_index + 1);
  }
  std::string address(text.substr(0, text.find('/')));
  const std::string_view path = text.substr(address.size());
  if (address.ends_with(']') || address.find(':') == kNotFound) {
    address += ":6379";
  }
  const Result<Endpoint> endpoint = parse_endpoint(address);
  if (!endpoint || address.find('?') != kNotFound) {
    return make_url_error();
  }
  if (path.size() > 1) {
    const int64_t database_index = parse_int64(path.substr(1)).value_or(-1);
    if (database_index < 0) {
      return make_url_error();
    }
    url.database_index = database_index;
  }
  url.endpoint = *endpoint;
  return url;
}

Status select_url_database(ImportOptions& options) {
  if (!is_url(options.sources.front())) {
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(const SourceUrl url, parse_source_url(options.sources.front()));
  std::optional<uint64_t>& index = options.keys.database_index;
  if (url.database_index && index && url.database_index != index) {
    return make_error("--from names database {}, but --database is {}", *url.database_index,
                      *index);
  }
  index = index ? index : url.database_index;
  return {};
}

}  // namespace slotkv::cli
