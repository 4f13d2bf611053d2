#include "commands/scripts/script.h"

#include <algorithm>

#include "util/sha1.h"

namespace slotkv {
namespace {

// Removes the text up to and including the first of `separators`, and returns the part before it.
std::string_view consume_token(std::string_view& text, std::string_view separators) {
  const std::string_view token = text.substr(0, text.find_first_of(separators));
  text.remove_prefix(std::min(token.size() + 1, text.size()));
  return token;
}

Status parse_flags(std::string_view flags, Script& script) {
  while (!flags.empty()) {
    const std::string_view flag = consume_token(flags, ",");
    if (flag == "no-writes") {
      script.has_no_writes_flag = true;
    } else if (flag == "allow-oom") {
      script.has_allow_oom_flag = true;
    } else if (flag == "no-cluster") {
      script.has_no_cluster_flag = true;
    } else if (flag != "allow-stale" && flag != "allow-cross-slot-keys") {
      return make_error("ERR Unexpected flag in script shebang: {}", sanitize_text(flag));
    }
  }
  return {};
}

// `line` starts after "#!".
Status parse_shebang(std::string_view line, Script& script) {
  constexpr std::string_view kSpaces = " \t\r";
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

}  // namespace

Result<Script> parse_script(std::string_view source, uint64_t id) {
  if (source.size() > kMaxScriptBytes) {
    return make_error("ERR the script has {} bytes, which exceeds the limit of {} bytes",
                      source.size(), kMaxScriptBytes);
  }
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
