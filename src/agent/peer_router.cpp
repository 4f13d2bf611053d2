#include "agent/peer_router.h"

#include "util/serialization.h"

namespace slotkv {

bool PeerRouter::add_message(std::string_view request) {
  ByteReader reader(request);
  const std::string_view encoded_endpoint = reader.read_sized_bytes();
  auto destination = destinations_.find(encoded_endpoint);
  if (destination == destinations_.end()) [[unlikely]] {
    std::optional<Endpoint> endpoint = decode_value<Endpoint>(encoded_endpoint);
    if (!endpoint) {
      return false;
    }
    destination = destinations_.emplace(encoded_endpoint, Destination{*std::move(endpoint)}).first;
  }
  append_sized_bytes(destination->second.messages, reader.get_remaining());
  return true;
}

void PeerRouter::send_bundles(bool is_tick_bundle) {
  constexpr size_t kMaxRetainedDestinations = 256;
  const char header = is_tick_bundle ? 1 : 0;
  for (auto& [key, destination] : destinations_) {
    if (!destination.messages.empty()) {
      agents_.send_parts(destination.endpoint, PeerChannel::kReplication,
                         {{{&header, 1}, destination.messages.get_view()}});
      destination.messages.clear();
    }
  }
  if (destinations_.size() > kMaxRetainedDestinations) {
    destinations_.clear();
  }
}

}  // namespace slotkv
