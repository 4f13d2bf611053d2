#pragma once

#include <map>

#include "pubsub/message_forwarder.h"

namespace slotkv {

// Only the primary knows which command made a change. So each member that publishes keyspace events
// tells the others its classes, and the primary logs the union.
class EventDemand {
 public:
  EventDemand(const ClusterMap& map, const PubSubEnvironment& environment, PubSubSender& sender)
      : map_(map), environment_(environment), sender_(sender) {}

  void handle_request(const Endpoint& peer, KeyEventFlags classes, MonotonicTime now) {
    requests_[peer] = {classes, now + kPubSubLease};
  }
  // The peer may restart and so forget the request.
  void handle_disconnect(MonotonicTime now);
  // Announces `local_classes` if that is due. Returns the time for the next call.
  MonotonicTime flush_output(KeyEventFlags local_classes);
  // As of flush_output.
  KeyEventFlags get_shard_classes() const { return shard_classes_; }

 private:
  struct Request {
    KeyEventFlags classes = 0;
    MonotonicTime lease_end;
  };

  const ClusterMap& map_;
  const PubSubEnvironment& environment_;
  PubSubSender& sender_;
  std::map<Endpoint, Request> requests_;
  KeyEventFlags shard_classes_ = 0;
  KeyEventFlags announced_classes_ = 0;
  MonotonicTime announcement_time_ = MonotonicTime::max();
};

}  // namespace slotkv
