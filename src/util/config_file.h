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

// Reads a file of `name = value` lines. Ignores a byte order mark, blank lines, lines that start
// with '#', white space around names and values, and double quotes around a value.
Result<std::vector<ConfigLine>> read_config_file(const std::string& path);

}  // namespace slotkv
