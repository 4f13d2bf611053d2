#include "cli/mirror/command_groups.h"

#include <algorithm>
#include <array>

namespace slotkv::cli {

bool is_transient_error(std::string_view text) {
  return std::ranges::none_of(std::array{"ERR", "OOM", "NOPERM", "CROSSSLOT", "WRONGTYPE"},
                              [&](const char* code) { return text.starts_with(code); });
}

size_t measure_group_bytes(CommandGroup group) {
  constexpr size_t kArgumentOverheadBytes = 16;
  size_t byte_count = 0;
  for (const SlotCommand& item : group) {
    for (const std::string& argument : *item.command) {
      byte_count += argument.size() + kArgumentOverheadBytes;
    }
  }
  return byte_count;
}

void split_commands(CommandGroup commands, GroupScope scope, std::vector<CommandGroup>& groups,
                    GroupLimits limits) {
  size_t start = 0;
  size_t byte_count = 0;
  for (size_t end = 1; end <= commands.size(); ++end) {
    const SlotCommand& last = commands[end - 1];
    byte_count += measure_group_bytes({&last, 1});
    if (end == commands.size() ||
        (commands[end].slot != last.slot &&
         (scope != GroupScope::kShard || byte_count >= limits.max_shard_bytes)) ||
        ((scope == GroupScope::kKey || byte_count >= limits.max_slot_bytes) &&
         commands[end].get_key() != last.get_key())) {
      groups.push_back(commands.subspan(start, end - start));
      start = end;
      byte_count = 0;
    }
  }
}

}  // namespace slotkv::cli
