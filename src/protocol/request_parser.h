#pragma once

#include <cstddef>
#include <cstdint>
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
  void reset();
  void release_arguments();

  // After kInvalid: "ERR Protocol error: ...".
  const std::string& get_error() const;
};

}  // namespace slotkv
