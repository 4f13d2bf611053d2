#pragma once

#include "clients/invalidation_sender.h"
#include "commands/server_context.h"

namespace slotkv {

// Invalidates what the log does not: keys that reach a deadline or exceed the limits of the
// TrackingTable, and all keys while the node may be missing committed entries.
class ReadTracker {
 public:
  ReadTracker(NodeServices& node, ClientTable& clients, MessageDispatcher& dispatcher)
      : node_(node), table_(clients.get_tracking_table()), sender_(clients, dispatcher) {}

  // Runs after the release of replies and after the requests of each batch.
  void send_if_due() {
    if (!table_.get_clients().empty() || next_wakeup_ != MonotonicTime::max()) [[unlikely]] {
      send_invalidations();
    }
  }
  MonotonicTime get_next_wakeup() const { return next_wakeup_; }

 private:
  void send_invalidations();
  bool is_state_current() const;

  NodeServices& node_;
  TrackingTable& table_;
  InvalidationSender sender_;
  // While the state is not current: when the broadcast clients must clear their caches again.
  std::optional<MonotonicTime> repeat_time_;
  MonotonicTime next_wakeup_ = MonotonicTime::max();
};

}  // namespace slotkv
