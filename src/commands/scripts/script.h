#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "util/byte_size.h"
#include "util/result.h"

namespace slotkv {

inline constexpr size_t kMaxScriptBytes = kMiB;

struct Script {
  uint64_t id = 0;  // Never reused in this process.
  std::string source;
  std::string digest;
  size_t shebang_bytes = 0;  // Without the line break, so that line numbers stay correct.
  bool has_no_writes_flag = false;
  bool has_allow_oom_flag = false;
  bool has_no_cluster_flag = false;

  std::string_view get_code() const { return std::string_view(source).substr(shebang_bytes); }
  bool declares_writes() const { return shebang_bytes > 0 && !has_no_writes_flag; }
};

// Checks the size and the shebang of `source`, but not its Lua syntax.
Result<Script> parse_script(std::string_view source, uint64_t id);

}  // namespace slotkv
