#include "proxy/key_probe.h"

#include "proxy/request_pipeline.h"

namespace slotkv {

KeyProbe::KeyProbe(RequestPipeline& pipeline, const RoutingTable& routes, const ShardLinks& shard,
                   std::string_view request)
    : pipeline_(pipeline), shard_(shard), circuit_(&shard.primary->open_circuit(*this)) {
  routes.send_view(shard, circuit_->link);
  circuit_->link.send_data(*circuit_, pipeline.make_frame_header(), request);
}

KeyProbe::~KeyProbe() {
  if (circuit_ != nullptr) {
    NodeLink& link = circuit_->link;
    state_ == State::kAnswered ? link.release_circuit(*circuit_) : link.close_circuit(*circuit_);
  }
}

void KeyProbe::handle_circuit_data(LinkCircuit& /*circuit*/, std::string_view bytes,
                                   ReadPosition position) {
  pipeline_.record_position(shard_, position);
  while (!bytes.empty()) {
    if (scanner_.is_between_replies()) {
      reply_.clear();
    }
    const size_t byte_count = scanner_.scan_reply(bytes);
    reply_ += bytes.substr(0, byte_count);
    bytes.remove_prefix(byte_count);
    if (scanner_.is_between_replies()) {
      state_ = reply_ == kReadyNotice             ? State::kReady
               : reply_.front() == kNoticeMarker  ? State::kBlocked
               : reply_.front() == kRefusalMarker ? State::kLost
                                                  : State::kAnswered;
      pipeline_.defer_advance();
    }
  }
}

void KeyProbe::handle_circuit_closed(bool /*is_clean*/) {
  circuit_ = nullptr;
  pipeline_.defer_advance();
}

}  // namespace slotkv
