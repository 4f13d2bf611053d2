#pragma once

#include <cstddef>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "util/byte_buffer.h"

namespace slotkv::client {

// A command name followed by its arguments.
using Command = std::vector<std::string>;

// Starts a RESP request. Exactly `argument_count` calls of append_argument must follow, the first
// with the command name.
void append_command_header(ByteBuffer& output, size_t argument_count);
void append_argument(ByteBuffer& output, std::string_view argument);

// Appends one whole RESP request.
void append_command(ByteBuffer& output, std::initializer_list<std::string_view> command);
void append_command(ByteBuffer& output, const Command& command);

}  // namespace slotkv::client
