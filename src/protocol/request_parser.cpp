#include "protocol/request_parser.h"

#include <algorithm>
#include <cstring>

#include "protocol/inline_token.h"

namespace slotkv {
namespace {

// The count or length in a line such as "*3\r\n" or "$5\r\n".
struct Header {
  int64_t value = 0;
  uint32_t line_bytes = 0;
  ParseStatus status = ParseStatus::kComplete;
};

bool is_line_end(const char* cursor) { return std::memcmp(cursor, "\r\n", 2) == 0; }

// Returns a value above 9 for any other byte.
unsigned decode_digit(char byte) { return static_cast<unsigned char>(byte) - unsigned{'0'}; }

[[gnu::noinline]] Header parse_general_header(std::string_view input) {
  constexpr size_t kMaxLineBytes = 23;  // The type, a signed 64-bit integer and CRLF.
  const size_t line_end = input.substr(0, kMaxLineBytes).find("\r\n");
  if (line_end == std::string_view::npos) {
    return {.status =
                input.size() < kMaxLineBytes ? ParseStatus::kIncomplete : ParseStatus::kInvalid};
  }
  const std::optional<int64_t> value = parse_int64(input.substr(1, line_end - 1));
  if (!value) {
    return {.status = ParseStatus::kInvalid};
  }
  return {*value, static_cast<uint32_t>(line_end + 2)};
}

// Parses the line whose type byte is at `cursor`. Each digit count up to three has its own branch,
// so that the offset of the next line is predicted instead of computed.
[[gnu::always_inline]] inline Header parse_header(const char* cursor, const char* end) {
  if (end - cursor >= 6) [[likely]] {
    const unsigned first = decode_digit(cursor[1]);
    if (first <= 9 && is_line_end(cursor + 2)) {
      return {first, 4};
    }
    const unsigned second = decode_digit(cursor[2]);
    if (first >= 1 && first <= 9 && second <= 9) {
      if (is_line_end(cursor + 3)) {
        return {first * 10 + second, 5};
      }
      const unsigned third = decode_digit(cursor[3]);
      if (third <= 9 && is_line_end(cursor + 4)) {
        return {first * 100 + second * 10 + third, 6};
      }
    }
  }
  return parse_general_header({cursor, end});
}

}  // namespace

template <typename Consumer>
[[gnu::always_inline]] inline ParseResult RequestParser::scan_bulk_strings(
    std::string_view input, size_t offset, size_t argument_count, const RequestLimits& limits,
    Consumer consume_argument) {
  const char* end = input.data() + input.size();
  for (; argument_count > 0 && offset < input.size(); --argument_count) {
    const char* cursor = input.data() + offset;
    if (*cursor != '$') [[unlikely]] {
      return reject_request(format_text("expected '$', got '{}'", sanitize_text({cursor, 1})));
    }
    const Header header = parse_header(cursor, end);
    if (header.status == ParseStatus::kIncomplete) [[unlikely]] {
      break;
    }
    const auto length = static_cast<size_t>(header.value);
    if (header.status == ParseStatus::kInvalid || header.value < 0 ||
        length > limits.max_argument_bytes) [[unlikely]] {
      return reject_request("invalid bulk length");
    }
    const size_t next_offset = offset + header.line_bytes + length + 2;
    if (next_offset > limits.max_request_bytes) [[unlikely]] {
      return reject_request(format_text("request exceeds {} bytes", limits.max_request_bytes));
    }
    if (next_offset > input.size()) [[unlikely]] {
      announced_bytes_ = next_offset;
      break;
    }
    const char* body = cursor + header.line_bytes;
    if (!is_line_end(body + length)) [[unlikely]] {
      return reject_request("invalid CRLF in request");
    }
    consume_argument(body, length);
    offset = next_offset;
  }
  if (argument_count > 0) [[unlikely]] {
    scanned_bytes_ = offset;
    missing_argument_count_ = argument_count;
    return {};
  }
  return {ParseStatus::kComplete, offset};
}

[[gnu::always_inline]] inline ParseResult RequestParser::parse_array(
    std::string_view input, const RequestLimits& limits, std::vector<std::string_view>& arguments) {
  const Header header = parse_header(input.data(), input.data() + input.size());
  if (header.status == ParseStatus::kIncomplete) [[unlikely]] {
    return {};
  }
  // A negative count is an empty request.
  const auto argument_count = static_cast<size_t>(std::max<int64_t>(header.value, 0));
  if (header.status == ParseStatus::kInvalid || argument_count > limits.max_argument_count)
      [[unlikely]] {
    return reject_request("invalid multibulk length");
  }
  return scan_bulk_strings(
      input, header.line_bytes, argument_count, limits,
      [&arguments](const char* body, size_t length) { arguments.emplace_back(body, length); });
}

ParseResult RequestParser::parse_request(std::string_view input, const RequestLimits& limits,
                                         std::vector<std::string_view>& arguments) {
  if (input.empty()) {
    return {};
  }
  const bool is_array = input.front() == '*';
  if (scanned_bytes_ != 0 && is_array) [[unlikely]] {
    // The input may move again, so arguments are collected in a second pass, once all are present.
    const ParseResult rest = scan_bulk_strings(input, scanned_bytes_, missing_argument_count_,
                                               limits, [](const char*, size_t) {});
    if (rest.status != ParseStatus::kComplete) {
      return rest;
    }
    reset();
  }
  const size_t initial_count = arguments.size();
  const ParseResult result =
      is_array ? parse_array(input, limits, arguments) : parse_inline(input, limits, arguments);
  if (result.status != ParseStatus::kComplete) [[unlikely]] {
    arguments.resize(initial_count);
  }
  return result;
}

ParseResult RequestParser::parse_inline(std::string_view input, const RequestLimits& limits,
                                        std::vector<std::string_view>& arguments) {
  const size_t max_bytes = std::min(limits.max_inline_bytes, limits.max_request_bytes);
  const size_t line_end = input.substr(0, max_bytes).find('\n', scanned_bytes_);
  if (line_end == std::string_view::npos) {
    scanned_bytes_ = input.size();
    return input.size() < max_bytes ? ParseResult{} : reject_request("too big inline request");
  }
  reset();
  std::string_view line = input.substr(0, line_end);
  for (size_t argument_count = 0;; ++argument_count) {
    const size_t token_offset = line.find_first_not_of(kInlineWhitespace);
    if (token_offset == std::string_view::npos) {
      return {ParseStatus::kComplete, line_end + 1};
    }
    if (argument_count == limits.max_argument_count) {
      return reject_request("too big inline request");
    }
    line.remove_prefix(token_offset);
    const std::string_view word = line.substr(0, line.find_first_of(kInlineSeparators));
    // A web page can make a browser send HTTP to this port, with commands in the body.
    if (argument_count == 0 &&
        (equals_ignoring_case(word, "post") || equals_ignoring_case(word, "host:"))) {
      return reject_request("this port does not serve HTTP");
    }
    if (word.find_first_of("\"'") == std::string_view::npos) {
      arguments.push_back(word);
      line.remove_prefix(word.size());
    } else if (std::optional<std::string> token = consume_inline_token(line)) {
      arguments.emplace_back(unescaped_arguments_.emplace_front(std::move(*token)));
    } else {
      return reject_request("unbalanced quotes in request");
    }
  }
}

ParseResult RequestParser::reject_request(std::string_view reason) {
  reset();
  error_ = format_text("ERR Protocol error: {}", reason);
  return {ParseStatus::kInvalid};
}

}  // namespace slotkv
