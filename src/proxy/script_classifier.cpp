#include "proxy/script_classifier.h"

#include "proxy/script_scanner.h"

namespace slotkv {
namespace {

constexpr size_t kDigestBytes = 40;
constexpr size_t kMaxResultCount = 16'384;

}  // namespace

bool ScriptClassifier::may_publish(const Request& request, ScriptCache& cache,
                                   size_t credential_index) {
  if (!request.command->name.starts_with("evalsha")) {
    return may_script_publish(request.arguments[1]);
  }
  const std::string_view digest = request.arguments[1];
  if (const auto result = results_.find(digest); result != results_.end()) [[likely]] {
    return result->second;
  }
  if (const Script* script = cache.find_by_digest(digest)) {
    store_result(std::string(digest), script->source);
    return may_script_publish(script->source);
  }
  if (!source_request_ && digest.size() == kDigestBytes) {
    request_source(request, credential_index);
  }
  return true;
}

void ScriptClassifier::store_result(std::string digest, std::string_view source) {
  if (results_.size() >= kMaxResultCount) {
    results_.clear();
  }
  results_.emplace(std::move(digest), may_script_publish(source));
}

void ScriptClassifier::request_source(const Request& request, size_t credential_index) {
  const ShardLinks* shard = links_.get_routes().find_owner(
      request.keys.empty() ? Slot{} : request.keys.front().get_slot());
  if (shard != nullptr && shard->primary != nullptr && shard->primary->is_usable()) {
    source_request_ = SourceRequest{std::string(request.arguments[1])};
    shard->primary->send_data(shard->primary->open_circuit(*this),
                              {.user_index = static_cast<uint16_t>(credential_index)},
                              encode_command({"SCRIPT", "SHOW", request.arguments[1]}));
  }
}

void ScriptClassifier::handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                                           ReadPosition /*position*/) {
  if (bytes.empty()) {
    return;
  }
  SourceRequest& request = *source_request_;
  request.reply += bytes.substr(0, request.scanner.scan_reply(bytes));
  if (request.scanner.is_between_replies()) {
    if (request.reply.starts_with('$')) {
      store_result(std::move(request.digest), request.reply);
    }
    source_request_.reset();
    circuit.link.close_circuit(circuit);
  }
}

}  // namespace slotkv
