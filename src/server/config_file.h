#pragma once

#include <string_view>

#include "commands/node_settings.h"

namespace slotkv {

// Assigns the `name = value` lines of `text` to `settings`, in order. A value may be in quotes. A
// '#' at the start of a line or after white space starts a comment. An error names its line.
Status apply_config_text(std::string_view text, NodeSettings& settings);

}  // namespace slotkv
