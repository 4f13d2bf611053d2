#pragma once

#include "commands/server_context.h"
#include "util/random.h"

namespace slotkv {

// What a script needs from the executor. A function that returns false has recorded a refusal or a
// wait for the whole request. The script must then end at once, and its reply is discarded.
class ScriptHost {
 public:
  virtual ~ScriptHost() = default;

  // Admits a script that declares in its shebang that it writes.
  [[nodiscard]] virtual bool admit_writes(bool grows_memory) = 0;
  // Admits and runs one command. If the command fails, its own changes are rolled back.
  [[nodiscard]] virtual bool run_command(const Request& request, ReplyWriter& reply) = 0;
  // Precedes a reply that needs every acknowledged change of the ScriptCatalog.
  [[nodiscard]] virtual bool await_catalog() = 0;
  // Precedes a reply that reports a script as missing. It includes await_catalog.
  [[nodiscard]] virtual bool await_missed_scripts() = 0;
  // Like await_catalog, but also refuses the request on a node that does not serve, or has no
  // primary.
  [[nodiscard]] virtual bool await_libraries() = 0;
  // Runs the request again later, and discards its present reply.
  virtual void defer_request() = 0;
  // False inside a transaction.
  virtual bool can_wait_for_change() const = 0;
  // Whether the request may write although the cluster has read-only=yes.
  virtual bool is_from_mirror() const = 0;
};

struct ScriptContext {
  Arguments arguments;
  Session& session;
  NodeServices& node;
  ScriptHost& host;
  Random& random;
  // The batch duration at the start, less the duration of the transaction's earlier scripts. All
  // its scripts share one timeout.
  Duration start_time;
  std::string_view source;  // Of the script that has run.
};

}  // namespace slotkv
