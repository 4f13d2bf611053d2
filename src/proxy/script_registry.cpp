#include "proxy/script_registry.h"

#include "commands/scripts/script_catalog.h"
#include "proxy/resp_text.h"

namespace slotkv {

void ScriptRegistry::record_request(const Request& request, std::vector<std::string>& digests) {
  apply_reported_flush();
  const auto add_digest = [&](std::string_view digest) {
    const Script* script = cache_.find_by_digest(digest);
    if (script != nullptr && std::ranges::find(digests, script->digest) == digests.end()) {
      digests.push_back(script->digest);
    }
  };
  const std::string_view name = request.command->name;
  if (name.starts_with("evalsha")) {
    add_digest(request.arguments[1]);
  } else if (name.starts_with("eval")) {
    add_script(request.arguments[1]);
  } else if (name == "script|exists" || name == "script|show") {
    std::ranges::for_each(request.arguments.subspan(2), add_digest);
  } else if (name == "script|load") {
    if (const Script* script = add_script(request.arguments[2])) {
      cache_.pin_script(*script);
    }
  } else if (name == "script|flush") {
    flush_scripts();
  }
}

void ScriptRegistry::apply_reported_flush() {
  if (links_.take_script_flush()) {
    flush_scripts();
  }
}

const Script* ScriptRegistry::add_script(std::string_view source) {
  if (const Script* script = cache_.find_by_source(source)) {
    return script;
  }
  Result<Script> script = parse_script(source, ++last_script_id_);
  return script ? &cache_.insert_script(*std::move(script), limits_.max_cache_bytes) : nullptr;
}

std::vector<std::string> ScriptRegistry::encode_missing_scripts(
    std::span<const std::string> digests, NodeLink& link, bool sends_all) {
  apply_reported_flush();
  // With it, a node ignores the script if its report of a later flush is still in transit.
  const std::string flush_sequence = std::to_string(links_.get_script_flush_sequence().value_or(0));
  std::vector<std::string> requests;
  for (const std::string& digest : digests) {
    const Script* script = cache_.find_by_digest(digest);
    if (script != nullptr && (sends_all || !link.get_loaded_scripts().contains(script->id))) {
      requests.push_back(link.get_script_flush_sequence()
                             ? encode_command({"SCRIPT", "CACHE", script->source, flush_sequence})
                             : encode_command({"SCRIPT", link.is_legacy_node() ? "LOAD" : "CACHE",
                                               script->source}));
    }
  }
  return requests;
}

std::string ScriptRegistry::encode_existence_check(Arguments arguments) {
  std::vector<std::string> checked(arguments.begin(), arguments.end());
  for (std::string& digest : std::span(checked).subspan(2)) {
    digest.insert(0, cache_.find_by_digest(digest) != nullptr ? "" : kScriptKeyPrefix);
  }
  return encode_command(std::vector<std::string_view>(checked.begin(), checked.end()));
}

void ScriptRegistry::mark_loaded(std::span<const std::string> digests, NodeLink& link) {
  if (link.get_loaded_scripts().size() > 2 * cache_.count_scripts()) {
    link.get_loaded_scripts().clear();  // Most of them were evicted.
  }
  for (const std::string& digest : digests) {
    if (const Script* script = cache_.find_by_digest(digest)) {
      link.get_loaded_scripts().insert(script->id);
    }
  }
}

}  // namespace slotkv
