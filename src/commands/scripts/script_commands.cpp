#include <array>
#include <tuple>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/scripts/script_support.h"

namespace slotkv {
namespace {

constexpr std::string_view kNoScriptError = "NOSCRIPT No matching script.";

// Returns null if the request must wait.
using ScriptFinder = Result<const Script*> (*)(ScriptContext& context, std::string_view argument);

const Script* find_known_script(ScriptContext& context, std::string_view digest) {
  return context.node.scripts.find_script(digest, context.node.settings.scripts.max_cache_bytes);
}

Result<const Script*> find_by_source(ScriptContext& context, std::string_view source) {
  return context.node.scripts.load_script(source, context);
}

Result<const Script*> find_by_digest(ScriptContext& context, std::string_view digest) {
  const Script* script = find_known_script(context, digest);
  if (script == nullptr && context.host.await_missed_scripts()) {
    return Error{std::string(kNoScriptError)};
  }
  return script;
}

// EVAL script numkeys [key ...] [arg ...], and its variants.
template <ScriptFinder find_script, ScriptAccess kAccess>
Status execute_eval(ScriptContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t key_count, parse_integer(context.arguments[2]));
  SLOTKV_ASSIGN_OR_RETURN(const auto parameters, split_parameters(context.arguments, key_count));
  SLOTKV_ASSIGN_OR_RETURN(const Script* script, find_script(context, context.arguments[1]));
  if (script == nullptr) {
    return {};
  }
  return run_flagged_call(
      {*script, parameters.first, parameters.second, kAccess == ScriptAccess::kReadOnly},
      script->flags, script->declares_writes(), context, reply);
}

// SCRIPT CACHE script [flush-sequence]. A proxy adds the sequence of the last SCRIPT FLUSH that it
// knew when it received the script.
Status execute_script_cache(ScriptContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    if (context.arguments.size() > 4 || !context.session.is_proxied) {
      return make_arity_error("script|cache");
    }
    SLOTKV_ASSIGN_OR_RETURN(const int64_t sequence, parse_integer(context.arguments[3]));
    if (std::cmp_less(sequence, context.node.statistics.script_flush_sequence)) {
      reply.write_null();  // The script was flushed.
      return {};
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(const Script* script, find_by_source(context, context.arguments[2]));
  reply.write_bulk_string(script->digest);
  return {};
}

// SCRIPT LOAD script. While the catalog is unsupported, only this node's cache gets the script.
Status execute_script_load(ScriptContext& context, ReplyWriter& reply) {
  ScriptEngine& engine = context.node.scripts;
  if (!context.session.catalog_change) {
    SLOTKV_ASSIGN_OR_RETURN(const Script* script, find_by_source(context, context.arguments[2]));
    engine.get_cache().pin_script(*script);
    if (!context.host.await_catalog()) {
      return {};
    }
    const auto* item = engine.get_catalog().find_item(kScriptKeyPrefix, script->digest);
    if (item == nullptr || !item->is_acknowledged) {
      start_catalog_change({.entries = {{.key = std::string(kScriptKeyPrefix) + script->digest,
                                         .source = script->source}},
                            .skips_silent_shards = true},
                           context);
    }
    if (!context.session.catalog_change || !context.host.can_wait_for_change()) {
      context.session.catalog_change.reset();
      reply.write_bulk_string(script->digest);
      return {};
    }
  }
  if (const std::shared_ptr<CatalogChange> change = await_catalog_change(context)) {
    if (change->state != CatalogChange::State::kUnsupported) {
      SLOTKV_RETURN_IF_ERROR(check_change_stored(*change));
    }
    reply.write_bulk_string(change->entries.front().get_name());
  }
  return {};
}

// SCRIPT EXISTS sha1 [sha1 ...]. With kScriptKeyPrefix, as from a proxy, a digest ignores the
// cache.
Status execute_script_exists(ScriptContext& context, ReplyWriter& reply) {
  if (!context.host.await_catalog()) {
    return {};
  }
  ScriptEngine& engine = context.node.scripts;
  const Arguments digests = context.arguments.subspan(2);
  reply.write_array_header(digests.size());
  bool has_missing_script = false;
  for (std::string_view digest : digests) {
    const bool is_cached = engine.get_cache().find_by_digest(digest) != nullptr;
    digest.remove_prefix(digest.starts_with(kScriptKeyPrefix) ? kScriptKeyPrefix.size() : 0);
    const bool is_loaded =
        engine.get_catalog().find_item(kScriptKeyPrefix, to_lower_case(digest)) != nullptr;
    reply.write_integer(is_cached || is_loaded ? 1 : 0);
    has_missing_script |= !is_cached && !is_loaded;
  }
  if (has_missing_script) {
    std::ignore = context.host.await_missed_scripts();  // A wait discards the reply.
  }
  return {};
}

// SCRIPT SHOW sha1
Status execute_script_show(ScriptContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_RETURN(const Script* script, find_by_digest(context, context.arguments[2]));
  if (script != nullptr) {
    reply.write_bulk_string(script->source);
  }
  return {};
}

// SCRIPT FLUSH [ASYNC | SYNC]. While the catalog is unsupported, it empties only this node's cache.
Status execute_script_flush(ScriptContext& context, ReplyWriter& reply) {
  if (!context.session.catalog_change) {
    if (!has_valid_flush_mode(context.arguments)) {
      return Error{"ERR SCRIPT FLUSH only support SYNC|ASYNC option"};
    }
    start_catalog_change({.entries = {{.key = std::string(kScriptKeyPrefix)}}}, context);
  }
  if (const std::shared_ptr<CatalogChange> change = await_catalog_change(context)) {
    context.node.scripts.flush_scripts();
    if (change->state != CatalogChange::State::kUnsupported) {
      SLOTKV_RETURN_IF_ERROR(check_change_stored(*change));
    }
    reply.write_ok();
  }
  return {};
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"eval", -3, execute_eval<find_by_source, ScriptAccess::kReadWrite>, kDeclaredKeys, {},
     "Runs a Lua script, and applies all of its changes or none."},
    {"eval_ro", -3, execute_eval<find_by_source, ScriptAccess::kReadOnly>, kDeclaredKeys,
     {.is_read_only_script = true}, "Runs a Lua script that may not write."},
    {"evalsha", -3, execute_eval<find_by_digest, ScriptAccess::kReadWrite>, kDeclaredKeys, {},
     "Runs a cached script, given its SHA-1 digest."},
    {"evalsha_ro", -3, execute_eval<find_by_digest, ScriptAccess::kReadOnly>, kDeclaredKeys,
     {.is_read_only_script = true}, "Runs a cached script that may not write."},
    {"script|cache", -3, execute_script_cache, {}, {},
     "Compiles a script into this node's cache only, as EVAL does."},
    {"script|exists", -3, execute_script_exists, {}, {.is_read_only_script = true},
     "Reports which scripts are loaded, or in this node's cache."},
    {"script|flush", -2, execute_script_flush, {},
     {.is_admin = true, .forbids_transaction = true, .changes_catalog = true},
     "Removes the loaded and cached scripts from every node."},
    {"script|kill", 2, execute_script_kill, {}, {.forbids_script = true},
     "Answers NOTBUSY, because the time limit ends a slow script."},
    {"script|load", 3, execute_script_load, {}, {}, "Stores a script on every shard."},
    {"script|show", 3, execute_script_show, {}, {.is_read_only_script = true},
     "Returns the source of a cached script."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_script_commands() { return kCommands; }

}  // namespace slotkv
