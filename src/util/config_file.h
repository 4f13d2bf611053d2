#pragma once

#include <string>
#include <vector>

#include "util/result.h"

namespace slotkv {

struct ConfigLine {
  size_t line_number = 0;
  std::string name;  // In lower case.
  std::string value;
};

// Removes one line, ended by LF, CRLF or CR, from the front of `text`.
std::string_view take_line(std::string_view& text);

// Reads a file of `name = value` lines. Ignores a byte order mark, blank lines, white space
// around names and values, and quotes around a value. Outside quotes, a '#' at the start of a line
// or after white space starts a comment.
Result<std::vector<ConfigLine>> read_config_file(const std::string& path);
// `path` is only for error messages.
Result<std::vector<ConfigLine>> parse_config_text(std::string_view text, const std::string& path);

}  // namespace slotkv
