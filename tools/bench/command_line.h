#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/config.h"
#include "util/result.h"

namespace slotkv::bench {

// Exactly one of the first three members is set.
struct CommandLine {
  std::string help_text;
  std::optional<OnsaleConfig> onsale;
  std::vector<std::string> merge_paths;
  bool prints_json = false;
};

// `arguments` excludes the program name.
Result<CommandLine> parse_command_line(std::vector<std::string> arguments);

}  // namespace slotkv::bench
