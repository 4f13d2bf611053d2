#pragma once

#include <map>
#include <optional>

#include "pubsub/peer_messages.h"
#include "util/retry_backoff.h"

namespace slotkv {

// How long a subscription waits for a publishing node that does not acknowledge the new filter.
inline constexpr Duration kFilterConfirmationTimeout = 500ms;

// Keeps this node's filter up to date on its *watchers*, the nodes that hold a lease on it. A node
// that does not publish is no watcher, and so costs a subscription nothing.
class FilterAdvertiser {
 public:
  FilterAdvertiser(CountingFilter& filter, PubSubSender& sender)
      : filter_(filter), sender_(sender) {}

  void handle_request(const Endpoint& peer, const FilterRequest& request, MonotonicTime now);
  void handle_disconnect(const Endpoint& peer);
  // Sends the updates that are due. Returns the time for the next call, if the filter stays as it
  // is.
  MonotonicTime flush_output(MonotonicTime now);

  // As of flush_output, every watcher that responds has at least this version of the filter.
  uint64_t get_confirmed_version() const { return confirmed_version_; }

 private:
  struct Watcher {
    MonotonicTime lease_end;
    uint64_t lease_number = 0;
    uint64_t acknowledged_version = 0;
    uint64_t sent_version = 0;
    RetryBackoff backoff{50ms, 1s};
    // While an update is unacknowledged, the time from which subscriptions no longer wait for it.
    std::optional<MonotonicTime> response_deadline;
  };

  MonotonicTime update_watcher(const Endpoint& peer, Watcher& watcher, MonotonicTime now);

  CountingFilter& filter_;
  PubSubSender& sender_;
  std::map<Endpoint, Watcher> watchers_;
  uint64_t confirmed_version_ = 0;
};

}  // namespace slotkv
