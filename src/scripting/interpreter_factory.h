#pragma once

#include <memory>

#include "commands/scripts/script_engine.h"

namespace slotkv {

std::unique_ptr<ScriptInterpreter> create_lua_interpreter();

}  // namespace slotkv
