#include "node/lost_slot_monitor.h"

#include "replication/replicated_log.h"

namespace slotkv {
namespace {

constexpr Duration kLogTimeout = 2s;
constexpr Duration kMinConnectionAge = 1s;
constexpr Duration kMaxCloseDelay = 3s;
constexpr Duration kCheckInterval = 10ms;

}  // namespace

MonotonicTime LostSlotMonitor::end_lost_subscriptions(bool has_map_changed) {
  find_lost_slots(has_map_changed);
  for (auto entry = lost_slots_.begin(); entry != lost_slots_.end();) {
    entry = end_slot_subscriptions(entry->first, entry->second) ? lost_slots_.erase(entry)
                                                                : std::next(entry);
  }
  std::erase_if(close_deadlines_,
                [this](const auto& entry) { return close_when_idle(entry.first, entry.second); });
  return lost_slots_.empty() && close_deadlines_.empty() ? MonotonicTime::max()
                                                         : node_.now.monotonic + kCheckInterval;
}

void LostSlotMonitor::find_lost_slots(bool has_map_changed) {
  const ClusterMap& map = node_.cluster_map;
  std::vector<Slot> slots = subscriptions_.take_new_slots();
  for (const Slot slot : slots) {
    lost_slots_.erase(slot);
    subscription_epochs_[slot] =
        std::max(map.get_assignment(slot).epoch, node_.keyspace.get_slot_status(slot).epoch);
  }
  if (has_map_changed) {
    for (const auto& [slot, topics] : subscriptions_.get_shard_channels()) {
      slots.push_back(slot);
    }
  }
  for (const Slot slot : slots) {
    const SlotAssignment assignment = map.get_assignment(slot);
    // A slot that has left and returned has only a higher epoch.
    if (assignment.epoch > subscription_epochs_[slot] ||
        (assignment.owner != node_.log.get_shard_id() &&
         assignment.epoch >= node_.keyspace.get_slot_status(slot).epoch)) {
      lost_slots_.try_emplace(slot, LostSlot{node_.now.monotonic + kLogTimeout});
    }
  }
}

bool LostSlotMonitor::end_slot_subscriptions(Slot slot, LostSlot& lost) {
  if (!subscriptions_.get_shard_channels().contains(slot)) {
    return true;
  }
  if (const SlotStatus status = node_.keyspace.get_slot_status(slot);
      !lost.last_index &&
      (status.epoch > subscription_epochs_[slot] || status.state == SlotState::kAbsent)) {
    lost.last_index = history_.get_end_cursor().index;
  }
  const bool is_delivered = lost.last_index && !dispatcher_.has_queued_messages() &&
                            consumer_.await_delivery(node_.log.get_shard_id(), *lost.last_index);
  if (!is_delivered && node_.now.monotonic < lost.deadline) {
    return false;
  }
  dispatcher_.end_slot_subscriptions(slot, [&](const ClientConnection& connection) {
    const Session& session = connection.session;
    // node-redis 6.4 takes the push for the reply to any pending command, and then keeps the dead
    // subscription. After a reconnection it follows MOVED.
    const bool misses_pushes = session.library_name.starts_with("node-redis");
    if (!is_delivered) {
      clients_.abort_connection(session.id);
    } else if (misses_pushes) {
      close_deadlines_.try_emplace(session.id, node_.now.monotonic + kMaxCloseDelay);
    }
    return is_delivered && !misses_pushes;
  });
  return true;
}

// node-redis forgets the channel of an SSUBSCRIBE that a close interrupts, and a new connection
// repeats that command for each channel.
bool LostSlotMonitor::close_when_idle(ClientId id, MonotonicTime deadline) {
  ClientConnection* connection = clients_.find_connection(id);
  if (connection == nullptr) {
    return true;
  }
  const MonotonicTime now = node_.now.monotonic;
  if (now < deadline && (now < connection->session.connect_time + kMinConnectionAge ||
                         !connection->input.empty() || !connection->is_reading)) {
    return false;
  }
  connection->session.is_closing = true;  // The pending confirmations are still sent.
  clients_.schedule_update(*connection);
  return true;
}

}  // namespace slotkv
