#pragma once

#include <map>

#include "clients/feed_consumer.h"
#include "commands/server_context.h"
#include "pubsub/feed_history.h"

namespace slotkv {

// Ends the subscriptions to the shard channels of each slot that leaves the node's shard, behind
// the last message that the shard has logged for it.
//
// The map reports the loss, because it holds only committed facts and also reaches a replica that
// has lost its primary. If the log does not follow, the subscribers are closed instead.
class LostSlotMonitor {
 public:
  LostSlotMonitor(NodeServices& node, ClientTable& clients, const FeedHistory& history,
                  FeedConsumer& consumer, MessageDispatcher& dispatcher)
      : node_(node),
        clients_(clients),
        subscriptions_(clients.get_subscriptions()),
        history_(history),
        consumer_(consumer),
        dispatcher_(dispatcher) {}

  // Returns the time for the next call.
  MonotonicTime end_lost_subscriptions(bool has_map_changed);

 private:
  struct LostSlot {
    MonotonicTime deadline;
    std::optional<LogIndex> last_index;  // No later entry has a message of the slot.
  };

  void find_lost_slots(bool has_map_changed);
  // Returns false if the subscriptions must wait.
  bool end_slot_subscriptions(Slot slot, LostSlot& lost);
  bool close_when_idle(ClientId id, MonotonicTime deadline);  // Returns false if it must wait.

  NodeServices& node_;
  ClientTable& clients_;
  SubscriptionTable& subscriptions_;
  const FeedHistory& history_;
  FeedConsumer& consumer_;
  MessageDispatcher& dispatcher_;
  std::map<Slot, SlotEpoch> subscription_epochs_;  // When the slot got its first shard channel.
  std::map<Slot, LostSlot> lost_slots_;
  std::map<ClientId, MonotonicTime> close_deadlines_;  // Of clients that take no sunsubscribe.
};

}  // namespace slotkv
