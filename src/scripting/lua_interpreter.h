#pragma once

#include "commands/scripts/script_engine.h"
#include "scripting/lua_support.h"

namespace slotkv {

// One sandboxed Lua state. It holds nothing that cannot be rebuilt from the script sources.
class LuaInterpreter final : public ScriptInterpreter {
 public:
  LuaInterpreter();
  LuaInterpreter(const LuaInterpreter&) = delete;
  LuaInterpreter& operator=(const LuaInterpreter&) = delete;
  ~LuaInterpreter() override;

  Status compile_script(const Script& script, ScriptContext& context) override;
  Result<std::vector<FunctionSpec>> list_functions(const Script& library,
                                                   ScriptContext& context) override;
  Status run_script(const ScriptCall& call, ScriptContext& context, ReplyWriter& reply) override;

  size_t get_memory_bytes() const override {
    return runtime_.get_heap_bytes() + runtime_.call_reply.capacity();
  }
  // If false, the interpreter must be destroyed before the next script.
  bool is_reusable() const override;

 private:
  Status run_protected(const Script& script, ScriptContext& context, const ScriptCall* call,
                       ReplyWriter* reply, std::vector<FunctionSpec>* functions = nullptr);

  LuaRuntime runtime_;
  lua_State* lua_;
};

}  // namespace slotkv
