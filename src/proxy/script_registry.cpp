#include "proxy/script_registry.h"

#include "proxy/resp_text.h"

namespace slotkv {
namespace {

// On a second link to a node, SCRIPT FLUSH could overtake the script.
bool is_broadcast_target(const NodeLink& link) {
  return link.is_canonical() && (link.is_ready() || link.is_starting());
}

}  // namespace

void ScriptRegistry::record_request(const Request& request, size_t credential_index,
                                    std::vector<std::string>& digests) {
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
      broadcast_script(*script, credential_index);
    }
  }
}

const Script* ScriptRegistry::add_script(std::string_view source) {
  if (const Script* script = cache_.find_by_source(source)) {
    return script;
  }
  Result<Script> script = parse_script(source, ++last_script_id_);
  return script ? &cache_.insert_script(*std::move(script), limits_.max_cache_bytes) : nullptr;
}

// For the clients of other proxies. Nobody waits for it, so a shard that is down delays nothing.
void ScriptRegistry::broadcast_script(const Script& script, size_t credential_index) {
  for (auto& [endpoint, link] : links_.get_links()) {
    if (is_broadcast_target(link) && !try_send_script(script, credential_index, link)) {
      deferred_loads_[endpoint][script.digest] = credential_index;
    }
  }
}

bool ScriptRegistry::try_send_script(const Script& script, size_t credential_index,
                                     NodeLink& link) {
  if (!link.is_usable() || link.count_unsent_bytes() >= kCircuitWindowBytes) {
    return false;
  }
  const LoadKey key{link.get_id(), script.id};
  if (const auto [entry, is_new] = pending_loads_.try_emplace(key, *this, key); is_new) {
    link.send_data(link.open_circuit(entry->second),
                   {.user_index = static_cast<uint16_t>(credential_index)},
                   encode_command({"SCRIPT", "LOAD", script.source}));
  }
  return true;
}

void ScriptRegistry::send_deferred_loads() {
  for (auto& [endpoint, loads] : deferred_loads_) {
    const auto link = links_.get_links().find(endpoint);
    if (link == links_.get_links().end() || !is_broadcast_target(link->second)) {
      loads.clear();
    }
    while (!loads.empty()) {
      const auto& [digest, credential_index] = *loads.begin();
      const Script* script = cache_.find_by_digest(digest);
      if (script != nullptr && !try_send_script(*script, credential_index, link->second)) {
        break;
      }
      loads.erase(loads.begin());
    }
  }
  std::erase_if(deferred_loads_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<std::string> ScriptRegistry::encode_missing_scripts(
    std::span<const std::string> digests, NodeLink& link, bool sends_all) {
  std::vector<std::string> requests;
  for (const std::string& digest : digests) {
    const Script* script = cache_.find_by_digest(digest);
    if (script != nullptr && (sends_all || !link.get_loaded_scripts().contains(script->id))) {
      requests.push_back(encode_command({"SCRIPT", "LOAD", script->source}));
    }
  }
  return requests;
}

std::string ScriptRegistry::encode_existence_check(Arguments arguments) {
  std::vector<std::string_view> checked(arguments.begin(), arguments.end());
  for (std::string_view& digest : std::span(checked).subspan(2)) {
    digest = cache_.find_by_digest(digest) != nullptr ? digest : "";
  }
  return encode_command(checked);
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
