#pragma once

#include <map>

#include "commands/command_table.h"
#include "commands/scripts/script_cache.h"
#include "proxy/link_table.h"

namespace slotkv {

// Remembers the scripts that pass through a proxy, so that EVALSHA works on every node.
class ScriptRegistry {
 public:
  ScriptRegistry(const ScriptLimits& limits, LinkTable& links) : limits_(limits), links_(links) {}

  // Takes a request of the group "scripting". Appends the digests that it names to `digests`.
  void record_request(const Request& request, size_t credential_index,
                      std::vector<std::string>& digests);
  // Returns SCRIPT LOAD for each known script among `digests`. Unless `sends_all`, it omits those
  // that the node has had.
  std::vector<std::string> encode_missing_scripts(std::span<const std::string> digests,
                                                  NodeLink& link, bool sends_all);
  // Returns SCRIPT EXISTS, with an invalid digest in place of each that this proxy could not load
  // into another node.
  std::string encode_existence_check(Arguments arguments);
  void mark_loaded(std::span<const std::string> digests, NodeLink& link);
  // Continues the broadcasts of SCRIPT LOAD on the links that were full, silent or starting.
  void send_deferred_loads();
  void cancel_deferred_loads() { deferred_loads_.clear(); }
  void flush_scripts() {
    cache_ = {};
    cancel_deferred_loads();
  }

 private:
  using LoadKey = std::pair<LinkId, uint64_t>;  // With the Script::id.

  // A broadcast SCRIPT LOAD that one node has yet to answer.
  struct PendingLoad final : CircuitReceiver {
    PendingLoad(ScriptRegistry& owner, LoadKey load_key)
        : registry(owner), key(std::move(load_key)) {}

    void handle_circuit_data(LinkCircuit& circuit, std::string_view /*bytes*/,
                             ReadPosition /*position*/) override {
      circuit.link.close_circuit(circuit);
      handle_circuit_closed(/*is_clean=*/true);
    }
    // Destroys this object.
    void handle_circuit_closed(bool /*is_clean*/) override {
      registry.pending_loads_.erase(LoadKey(key));
    }

    ScriptRegistry& registry;
    LoadKey key;
  };

  const Script* add_script(std::string_view source);
  void broadcast_script(const Script& script, size_t credential_index);
  // Returns false if `link` cannot take the request yet.
  bool try_send_script(const Script& script, size_t credential_index, NodeLink& link);

  const ScriptLimits& limits_;
  LinkTable& links_;
  ScriptCache cache_;
  uint64_t last_script_id_ = 0;
  std::map<LoadKey, PendingLoad> pending_loads_;
  // For each link, the credential index by digest.
  std::map<Endpoint, std::map<std::string, size_t>> deferred_loads_;
};

}  // namespace slotkv
