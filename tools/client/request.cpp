#include "client/request.h"

#include <algorithm>
#include <charconv>

namespace slotkv::client {
namespace {

constexpr size_t kMaxLengthDigits = 20;
constexpr size_t kMaxFramingBytes = kMaxLengthDigits + 5;

char* write_line_end(char* cursor) { return std::copy_n("\r\n", 2, cursor); }

char* write_length(char* cursor, char type_byte, size_t length) {
  *cursor++ = type_byte;
  return write_line_end(std::to_chars(cursor, cursor + kMaxLengthDigits, length).ptr);
}

template <typename Arguments>
void append_arguments(ByteBuffer& output, const Arguments& arguments) {
  append_command_header(output, arguments.size());
  for (const std::string_view argument : arguments) {
    append_argument(output, argument);
  }
}

}  // namespace

void append_command_header(ByteBuffer& output, size_t argument_count) {
  char* start = output.prepare_append(kMaxFramingBytes);
  output.commit_append(write_length(start, '*', argument_count) - start);
}

void append_argument(ByteBuffer& output, std::string_view argument) {
  char* start = output.prepare_append(argument.size() + kMaxFramingBytes);
  char* payload = write_length(start, '$', argument.size());
  char* end = write_line_end(std::copy_n(argument.data(), argument.size(), payload));
  output.commit_append(end - start);
}

void append_command(ByteBuffer& output, std::initializer_list<std::string_view> command) {
  append_arguments(output, command);
}

void append_command(ByteBuffer& output, const Command& command) {
  append_arguments(output, command);
}

}  // namespace slotkv::client
