#include "commands/scripts/script.h"

#include <algorithm>
#include <cctype>
#include <utility>

#include "util/sha1.h"

namespace slotkv {
namespace {

constexpr std::string_view kSpaces = " \t\r";

// Removes the text up to and including the first of `separators`, and returns the part before it.
std::string_view consume_token(std::string_view& text, std::string_view separators) {
  const std::string_view token = text.substr(0, text.find_first_of(separators));
  text.remove_prefix(std::min(token.size() + 1, text.size()));
  return token;
}

Status parse_flags(std::string_view flags, Script& script) {
  while (!flags.empty()) {
    const std::string_view flag = consume_token(flags, ",");
    const std::optional<ScriptFlags> bit = find_script_flag(flag);
    if (!bit) {
      return make_error("ERR Unexpected flag in script shebang: {}", sanitize_text(flag));
    }
    script.flags |= *bit;
  }
  return {};
}

// `line` starts after "#!".
Status parse_shebang(std::string_view line, Script& script) {
  constexpr std::string_view kFlagsPrefix = "flags=";
  const std::string_view engine = consume_token(line, kSpaces);
  while (!line.empty()) {
    const std::string_view option = consume_token(line, kSpaces);
    if (option.starts_with(kFlagsPrefix)) {
      SLOTKV_RETURN_IF_ERROR(parse_flags(option.substr(kFlagsPrefix.size()), script));
    } else if (!option.empty()) {
      return make_error("ERR Unknown lua shebang option: {}", sanitize_text(option));
    }
  }
  if (!equals_ignoring_case(engine, "lua")) {
    return make_error("ERR Could not find scripting engine '{}'", sanitize_text(engine));
  }
  return {};
}

Status check_source_size(std::string_view source) {
  if (source.size() > kMaxScriptBytes) {
    return make_error("ERR the script has {} bytes, which exceeds the limit of {} bytes",
                      source.size(), kMaxScriptBytes);
  }
  return {};
}

}  // namespace

std::optional<ScriptFlags> find_script_flag(std::string_view name) {
  const size_t index = std::ranges::find(kScriptFlagNames, name) - kScriptFlagNames.begin();
  return index < kScriptFlagNames.size() ? std::optional<ScriptFlags>(1U << index) : std::nullopt;
}

Status check_identifier(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '_'; };
  if (name.empty() || !std::ranges::all_of(name, is_allowed)) {
    return make_error(
        "ERR {} names can only contain letters, numbers, or underscores(_) and must be at least "
        "one character long",
        kind);
  }
  return {};
}

Result<std::string_view> parse_library_name(std::string_view source) {
  constexpr std::string_view kNamePrefix = "name=";
  SLOTKV_RETURN_IF_ERROR(check_source_size(source));
  if (!source.starts_with("#!")) {
    return Error{"ERR Missing library metadata"};
  }
  if (source.find('\n') == std::string_view::npos) {
    return Error{"ERR Invalid library metadata"};
  }
  std::string_view line = source.substr(2, source.find('\n') - 2);
  const std::string_view engine = consume_token(line, kSpaces);
  std::optional<std::string_view> name;
  while (!line.empty()) {
    const std::string_view option = consume_token(line, kSpaces);
    if (equals_ignoring_case(option.substr(0, kNamePrefix.size()), kNamePrefix)) {
      if (std::exchange(name, option.substr(kNamePrefix.size()))) {
        return Error{"ERR Invalid metadata value, name argument was given multiple times"};
      }
    } else if (!option.empty()) {
      return make_error("ERR Invalid metadata value given: {}", sanitize_text(option));
    }
  }
  if (!name) {
    return Error{"ERR Library name was not given"};
  }
  if (name->size() >= 2 && name->front() == name->back() &&
      (name->front() == '"' || name->front() == '\'')) {
    name = name->substr(1, name->size() - 2);
  }
  SLOTKV_RETURN_IF_ERROR(check_identifier("Library", *name));
  if (!equals_ignoring_case(engine, "lua")) {
    return make_error("ERR Engine '{}' not found", sanitize_text(engine));
  }
  return *name;
}

Result<Script> parse_script(std::string_view source, uint64_t id) {
  SLOTKV_RETURN_IF_ERROR(check_source_size(source));
  Script script{.id = id, .source = std::string(source), .digest = compute_sha1(source)};
  if (source.starts_with("#!")) {
    script.shebang_bytes = source.find('\n');
    if (script.shebang_bytes == std::string_view::npos) {
      return Error{"ERR Invalid script shebang"};
    }
    SLOTKV_RETURN_IF_ERROR(parse_shebang(source.substr(2, script.shebang_bytes - 2), script));
  }
  return script;
}

}  // namespace slotkv
