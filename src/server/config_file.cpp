#include "server/config_file.h"

#include <algorithm>

#include "commands/settings_table.h"

namespace slotkv {
namespace {

std::string_view trim_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

bool is_blank_or_comment(std::string_view text) {
  text = trim_spaces(text);
  return text.empty() || text.starts_with('#');
}

// Removes one line, ended by LF, CRLF or CR, from the front of `text`.
std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  text.remove_prefix(std::min<size_t>(text.starts_with("\r\n") ? 2 : 1, text.size()));
  return line;
}

// `text` is all that follows the equals sign.
Result<std::string_view> parse_value(std::string_view text) {
  const std::string_view trimmed = trim_spaces(text);
  if (!trimmed.starts_with('"') && !trimmed.starts_with('\'')) {
    return trim_spaces(text.substr(0, std::min(text.find(" #"), text.find("\t#"))));
  }
  const size_t closing_quote = trimmed.find(trimmed.front(), 1);
  if (closing_quote == std::string_view::npos ||
      !is_blank_or_comment(trimmed.substr(closing_quote + 1))) {
    return make_error("the value must end with its closing quote");
  }
  return trimmed.substr(1, closing_quote - 1);
}

// Errors repeat no unrecognized value, since it could be a password.
Status apply_line(std::string_view line, NodeSettings& settings) {
  const std::string_view name = line.substr(0, line.find_first_of(" \t="));
  const SettingSpec* setting = find_setting(name);
  if (setting == nullptr) {
    return make_error("unknown setting '{}'", sanitize_text(name));
  }
  const std::string_view assignment = trim_spaces(line.substr(name.size()));
  if (!assignment.starts_with('=')) {
    return make_error("expected '{} = VALUE'", setting->name);
  }
  const Result<std::string_view> value = parse_value(assignment.substr(1));
  const Status status = value ? setting->assign_value(settings, *value) : value.get_error();
  if (!status) {
    return make_error("{}: {}", setting->name, status.get_error().message);
  }
  return {};
}

}  // namespace

Status apply_config_text(std::string_view text, NodeSettings& settings) {
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = trim_spaces(take_line(text));
    if (is_blank_or_comment(line)) {
      continue;
    }
    if (const Status status = apply_line(line, settings); !status) {
      return make_error("line {}: {}", line_number, status.get_error().message);
    }
  }
  return {};
}

}  // namespace slotkv
