#include "client/reply_parser.h"

#include <algorithm>
#include <charconv>

namespace slotkv::client {
namespace {

using enum ReplyParseStatus;

constexpr size_t kMaxLineBytes = size_t{1} << 20;
constexpr int64_t kMaxLength = int64_t{1} << 30;
constexpr size_t kVerbatimPrefixBytes = 4;  // Such as "txt:".
constexpr ReplyToken kNullToken;

bool parse_integer(std::string_view text, int64_t& value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size();
}

// Accepts -1, which is null in RESP2.
bool parse_length(std::string_view text, int64_t& length) {
  return parse_integer(text, length) && length >= -1 && length <= kMaxLength;
}

}  // namespace

ReplyView ReplyView::get_element(size_t index) const {
  if (index >= count_elements()) {
    return {input_, &kNullToken};
  }
  Iterator element = begin();
  for (; index > 0; --index) {
    ++element;
  }
  return *element;
}

void ReplyParser::reset() {
  tokens_.clear();
  open_aggregates_.clear();
  offset_ = 0;
}

ReplyParseStatus ReplyParser::parse_reply(std::string_view input) {
  if (open_aggregates_.empty()) {
    reset();
  }
  input_ = input.data();
  while (true) {
    ReplyToken& token = tokens_.emplace_back();
    if (const ReplyParseStatus status = parse_token(input, token); status != kComplete) {
      tokens_.pop_back();
      return status;
    }
    if (token.element_count > 0) {
      open_aggregates_.push_back({tokens_.size() - 1, token.element_count});
    } else if (close_aggregates()) {
      return kComplete;
    }
  }
}

bool ReplyParser::close_aggregates() {
  while (!open_aggregates_.empty()) {
    OpenAggregate& aggregate = open_aggregates_.back();
    if (--aggregate.remaining_count > 0) {
      return false;
    }
    tokens_[aggregate.token_index].subtree_size = tokens_.size() - aggregate.token_index;
    open_aggregates_.pop_back();
  }
  return true;
}

ReplyParseStatus ReplyParser::parse_token(std::string_view input, ReplyToken& token) {
  // Most lines have a few bytes, for which a loop is faster than memchr.
  size_t line_end = offset_ + 1;
  while (line_end < input.size() && input[line_end] != '\r') {
    ++line_end;
  }
  if (line_end + 2 > input.size()) {
    return line_end - offset_ > kMaxLineBytes ? kMalformed : kIncomplete;
  }
  if (input[line_end + 1] != '\n') {
    return kMalformed;
  }
  const char type_byte = input[offset_];
  const std::string_view line(input.data() + offset_ + 1, line_end - offset_ - 1);
  const auto use_line_as_text = [&](ReplyType type) {
    token.type = type;
    token.text_offset = offset_ + 1;
    token.text_size = line.size();
  };
  int64_t length = 0;
  switch (type_byte) {
    case '+':
      use_line_as_text(ReplyType::kSimpleString);
      break;
    case '-':
      use_line_as_text(ReplyType::kError);
      break;
    case ',':
    case '(':
      use_line_as_text(ReplyType::kBulkString);
      break;
    case '_':
      break;
    case '#':
      token.type = ReplyType::kInteger;
      token.integer = line == "t" ? 1 : 0;
      break;
    case ':':
      token.type = ReplyType::kInteger;
      if (!parse_integer(line, token.integer)) {
        return kMalformed;
      }
      break;
    case '$':
    case '=':
    case '!':
      if (!parse_length(line, length)) {
        return kMalformed;
      }
      if (length >= 0) {
        return parse_payload(input, line_end + 2, length, token);
      }
      break;
    case '*':
    case '~':
    case '>':
    case '%':
      if (!parse_length(line, length) || open_aggregates_.size() == kMaxDepth) {
        return kMalformed;
      }
      if (length >= 0) {
        token.type = type_byte == '%' ? ReplyType::kMap : ReplyType::kArray;
        token.element_count = type_byte == '%' ? 2 * length : length;
      }
      break;
    default:
      return kMalformed;
  }
  offset_ = line_end + 2;
  return kComplete;
}

ReplyParseStatus ReplyParser::parse_payload(std::string_view input, size_t payload_offset,
                                            size_t payload_size, ReplyToken& token) {
  const size_t payload_end = payload_offset + payload_size;
  if (payload_end + 2 > input.size()) {
    return kIncomplete;
  }
  if (input[payload_end] != '\r' || input[payload_end + 1] != '\n') {
    return kMalformed;
  }
  const char type_byte = input[offset_];
  const size_t prefix_size = type_byte == '=' ? std::min(kVerbatimPrefixBytes, payload_size) : 0;
  token.type = type_byte == '!' ? ReplyType::kError : ReplyType::kBulkString;
  token.text_offset = payload_offset + prefix_size;
  token.text_size = payload_size - prefix_size;
  offset_ = payload_end + 2;
  return kComplete;
}

}  // namespace slotkv::client
