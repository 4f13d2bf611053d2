#include "commands/scripts/script_engine.h"

#include "commands/scripts/script_context.h"

namespace slotkv {

Result<const Script*> ScriptEngine::load_script(std::string_view source, ScriptContext& context) {
  if (const Script* script = cache_.find_by_source(source)) {
    return script;
  }
  SLOTKV_ASSIGN_OR_RETURN(Script script, parse_script(source, next_script_id_++));
  const Status status = acquire_interpreter().compile_script(script, context);
  release_interpreter();
  SLOTKV_RETURN_IF_ERROR(status);
  return &cache_.insert_script(std::move(script), context.node.settings.scripts.max_cache_bytes);
}

Status ScriptEngine::run_script(const ScriptCall& call, ScriptContext& context,
                                ReplyWriter& reply) {
  Status status = acquire_interpreter().run_script(call, context, reply);
  release_interpreter();
  return status;
}

void ScriptEngine::flush_scripts() {
  cache_ = ScriptCache();
  interpreter_.reset();
}

size_t ScriptEngine::get_interpreter_bytes() const {
  return interpreter_ ? interpreter_->get_memory_bytes() : 0;
}

ScriptInterpreter& ScriptEngine::acquire_interpreter() {
  if (!interpreter_) {
    interpreter_ = create_interpreter_();
  }
  return *interpreter_;
}

void ScriptEngine::release_interpreter() {
  if (!interpreter_->is_reusable()) {
    interpreter_.reset();
  }
}

}  // namespace slotkv
