#pragma once

#include <memory>

#include "commands/command_table.h"
#include "commands/scripts/script_cache.h"
#include "commands/scripts/script_catalog.h"

namespace slotkv {

struct ScriptCall {
  const Script& script;
  Arguments keys;
  Arguments arguments;
  bool is_read_only = false;
  std::string_view function_name;  // Empty unless `script` is a library.
};

class ScriptInterpreter {
 public:
  virtual ~ScriptInterpreter() = default;

  virtual Status compile_script(const Script& script, ScriptContext& context) = 0;
  virtual Result<std::vector<FunctionSpec>> list_functions(const Script& library,
                                                           ScriptContext& context) = 0;
  virtual Status run_script(const ScriptCall& call, ScriptContext& context, ReplyWriter& reply) = 0;
  // False if the next script needs a new interpreter.
  virtual bool is_reusable() const = 0;
  virtual size_t get_memory_bytes() const = 0;
};

using InterpreterFactory = std::unique_ptr<ScriptInterpreter> (*)();

// SCRIPT LOAD skips a silent shard. So before a node reports a script as missing, its
// CatalogReplicator compares the catalog with those of the other shards.
struct CatalogRefresh {
  MonotonicTime request_time = MonotonicTime::min();  // A comparison must start at or after it.
  // Of the last finished comparison, or shortly after its end if no shard has answered.
  MonotonicTime start_time = MonotonicTime::min();

  bool is_requested() const { return request_time > start_time; }
};

// A node's script cache, catalog and interpreter. It allocates nothing before the first script.
class ScriptEngine {
 public:
  explicit ScriptEngine(InterpreterFactory create_interpreter)
      : create_interpreter_(create_interpreter) {}

  // Returns the cached script for `source`, compiling and adding it if necessary.
  Result<const Script*> load_script(std::string_view source, ScriptContext& context);
  // After an error, `reply` may hold part of a reply.
  Status run_script(const ScriptCall& call, ScriptContext& context, ReplyWriter& reply);
  // Runs the top level of a library, and returns its entry without a version.
  Result<CatalogEntry> compile_library(std::string_view source, ScriptContext& context);
  // Looks in the cache, and then in the catalog, from which it fills the cache.
  const Script* find_script(std::string_view digest, size_t max_cache_bytes);
  // Empties the cache, and not the catalog.
  void flush_scripts();
  // Mirrors the record of `key`, which has `entry` or was deleted.
  void update_catalog(std::string_view key, std::optional<CatalogEntry> entry, MonotonicTime now);

  ScriptCatalog& get_catalog() { return catalog_; }
  const ScriptCatalog& get_catalog() const { return catalog_; }
  // CatalogReplicator takes these in the same batch.
  std::vector<std::shared_ptr<CatalogChange>>& get_submitted_changes() {
    return submitted_changes_;
  }
  CatalogRefresh& get_refresh() { return refresh_; }

  ScriptCache& get_cache() { return cache_; }
  const ScriptCache& get_cache() const { return cache_; }
  size_t get_interpreter_bytes() const;

 private:
  ScriptInterpreter& acquire_interpreter();
  void release_interpreter();

  InterpreterFactory create_interpreter_;
  ScriptCache cache_;
  ScriptCatalog catalog_;
  std::vector<std::shared_ptr<CatalogChange>> submitted_changes_;
  CatalogRefresh refresh_;
  std::unique_ptr<ScriptInterpreter> interpreter_;
  uint64_t next_script_id_ = 1;
};

}  // namespace slotkv
