#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "util/byte_size.h"
#include "util/result.h"

namespace slotkv {

inline constexpr size_t kMaxScriptBytes = kMiB;

// Bit N has the name kScriptFlagNames[N]. The bits are part of the disk and peer formats.
using ScriptFlags = uint8_t;
inline constexpr auto kScriptFlagNames = std::to_array<std::string_view>(
    {"no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"});
inline constexpr ScriptFlags kNoWritesFlag = 1;
inline constexpr ScriptFlags kAllowOomFlag = 2;
inline constexpr ScriptFlags kNoClusterFlag = 8;

std::optional<ScriptFlags> find_script_flag(std::string_view name);

// One call of server.register_function.
struct FunctionSpec {
  std::string name;
  std::optional<std::string> description;
  ScriptFlags flags = 0;

  bool is_valid() const { return flags >> kScriptFlagNames.size() == 0; }
};

// The source of an EVAL or of a function library.
struct Script {
  uint64_t id = 0;  // Never reused in this process.
  std::string source;
  std::string digest;
  size_t shebang_bytes = 0;  // Without the line break, so that line numbers stay correct.
  ScriptFlags flags = 0;

  std::string_view get_code() const { return std::string_view(source).substr(shebang_bytes); }
  bool declares_writes() const { return shebang_bytes > 0 && (flags & kNoWritesFlag) == 0; }
};

// Checks the size and the shebang of `source`, but not its Lua syntax.
Result<Script> parse_script(std::string_view source, uint64_t id);
// Does the same for a library, and returns its name.
Result<std::string_view> parse_library_name(std::string_view source);
// `kind` is "Library" or "Function".
Status check_identifier(std::string_view kind, std::string_view name);

}  // namespace slotkv
