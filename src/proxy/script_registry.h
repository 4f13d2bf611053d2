#pragma once

#include "commands/command_table.h"
#include "commands/scripts/script_cache.h"
#include "proxy/link_table.h"

namespace slotkv {

// Remembers the scripts that pass through a proxy, so that EVALSHA works on every node after
// an EVAL on one. It forgets them when a node reports a SCRIPT FLUSH.
class ScriptRegistry {
 public:
  ScriptRegistry(const ScriptLimits& limits, LinkTable& links) : limits_(limits), links_(links) {}

  // Takes a request of the group "scripting". Appends the digests that it names to `digests`.
  void record_request(const Request& request, std::vector<std::string>& digests);
  // Returns SCRIPT CACHE for each known script among `digests`. Unless `sends_all`, it omits those
  // that the node has had.
  std::vector<std::string> encode_missing_scripts(std::span<const std::string> digests,
                                                  NodeLink& link, bool sends_all);
  // Returns SCRIPT EXISTS, in which a script that this proxy lacks counts only if it is loaded.
  std::string encode_existence_check(Arguments arguments);
  void mark_loaded(std::span<const std::string> digests, NodeLink& link);
  void flush_scripts() { cache_ = {}; }

 private:
  void apply_reported_flush();
  const Script* add_script(std::string_view source);

  const ScriptLimits& limits_;
  LinkTable& links_;
  ScriptCache cache_;
  uint64_t last_script_id_ = 0;
};

}  // namespace slotkv
