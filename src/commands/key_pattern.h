#pragma once

#include <algorithm>
#include <functional>

#include "commands/command_table.h"
#include "util/text.h"

namespace slotkv {

class KeyReader;

// Whether `request` may be a SORT that finds keys by a pattern, which stays within its key's slot.
inline bool has_key_pattern(const Request& request) {
  return request.command->name.starts_with("sort") &&
         std::ranges::any_of(request.arguments.subspan(2), [](std::string_view argument) {
           return argument.find('*') != std::string_view::npos;
         });
}

// Calls `visitor`, until it returns false, with at least each key that the patterns of the SORT
// `request` read.
void visit_pattern_keys(KeyReader& reader, const Request& request,
                        const std::function<bool(const SlotKey&)>& visitor);

// Whether the result of `command` depends on a few unnamed keys, which are known only afterwards.
inline bool has_listing_scope(const CommandSpec& command) {
  return command.name == "scan" || command.name == "randomkey";
}

// Returns the MATCH option of a request with has_listing_scope, or an empty view.
inline std::string_view find_listing_pattern(const Request& request) {
  std::string_view pattern;
  for (size_t index = request.command->name == "scan" ? 2 : 1; index + 1 < request.arguments.size();
       index += 2) {
    if (equals_ignoring_case(request.arguments[index], "match")) {
      pattern = request.arguments[index + 1];
    }
  }
  return pattern;
}

}  // namespace slotkv
