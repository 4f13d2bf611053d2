#pragma once

#include <algorithm>
#include <functional>

#include "commands/command_table.h"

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

}  // namespace slotkv
