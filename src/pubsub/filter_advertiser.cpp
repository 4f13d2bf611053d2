#include "pubsub/filter_advertiser.h"

#include <algorithm>

namespace slotkv {

void FilterAdvertiser::handle_request(const Endpoint& peer, const FilterRequest& request,
                                      MonotonicTime now) {
  Watcher& watcher = watchers_[peer];
  watcher.lease_end = now + kPubSubLease;
  watcher.lease_number = request.lease_number;
  const uint64_t version = request.run_id == sender_.get_run_id() ? request.version : 0;
  if (version == 0) {
    watcher.sent_version = 0;
  }
  if (version == 0 || version > watcher.acknowledged_version || version == filter_.get_version()) {
    watcher.response_deadline.reset();
  }
  watcher.acknowledged_version = version;
}

// The peer still gets updates, because it may not have noticed the disconnect.
void FilterAdvertiser::handle_disconnect(const Endpoint& peer) {
  if (const auto watcher = watchers_.find(peer); watcher != watchers_.end()) {
    watcher->second.response_deadline = MonotonicTime::min();
  }
}

MonotonicTime FilterAdvertiser::flush_output(MonotonicTime now) {
  MonotonicTime wakeup = filter_.shrink_filter_if_due(now);
  std::erase_if(watchers_, [now](const auto& entry) { return entry.second.lease_end <= now; });
  confirmed_version_ = filter_.get_version();
  for (auto& [peer, watcher] : watchers_) {
    if (watcher.acknowledged_version != filter_.get_version()) {
      wakeup = std::min(wakeup, update_watcher(peer, watcher, now));
    }
  }
  return wakeup;
}

MonotonicTime FilterAdvertiser::update_watcher(const Endpoint& peer, Watcher& watcher,
                                               MonotonicTime now) {
  // With one update in flight, a stalled watcher's queue stays short however often the filter
  // changes.
  if (watcher.sent_version <= watcher.acknowledged_version) {
    watcher.backoff.clear_failures();
  }
  if (now >= watcher.backoff.get_retry_time()) {
    watcher.backoff.record_failure(now);
    watcher.sent_version = filter_.get_version();
    sender_.send_message(
        peer, FilterUpdate{filter_.get_version(), filter_.get_filter(), watcher.lease_number});
  }
  const MonotonicTime deadline =
      watcher.response_deadline.value_or(now + kFilterConfirmationTimeout);
  watcher.response_deadline = deadline;
  if (now >= deadline) {
    return watcher.backoff.get_retry_time();
  }
  confirmed_version_ = std::min(confirmed_version_, watcher.acknowledged_version);
  return std::min(deadline, watcher.backoff.get_retry_time());
}

}  // namespace slotkv
