#pragma once

#include "clients/client_connection.h"
#include "clients/connection_control.h"
#include "commands/command_table.h"
#include "config/node_settings.h"

namespace slotkv {

// Decides which requests of an overloaded node or proxy get kOverloadedReply instead of running.
//
// Requests carry no timestamps, and most of a backlog is in the socket. So the shedder records how
// far a connection's input extends, unread bytes included, and measures the *queueing delay* from
// then until it has processed that much. Once the delay exceeds `shed-delay-ms`, it sheds the rest
// of that input, which brings the transactions in it to the front. See journal/load-shedding.md.
class LoadShedder {
 public:
  static constexpr std::string_view kOverloadedReply = "-OVERLOADED Not applied; retry later\r\n";

  LoadShedder(const ClientLimits& limits, ConnectionControl& control)
      : limits_(limits), control_(control) {}

  void set_time(MonotonicTime now) { now_ = now; }

  // A proxy sheds before it forwards, so a node leaves its circuits alone. A transaction can run
  // CLIENT CAPA on a circuit, but that is no consent of the clients that reuse it.
  bool is_enabled(const Session& session) const {
    return (session.accepts_shedding || limits_.sheds_all_clients) && !session.is_proxied;
  }
  // Returns the queueing delay of the request that ends at `end_offset` of the input.
  Duration measure_delay(ClientConnection& connection, uint64_t end_offset) {
    if (end_offset > connection.queued_input.end_offset) {
      record_queued_input(connection);
    }
    return now_ - connection.queued_input.time;
  }
  // Waiting for a failover, a key or a pause is no queueing delay.
  static void record_wait(ClientConnection& connection, WaitReason reason);
  // For a connection that has no complete request after `offset` of its input.
  void record_empty_queue(ClientConnection& connection, uint64_t offset);
  bool is_late(Duration delay) const { return delay >= limits_.shed_delay; }
  // Requires is_enabled. `command` may be null.
  bool should_shed(const Session& session, const CommandSpec* command, Duration delay);

 private:
  void record_queued_input(ClientConnection& connection);
  // Returns whether the delays so far amount to overload.
  bool record_late_request(ClientId id);

  const ClientLimits& limits_;
  ConnectionControl& control_;
  MonotonicTime now_;
  MonotonicTime first_late_time_;  // Of the present series of late requests.
  MonotonicTime last_late_time_;
  ClientId last_late_client_id_;
  MonotonicTime last_client_switch_time_;  // When a late request followed another client's.
};

}  // namespace slotkv
