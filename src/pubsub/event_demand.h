#pragma once

#include <map>

#include "pubsub/message_forwarder.h"

namespace slotkv {

// Only the primary knows which command made a change. So each member that publishes keyspace events
// tells the others its classes, and the primary logs the union. They stay in force until that
// member withdraws them or leaves the shard.
class EventDemand {
 public:
  EventDemand(const ClusterMap& map, const PubSubEnvironment& environment, PubSubSender& sender)
      : map_(map), environment_(environment), sender_(sender) {}

  void handle_request(const Endpoint& peer, EventRequest request, MonotonicTime now) {
    requests_[peer] = {request, now + kPubSubLease};
  }
  // The peer may restart and so forget the request.
  void handle_disconnect(MonotonicTime now);
  // Announces `local_request` if that is due. Returns the time for the next call.
  MonotonicTime flush_output(EventRequest local_request);
  // The combination of all members' requests, as of flush_output.
  EventRequest get_shard_request() const { return shard_request_; }

 private:
  struct LeasedRequest {
    EventRequest request;
    MonotonicTime lease_end;
  };

  bool is_member(const Endpoint& peer) const;

  const ClusterMap& map_;
  const PubSubEnvironment& environment_;
  PubSubSender& sender_;
  std::map<Endpoint, LeasedRequest> requests_;
  EventRequest shard_request_;
  EventRequest announced_request_;
  MonotonicTime announcement_time_ = MonotonicTime::max();
};

}  // namespace slotkv
