#include "proxy/resp_text.h"

#include <algorithm>

#include "protocol/reply_writer.h"

namespace slotkv {

size_t ReplyScanner::scan_reply(std::string_view bytes) {
  missing_value_count_ = std::max<uint64_t>(missing_value_count_, 1);
  size_t offset = 0;
  while (offset < bytes.size() && missing_value_count_ > 0) {
    if (missing_payload_bytes_ > 0) {
      const size_t byte_count = std::min(missing_payload_bytes_, bytes.size() - offset);
      offset += byte_count;
      missing_payload_bytes_ -= byte_count;
      missing_value_count_ -= missing_payload_bytes_ == 0 ? 1 : 0;
    } else if (const char byte = bytes[offset++]; type_ == 0) {
      type_ = byte;
    } else if (byte == '\n') {
      finish_line();
    } else if (byte == '-') {
      type_ = '_';  // A negative length is a null.
    } else if (byte != '\r') {
      length_ = 10 * length_ + (byte - '0');
    }
  }
  return offset;
}

void ReplyScanner::finish_line() {
  const uint64_t length = std::exchange(length_, 0);
  const char type = std::exchange(type_, 0);
  if (type == '$' || type == '=' || type == '!') {
    missing_payload_bytes_ = length + 2;
  } else if (type == '*' || type == '~' || type == '>') {
    missing_value_count_ += length - 1;
  } else if (type == '%') {
    missing_value_count_ += 2 * length - 1;
  } else {
    --missing_value_count_;
  }
}

std::string encode_command(std::span<const std::string_view> arguments) {
  ByteBuffer bytes;
  ReplyWriter writer(bytes, RespVersion::kResp2);
  writer.write_array_header(arguments.size());
  for (const std::string_view argument : arguments) {
    writer.write_bulk_string(argument);
  }
  return std::string(bytes.get_view());
}

std::string encode_error(std::string_view message) {
  ByteBuffer bytes;
  ReplyWriter(bytes, RespVersion::kResp2).write_error(message);
  return std::string(bytes.get_view());
}

std::string_view extract_command_error(std::string_view reply) {
  constexpr std::string_view kSeparator = "): ";
  reply = reply.substr(1, reply.size() - 3);
  const size_t offset = reply.find(kSeparator);
  return reply.starts_with("EXECABORT") && offset != std::string_view::npos
             ? reply.substr(offset + kSeparator.size())
             : reply;
}

std::vector<std::string_view> split_array_reply(std::string_view reply) {
  std::vector<std::string_view> elements;
  const bool is_array = reply.starts_with('*') || reply.starts_with('>');
  reply.remove_prefix(is_array ? reply.find('\n') + 1 : reply.size());
  while (!reply.empty()) {
    elements.push_back(reply.substr(0, ReplyScanner().scan_reply(reply)));
    reply.remove_prefix(elements.back().size());
  }
  return elements;
}

std::string_view get_bulk_text(std::string_view reply) {
  const size_t offset = reply.find('\n') + 1;
  return reply.starts_with('$') && offset < reply.size()
             ? reply.substr(offset, reply.size() - offset - 2)
             : std::string_view();
}

int64_t get_reply_integer(std::string_view reply) {
  return reply.starts_with(':') ? parse_int64(reply.substr(1, reply.size() - 3)).value_or(0) : 0;
}

}  // namespace slotkv
