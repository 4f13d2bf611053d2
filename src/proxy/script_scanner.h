#pragma once

#include <string_view>

namespace slotkv {

// Returns false only if the Lua `source` names each command that it can call by a string literal,
// and none of them publishes.
bool may_script_publish(std::string_view source);

}  // namespace slotkv
