#include "proxy/shard_circuit.h"

#include "proxy/request_pipeline.h"
#include "util/prefetch.h"

namespace slotkv {

ShardCircuit::ShardCircuit(RequestPipeline& owner, ShardLinks& shard_links, NodeLink& node_link,
                           uint64_t unique_number, bool is_for_operation)
    : pipeline(owner),
      shard(shard_links),
      link(node_link),
      link_id(link.get_id()),
      number(unique_number),
      is_internal(is_for_operation),
      was_primary(&link == shard.primary),
      circuit_(&link.open_circuit(*this)) {}

ShardCircuit::~ShardCircuit() {
  if (borrower_ != nullptr) [[unlikely]] {
    has_stale_watch = true;
    borrower_->handle_circuit_closed(/*is_clean=*/false);
  }
  if (circuit_ == nullptr) {
    return;
  }
  const bool has_state =
      first_request_ != nullptr || watch || has_stale_watch || is_refusing || has_hung_up_;
  has_state ? link.close_circuit(*circuit_) : link.release_circuit(*circuit_);
}

void ShardCircuit::await_reply(PendingRequest& request) {
  request.next_in_circuit = nullptr;
  (first_request_ == nullptr ? first_request_ : last_request_->next_in_circuit) = &request;
  last_request_ = &request;
}

void ShardCircuit::prefetch_reply_state() const {
  if (first_request_ != nullptr) {
    prefetch_object(*first_request_);
  }
  pipeline.prefetch_shard_state(shard.index);
}

void ShardCircuit::handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                                       ReadPosition position) {
  if (borrower_ != nullptr) [[unlikely]] {
    return borrower_->handle_circuit_data(circuit, bytes, position);
  }
  while (!bytes.empty() && first_request_ != nullptr) {
    PendingRequest& request = *first_request_;
    const bool is_first_part = scanner_.is_between_replies();
    const std::string_view part = bytes.substr(0, scanner_.scan_reply(bytes));
    const bool is_last_part = scanner_.is_between_replies();
    bytes.remove_prefix(part.size());
    // A later script can cause the refusal of PUBSUB FOLLOW, after which its request does not run.
    if (request.skipped_reply_count > 0 && is_first_part && is_last_part &&
        part.front() == kRefusalMarker && part.substr(1).starts_with(kUnorderedScriptError))
        [[unlikely]] {
      request.skipped_reply_count = 0;
    }
    if (request.skipped_reply_count > 0) {
      request.skipped_reply_count -= is_last_part ? 1 : 0;
      if (is_first_part && is_last_part && part.starts_with('-')) [[unlikely]] {
        request.retry.get_mutable().last_error = part;
      }
    } else if (is_last_part) {
      first_request_ = request.next_in_circuit;
      pipeline.handle_reply(request, part, position);
    } else {
      pipeline.handle_partial_reply(request, part);
    }
  }
  pipeline.finish_circuit_input(*this, position);  // May destroy this object.
}

void ShardCircuit::handle_circuit_closed(bool is_clean) {
  final_write_id_ = std::exchange(circuit_, nullptr)->next_write_id;
  pipeline.abandon_circuit(*this, is_clean);
}

}  // namespace slotkv
