#include "pubsub/event_demand.h"

#include <algorithm>

#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kRetryInterval = 200ms;
// An EventRequest holds for this long.
constexpr Duration kLeaseDuration = 10s;
constexpr Duration kRenewalInterval = 3s;

}  // namespace

void EventDemand::handle_request(const Endpoint& peer, EventRequest request, MonotonicTime now) {
  requests_[peer] = {request, now + kLeaseDuration};
}

void EventDemand::handle_disconnect(MonotonicTime now) {
  announcement_time_ = std::min(announcement_time_, now + kRetryInterval);
}

bool EventDemand::is_member(const Endpoint& peer) const {
  const ShardRecord* shard = map_.find_shard(environment_.shard_id);
  return shard != nullptr && std::ranges::any_of(shard->nodes, [&](const NodeRecord& node) {
           return node.address.get_peer_endpoint() == peer;
         });
}

void EventDemand::set_stored_classes(std::string_view value) {
  using Classes = std::vector<MemberEventClasses>;
  member_classes_ = stored_classes_ = decode_value<Classes>(value).value_or(Classes());
}

std::optional<std::string> EventDemand::take_record_update() {
  if (stored_classes_ == member_classes_) [[likely]] {
    return std::nullopt;
  }
  stored_classes_ = member_classes_;
  return encode_value(stored_classes_);
}

KeyEventFlags EventDemand::get_stored_classes(NodeId node_id) const {
  const auto member = std::ranges::find(stored_classes_, node_id, &MemberEventClasses::node_id);
  return member != stored_classes_.end() ? member->classes : 0;
}

// Only a current request can withdraw stored classes.
void EventDemand::update_member_classes(KeyEventFlags local_classes) {
  const ShardRecord* shard = map_.find_shard(environment_.shard_id);
  if (shard == nullptr) {
    return;
  }
  member_classes_.clear();
  for (const NodeRecord& node : shard->nodes) {
    KeyEventFlags classes = get_stored_classes(node.id);
    if (node.id == environment_.node_id) {
      classes = local_classes;
    } else if (const auto lease = requests_.find(node.address.get_peer_endpoint());
               lease != requests_.end()) {
      classes = lease->second.request.classes |
                (lease->second.lease_end > environment_.now ? 0 : classes);
    }
    if (classes != 0) {
      member_classes_.push_back({node.id, classes});
    }
  }
}

MonotonicTime EventDemand::flush_output(const PubSubEnvironment& environment,
                                        EventRequest local_request) {
  environment_ = environment;
  const MonotonicTime now = environment_.now;
  // A member that has restarted without its classes must withdraw them.
  const bool is_renewing = (local_request.classes | get_stored_classes(environment_.node_id)) != 0;
  if (std::exchange(announced_request_, local_request) != local_request ||
      (is_renewing && now >= announcement_time_)) {
    announcement_time_ = now + kRetryInterval;
    if (const ShardRecord* shard = map_.find_shard(environment_.shard_id)) {
      announcement_time_ = now + kRenewalInterval;
      for (const NodeRecord& node : shard->nodes) {
        if (node.id != environment_.node_id) {
          sender_.send_message(node.address.get_peer_endpoint(), local_request);
        }
      }
    }
  }
  MonotonicTime wakeup = is_renewing ? announcement_time_ : MonotonicTime::max();
  // A silent member may be paused or cut off, and will still apply the log.
  std::erase_if(requests_, [&](const auto& entry) {
    return entry.second.lease_end <= now && !is_member(entry.first);
  });
  shard_classes_ = local_request.classes;
  member_progress_ = {};
  member_progress_.add_process(local_request.get_consumptions(), local_request.consumed_index);
  update_member_classes(local_request.classes);
  for (const MemberEventClasses& member : member_classes_) {
    shard_classes_ |= member.classes;
  }
  for (const auto& [peer, lease] : requests_) {
    shard_classes_ |= lease.request.classes;
    if (lease.lease_end > now) {
      member_progress_.add_process(lease.request.get_consumptions(), lease.request.consumed_index);
      wakeup = std::min(wakeup, lease.lease_end);
    }
  }
  return wakeup;
}

}  // namespace slotkv
