#include "pubsub/event_demand.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr Duration kRetryInterval = 200ms;

}  // namespace

void EventDemand::handle_disconnect(MonotonicTime now) {
  announcement_time_ = std::min(announcement_time_, now + kRetryInterval);
}

bool EventDemand::is_member(const Endpoint& peer) const {
  const ShardRecord* shard = map_.find_shard(environment_.shard_id);
  return shard != nullptr && std::ranges::any_of(shard->nodes, [&](const NodeRecord& node) {
           return node.address.get_peer_endpoint() == peer;
         });
}

MonotonicTime EventDemand::flush_output(EventRequest local_request) {
  const MonotonicTime now = environment_.now;
  if (std::exchange(announced_request_, local_request) != local_request ||
      (local_request.classes != 0 && now >= announcement_time_)) {
    announcement_time_ = now + kRetryInterval;
    if (const ShardRecord* shard = map_.find_shard(environment_.shard_id)) {
      announcement_time_ = now + kPubSubRenewalInterval;
      for (const NodeRecord& node : shard->nodes) {
        if (node.id != environment_.node_id) {
          sender_.send_message(node.address.get_peer_endpoint(), local_request);
        }
      }
    }
  }
  MonotonicTime wakeup = local_request.classes != 0 ? announcement_time_ : MonotonicTime::max();
  // A silent member may be paused or cut off, and will still apply the log.
  std::erase_if(requests_, [&](const auto& entry) {
    return entry.second.lease_end <= now && !is_member(entry.first);
  });
  shard_request_ = local_request;
  for (const auto& [peer, lease] : requests_) {
    shard_request_.classes |= lease.request.classes;
    if (lease.lease_end > now) {
      std::tie(shard_request_.consumption, shard_request_.consumed_index) =
          std::max(std::pair(shard_request_.consumption, shard_request_.consumed_index),
                   std::pair(lease.request.consumption, lease.request.consumed_index));
      wakeup = std::min(wakeup, lease.lease_end);
    }
  }
  return wakeup;
}

}  // namespace slotkv
