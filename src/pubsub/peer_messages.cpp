#include "pubsub/peer_messages.h"

#include "util/serialization.h"

namespace slotkv {

void PubSubSender::send_message(const Endpoint& recipient, PubSubPeerMessage::Body body) {
  peers_.send_message(
      recipient, PeerChannel::kPubSub,
      encode_value(PubSubPeerMessage{map_.get_cluster_id(), run_id_, std::move(body)}));
}

}  // namespace slotkv
