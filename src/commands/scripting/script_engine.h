#pragma once

#include <memory>

#include "commands/command_table.h"
#include "commands/scripting/script_cache.h"

namespace slotkv {

class LuaInterpreter;

struct ScriptCall {
  const Script& script;
  Arguments keys;
  Arguments arguments;
  bool is_read_only = false;
};

// A node's script cache and interpreter. It allocates nothing before the first script, and none of
// its state is replicated.
class ScriptEngine {
 public:
  ScriptEngine();
  ~ScriptEngine();

  // Returns the cached script for `source`, compiling and adding it if necessary.
  Result<const Script*> load_script(std::string_view source, ScriptContext& context);
  // After an error, `reply` may hold part of a reply.
  Status run_script(const ScriptCall& call, ScriptContext& context, ReplyWriter& reply);
  void flush_scripts();

  ScriptCache& get_cache() { return cache_; }
  const ScriptCache& get_cache() const { return cache_; }
  size_t get_interpreter_bytes() const;

 private:
  LuaInterpreter& acquire_interpreter();
  void release_interpreter();

  ScriptCache cache_;
  std::unique_ptr<LuaInterpreter> interpreter_;
  uint64_t next_script_id_ = 1;
};

}  // namespace slotkv
