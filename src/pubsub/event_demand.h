#pragma once

#include <map>

#include "pubsub/peer_messages.h"

namespace slotkv {

// A control record with the encoded MemberEventClasses of each member that
// has any. A restarted node thus knows those of a member that is silent.
inline constexpr std::string_view kEventClassesRecordName = "pubsub/event-classes";

struct MemberEventClasses {
  NodeId node_id;
  KeyEventFlags classes = 0;

  friend bool operator==(MemberEventClasses, MemberEventClasses) = default;
};

// The node's situation during one batch.
struct PubSubEnvironment {
  MonotonicTime now;
  NodeId node_id;
  ShardId shard_id;
};

// Only the primary knows which command made a change. So each member that publishes keyspace events
// tells the others its classes, and the primary logs the union. They stay in force until that
// member withdraws them or leaves the shard.
class EventDemand {
 public:
  EventDemand(const ClusterMap& map, PubSubSender& sender) : map_(map), sender_(sender) {}

  void handle_request(const Endpoint& peer, EventRequest request, MonotonicTime now);
  // The peer may restart and so forget the request.
  void handle_disconnect(MonotonicTime now);
  // Announces `local_request` if that is due. Returns the time for the next call.
  MonotonicTime flush_output(const PubSubEnvironment& environment, EventRequest local_request);
  // The combination of all members' requests, as of flush_output.
  KeyEventFlags get_shard_classes() const { return shard_classes_; }
  const FastestExpiryProgress& get_member_progress() const { return member_progress_; }
  // Takes the value of the record, which is empty if there is none.
  void set_stored_classes(std::string_view value);
  // Returns the value that the record should have as of flush_output, if that differs.
  std::optional<std::string> take_record_update();

 private:
  struct LeasedRequest {
    EventRequest request;
    MonotonicTime lease_end;
  };

  bool is_member(const Endpoint& peer) const;
  KeyEventFlags get_stored_classes(NodeId node_id) const;
  void update_member_classes(KeyEventFlags local_classes);

  const ClusterMap& map_;
  PubSubEnvironment environment_;
  PubSubSender& sender_;
  std::map<Endpoint, LeasedRequest> requests_;
  std::vector<MemberEventClasses> stored_classes_;
  std::vector<MemberEventClasses> member_classes_;
  KeyEventFlags shard_classes_ = 0;
  FastestExpiryProgress member_progress_;
  EventRequest announced_request_;
  MonotonicTime announcement_time_ = MonotonicTime::min();
};

}  // namespace slotkv
