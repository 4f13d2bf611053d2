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

Result<CatalogEntry> ScriptEngine::compile_library(std::string_view source,
                                                   ScriptContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const std::string_view name, parse_library_name(source));
  Script library{.source = std::string(source), .shebang_bytes = source.find('\n')};
  Result<std::vector<FunctionSpec>> functions =
      acquire_interpreter().list_functions(library, context);
  release_interpreter();
  SLOTKV_RETURN_IF_ERROR(functions);
  return CatalogEntry{.key = std::string(kLibraryKeyPrefix).append(name),
                      .source = std::move(library.source),
                      .functions = *std::move(functions)};
}

const Script* ScriptEngine::find_script(std::string_view digest, size_t max_cache_bytes) {
  if (const Script* script = cache_.find_by_digest(digest)) [[likely]] {
    return script;
  }
  const ScriptCatalog::Item* item = catalog_.find_item(kScriptKeyPrefix, to_lower_case(digest));
  if (item == nullptr) {
    return nullptr;
  }
  Result<Script> script = parse_script(item->entry.source, next_script_id_++);
  return script ? &cache_.insert_script(*std::move(script), max_cache_bytes) : nullptr;
}

void ScriptEngine::update_catalog(std::string_view key, std::optional<CatalogEntry> entry,
                                  MonotonicTime now) {
  if (!entry) {
    return catalog_.erase_entry(key);
  }
  if (key == kScriptKeyPrefix && entry->version > catalog_.get_flush_version(key)) {
    flush_scripts();
  }
  catalog_.set_entry(*std::move(entry), next_script_id_++, now);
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
