#pragma once

#include <span>
#include <string_view>

#include "commands/command_spec.h"

namespace slotkv::simulation {

// What a reply must share with that of the reference keyspace.
enum class Comparison : uint8_t {
  kExact,
  kUnordered,       // The elements of each array, in any order.
  kUnorderedPairs,  // The same for the pairs of the innermost array.
  kTimeToLive,      // Exact on a primary. A replica counts from its own estimate of the time.
  kShape,           // The type and the number of elements.
};

// The syntax of generated requests. Spaces separate its terms:
//   a|b|     one of the alternatives, of which an empty one yields nothing
//   a_b      several arguments
//   $name    a drawn key or value; see CommandGenerator
//   term...  a few repetitions, or rarely hundreds
struct CommandTemplate {
  std::string_view name;  // As in the command table.
  std::string_view arguments;
  Comparison comparison = Comparison::kExact;
};

// Whether `command` reads or writes keys, and so must have a template.
bool is_data_command(const CommandSpec& command);
// The templates of one command have the same comparison.
std::span<const CommandTemplate> find_templates(std::string_view name);

}  // namespace slotkv::simulation
