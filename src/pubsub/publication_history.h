#pragma once

#include <deque>
#include <optional>
#include <string>

#include "pubsub/channel_filter.h"

namespace slotkv {

// The channels of a node's latest unlogged messages. Those have no log position, so only this tells
// a proxy whether its filter has arrived too late for one.
class PublicationHistory {
 public:
  void record_message(const PublishedMessage& message, MonotonicTime now);
  // Returns the time of the last message that passes `new_filter` but not `old_filter`. Any evicted
  // message counts as one, unless the filters are equal.
  std::optional<MonotonicTime> find_last_omission(const ChannelFilter& old_filter,
                                                  const ChannelFilter& new_filter) const;

 private:
  struct Publication {
    std::string channel;
    bool is_sharded = false;
    MonotonicTime time;
  };

  std::deque<Publication> publications_;  // Oldest first.
  size_t byte_count_ = 0;
  std::optional<MonotonicTime> last_evicted_time_;
};

}  // namespace slotkv
