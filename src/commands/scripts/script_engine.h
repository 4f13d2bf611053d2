#pragma once

#include <memory>

#include "commands/command_table.h"
#include "commands/scripts/script_cache.h"

namespace slotkv {

struct ScriptCall {
  const Script& script;
  Arguments keys;
  Arguments arguments;
  bool is_read_only = false;
};

class ScriptInterpreter {
 public:
  virtual ~ScriptInterpreter() = default;

  virtual Status compile_script(const Script& script, ScriptContext& context) = 0;
  virtual Status run_script(const ScriptCall& call, ScriptContext& context, ReplyWriter& reply) = 0;
  // False if the next script needs a new interpreter.
  virtual bool is_reusable() const = 0;
  virtual size_t get_memory_bytes() const = 0;
};

using InterpreterFactory = std::unique_ptr<ScriptInterpreter> (*)();

// A node's script cache and interpreter. It allocates nothing before the first script, and none of
// its state is replicated.
class ScriptEngine {
 public:
  explicit ScriptEngine(InterpreterFactory create_interpreter)
      : create_interpreter_(create_interpreter) {}

  // Returns the cached script for `source`, compiling and adding it if necessary.
  Result<const Script*> load_script(std::string_view source, ScriptContext& context);
  // After an error, `reply` may hold part of a reply.
  Status run_script(const ScriptCall& call, ScriptContext& context, ReplyWriter& reply);
  void flush_scripts();

  ScriptCache& get_cache() { return cache_; }
  const ScriptCache& get_cache() const { return cache_; }
  size_t get_interpreter_bytes() const;

 private:
  ScriptInterpreter& acquire_interpreter();
  void release_interpreter();

  InterpreterFactory create_interpreter_;
  ScriptCache cache_;
  std::unique_ptr<ScriptInterpreter> interpreter_;
  uint64_t next_script_id_ = 1;
};

}  // namespace slotkv
