#include "util/config_file.h"

#include <algorithm>

#include "util/text_file.h"

namespace slotkv {
namespace {

constexpr std::string_view kNoBreakSpace = "\u00a0";

std::string_view trim_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

bool is_blank_or_comment(std::string_view text) {
  text = trim_spaces(text);
  return text.empty() || text.starts_with('#');
}

// `text` is all that follows the equals sign.
Result<std::string_view> parse_value(std::string_view text) {
  const std::string_view trimmed = trim_spaces(text);
  if (!trimmed.starts_with('"') && !trimmed.starts_with('\'')) {
    const std::string_view value = text.substr(0, std::min(text.find(" #"), text.find("\t#")));
    if (value.find(kNoBreakSpace) != std::string_view::npos) {  // It would silently change a path.
      return make_error("the value has a no-break space (U+00A0): replace it or quote the value");
    }
    return trim_spaces(value);
  }
  const size_t closing_quote = trimmed.find(trimmed.front(), 1);
  if (closing_quote == std::string_view::npos ||
      !is_blank_or_comment(trimmed.substr(closing_quote + 1))) {
    return make_error("the value must end with its closing quote");
  }
  return trimmed.substr(1, closing_quote - 1);
}

}  // namespace

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  text.remove_prefix(std::min<size_t>(text.starts_with("\r\n") ? 2 : 1, text.size()));
  return line;
}

Result<std::vector<ConfigLine>> read_config_file(const std::string& path) {
  SLOTKV_ASSIGN_OR_RETURN(const std::string contents, read_text_file(path));
  return parse_config_text(contents, path);
}

Result<std::vector<ConfigLine>> parse_config_text(std::string_view text, const std::string& path) {
  std::vector<ConfigLine> lines;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_line(text);
    if (is_blank_or_comment(line)) {
      continue;
    }
    const size_t separator = line.find('=');
    if (separator == std::string_view::npos) {
      return make_error("{}:{}: expected 'name = value'", path, line_number);
    }
    const Result<std::string_view> value = parse_value(line.substr(separator + 1));
    if (!value) {
      return make_error("{}:{}: {}", path, line_number, value.get_error().message);
    }
    lines.push_back(
        {line_number, to_lower_case(trim_spaces(line.substr(0, separator))), std::string(*value)});
  }
  return lines;
}

}  // namespace slotkv
