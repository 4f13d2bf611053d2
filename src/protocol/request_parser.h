#pragma once

#include <cstddef>
#include <cstdint>
#include <forward_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "util/byte_size.h"

namespace slotkv {

struct RequestLimits {
  size_t max_argument_count = 1024 * 1024;
  size_t max_argument_bytes = 64 * kMiB;
  size_t max_request_bytes = 128 * kMiB;
  size_t max_inline_bytes = 64 * kKiB;
};

enum class ParseStatus : uint8_t { kComplete, kIncomplete, kInvalid };

struct ParseResult {
  ParseStatus status = ParseStatus::kIncomplete;
  size_t request_bytes = 0;  // For kComplete.
};

// Parses one connection's RESP and inline requests in place. It remembers how far an incomplete
// request was scanned, so that a request arriving in many pieces takes linear time.
class RequestParser {
 public:
  // Parses the request at the start of `input`. After kIncomplete, the next call must pass the same
  // request, possibly moved and extended, unless reset was called. Only kComplete appends to
  // `arguments`; an empty request, such as a blank line, appends nothing.
  //
  // `input` is never modified, so a request can be parsed again. Arguments point into `input`,
  // except unescaped inline arguments, which the parser owns until release_arguments.
  ParseResult parse_request(std::string_view input, const RequestLimits& limits,
                            std::vector<std::string_view>& arguments);

  // Forgets the incomplete request.
  void reset() { scanned_bytes_ = announced_bytes_ = 0; }
  // The size that the incomplete request has at least, according to its bulk lengths.
  size_t get_announced_bytes() const { return announced_bytes_; }
  void release_arguments() { unescaped_arguments_.clear(); }

  // After kInvalid: "ERR Protocol error: ...".
  const std::string& get_error() const { return error_; }

 private:
  ParseResult parse_array(std::string_view input, const RequestLimits& limits,
                          std::vector<std::string_view>& arguments);
  // Passes each of the `argument_count` bulk strings from `offset` on to `consume_argument`.
  template <typename Consumer>
  ParseResult scan_bulk_strings(std::string_view input, size_t offset, size_t argument_count,
                                const RequestLimits& limits, Consumer consume_argument);
  ParseResult parse_inline(std::string_view input, const RequestLimits& limits,
                           std::vector<std::string_view>& arguments);
  [[gnu::cold]] ParseResult reject_request(std::string_view reason);

  // The checked prefix of the incomplete request, and the number of bulk strings after it.
  size_t scanned_bytes_ = 0;
  size_t missing_argument_count_ = 0;
  size_t announced_bytes_ = 0;
  std::forward_list<std::string> unescaped_arguments_;
  std::string error_;
};

}  // namespace slotkv
