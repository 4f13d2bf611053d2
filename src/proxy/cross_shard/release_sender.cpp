#include "proxy/cross_shard/release_sender.h"

#include "transaction/part_protocol.h"

namespace slotkv {
namespace {

constexpr Duration kMaxReleaseDuration = 2s;

}  // namespace

void ReleaseSender::Release::send_request(const RoutingTable& routes) {
  if (circuit.open_circuit(routes) != nullptr) {
    ByteBuffer request;
    append_part_request(request, {.kind = PartKind::kRelease, .id = id}, {});
    circuit.send_request(header, request.get_view());
  }
}

void ReleaseSender::send_release(ShardLinks& shard, TransactionId id, const FrameHeader& header) {
  releases_.emplace_back(shard, id, header, now_ + kMaxReleaseDuration).send_request(routes_);
}

void ReleaseSender::run_timers() {
  std::erase_if(releases_, [this](const Release& release) {
    const std::string_view reply = release.circuit.get_reply();
    const bool is_answered = !release.circuit.is_awaiting_reply() && !reply.empty() &&
                             !reply.starts_with(kRefusalMarker);
    return is_answered || now_ >= release.deadline;
  });
  for (Release& release : releases_) {
    release.circuit.check_primary();
    if (!release.circuit.is_awaiting_reply()) {
      release.send_request(routes_);
    }
  }
}

}  // namespace slotkv
