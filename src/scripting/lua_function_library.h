#pragma once

#include "scripting/lua_support.h"

namespace slotkv {

// Runs the top level of `library`, where only server.register_function, server.log and constants
// exist. On success, pushes a table with the callback of each name, and fills `functions`.
Status push_library_callbacks(lua_State* lua, const Script& library,
                              std::vector<FunctionSpec>& functions);

}  // namespace slotkv
