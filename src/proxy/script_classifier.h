#pragma once

#include <map>

#include "commands/command_table.h"
#include "commands/scripts/script_cache.h"
#include "proxy/link_table.h"
#include "proxy/resp_text.h"

namespace slotkv {

// Applies may_script_publish to the script of a request, and caches the results.
class ScriptClassifier final : private CircuitReceiver {
 public:
  explicit ScriptClassifier(LinkTable& links) : links_(links) {}

  // Takes EVAL or EVALSHA. If `cache` lacks the source, it returns true until a node has sent that.
  bool may_publish(const Request& request, ScriptCache& cache, size_t credential_index);

 private:
  void store_result(std::string digest, std::string_view source);
  void request_source(const Request& request, size_t credential_index);

  void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                           ReadPosition position) override;
  void handle_circuit_closed(bool /*is_clean*/) override { source_request_.reset(); }

  struct SourceRequest {
    std::string digest;
    std::string reply;
    ReplyScanner scanner;
  };

  LinkTable& links_;
  std::map<std::string, bool, std::less<>> results_;  // By digest.
  std::optional<SourceRequest> source_request_;
};

}  // namespace slotkv
