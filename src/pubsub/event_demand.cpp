#include "pubsub/event_demand.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr Duration kRetryInterval = 200ms;

}  // namespace

void EventDemand::handle_disconnect(MonotonicTime now) {
  announcement_time_ = std::min(announcement_time_, now + kRetryInterval);
}

MonotonicTime EventDemand::flush_output(KeyEventFlags local_classes) {
  const MonotonicTime now = environment_.now;
  if (std::exchange(announced_classes_, local_classes) != local_classes ||
      (local_classes != 0 && now >= announcement_time_)) {
    announcement_time_ = now + kRetryInterval;
    if (const ShardRecord* shard = map_.find_shard(environment_.shard_id)) {
      announcement_time_ = now + kPubSubRenewalInterval;
      for (const NodeRecord& node : shard->nodes) {
        if (node.id != environment_.node_id) {
          sender_.send_message(node.address.get_peer_endpoint(), EventRequest{local_classes});
        }
      }
    }
  }
  MonotonicTime wakeup = local_classes != 0 ? announcement_time_ : MonotonicTime::max();
  std::erase_if(requests_, [now](const auto& entry) { return entry.second.lease_end <= now; });
  shard_classes_ = local_classes;
  for (const auto& [peer, request] : requests_) {
    shard_classes_ |= request.classes;
    wakeup = std::min(wakeup, request.lease_end);
  }
  return wakeup;
}

}  // namespace slotkv
