#include "util/config_file.h"

#include <fstream>

#include "util/file_descriptor.h"

namespace slotkv {
namespace {

std::string_view trim_white_space(std::string_view text) {
  constexpr std::string_view kWhiteSpace = " \t\r";
  text.remove_prefix(std::min(text.find_first_not_of(kWhiteSpace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhiteSpace) + 1);
}

std::string_view remove_quotes(std::string_view text) {
  const bool is_quoted = text.size() >= 2 && text.starts_with('"') && text.ends_with('"');
  return is_quoted ? text.substr(1, text.size() - 2) : text;
}

}  // namespace

Result<std::vector<ConfigLine>> read_config_file(const std::string& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::ifstream file(path);
  std::vector<ConfigLine> lines;
  std::string buffer;
  for (size_t line_number = 1; std::getline(file, buffer); ++line_number) {
    if (buffer.starts_with(kByteOrderMark)) {
      buffer.erase(0, kByteOrderMark.size());
    }
    const std::string_view line = trim_white_space(buffer);
    if (line.empty() || line.starts_with('#')) {
      continue;
    }
    const size_t separator = line.find('=');
    if (separator == std::string_view::npos) {
      return make_error("{}:{}: expected 'name = value'", path, line_number);
    }
    lines.push_back({line_number, to_lower_case(trim_white_space(line.substr(0, separator))),
                     std::string(remove_quotes(trim_white_space(line.substr(separator + 1))))});
  }
  if (!file.eof()) {
    return make_system_error(format_text("cannot read {}", path));
  }
  return lines;
}

}  // namespace slotkv
