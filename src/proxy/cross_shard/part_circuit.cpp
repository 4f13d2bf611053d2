#include "proxy/cross_shard/part_circuit.h"

#include "proxy/shard_circuit.h"

namespace slotkv {

NodeLink* PartCircuit::open_circuit(const RoutingTable& routes, ShardCircuit* watch_circuit) {
  if (circuit_ == nullptr) {
    if (shard_->primary == nullptr || !shard_->primary->serves_shard(shard_->id)) {
      return nullptr;
    }
    watch_circuit_ = watch_circuit;
    circuit_ = watch_circuit != nullptr ? &watch_circuit->lend_circuit(*this)
                                        : &shard_->primary->open_circuit(*this);
  }
  routes.send_view(*shard_, circuit_->link);
  return &circuit_->link;
}

void PartCircuit::send_request(const FrameHeader& header, std::string_view request) {
  reply_.clear();
  ++missing_reply_count_;
  circuit_->link.send_data(*circuit_, header, request);
}

void PartCircuit::close_circuit() {
  const bool is_reusable = !is_awaiting_reply() && !get_reply().starts_with(kRefusalMarker);
  missing_reply_count_ = 0;
  scanner_ = {};
  LinkCircuit* circuit = std::exchange(circuit_, nullptr);
  if (ShardCircuit* watch_circuit = std::exchange(watch_circuit_, nullptr)) {
    watch_circuit->end_loan(is_reusable);
  } else if (circuit != nullptr) {
    is_reusable ? circuit->link.release_circuit(*circuit) : circuit->link.close_circuit(*circuit);
  }
}

void PartCircuit::check_primary() {
  if (is_awaiting_reply() && &circuit_->link != shard_->primary) {
    fail_request();
  }
}

Duration PartCircuit::get_silence() const {
  return is_awaiting_reply() ? circuit_->link.get_silence() : Duration{};
}

void PartCircuit::fail_request() {
  close_circuit();
  reply_.clear();
  observer_->handle_part_end();
}

void PartCircuit::handle_circuit_data(LinkCircuit& /*circuit*/, std::string_view bytes,
                                      ReadPosition position) {
  position_ = std::max(position_, position);
  while (!bytes.empty() && is_awaiting_reply()) {
    const std::string_view piece = bytes.substr(0, scanner_.scan_reply(bytes));
    bytes.remove_prefix(piece.size());
    if (missing_reply_count_ == 1) {
      if (observer_->admit_reply_bytes(piece.size())) {
        reply_.append(piece);
      } else if (watch_circuit_ != nullptr) {  // Closing it would end the watch.
        release_reply();
      } else {
        return fail_request();
      }
    }
    if (scanner_.is_between_replies() && --missing_reply_count_ == 0) {
      return observer_->handle_part_end();
    }
  }
}

void PartCircuit::handle_circuit_closed(bool /*is_clean*/) {
  circuit_ = nullptr;
  watch_circuit_ = nullptr;
  if (is_awaiting_reply()) {
    fail_request();
  }
}

}  // namespace slotkv
