#pragma once

#include "proxy/pending_request.h"
#include "proxy/resp_text.h"

namespace slotkv {

class RequestPipeline;

// Asks a shard's primary for the replies of writes that are in doubt.
class OutcomeQuery final : private CircuitReceiver {
 public:
  // Whether `shard.primary` is usable, and knows the final outcome of `request`.
  static bool can_ask_primary(const PendingRequest& request);

  // All `requests` are for one shard, and satisfy can_ask_primary.
  OutcomeQuery(RequestPipeline& pipeline, std::vector<PendingRequest*> requests,
               size_t credential_index);
  OutcomeQuery(const OutcomeQuery&) = delete;
  OutcomeQuery& operator=(const OutcomeQuery&) = delete;
  ~OutcomeQuery();

  const std::vector<PendingRequest*>& get_requests() const { return requests_; }
  // Whether no answer can be expected any more.
  bool has_failed() const {
    return circuit_ == nullptr || &circuit_->link != requests_.front()->shard->primary;
  }
  // The node's reply, once it is complete.
  std::optional<std::string_view> find_reply() const {
    return is_answered_ ? std::optional<std::string_view>(reply_) : std::nullopt;
  }
  ReadPosition get_position() const { return position_; }

 private:
  void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                           ReadPosition position) override;
  void handle_circuit_closed(bool /*is_clean*/) override { circuit_ = nullptr; }

  RequestPipeline& pipeline_;
  std::vector<PendingRequest*> requests_;
  LinkCircuit* circuit_;  // Null once the node has closed it.
  ReplyScanner scanner_;
  std::string reply_;
  ReadPosition position_;
  bool is_answered_ = false;
};

}  // namespace slotkv
