#pragma once

#include <string>
#include <vector>

#include "clients/authentication_deadlines.h"
#include "clients/client_memory_limiter.h"
#include "clients/import_flow_controller.h"
#include "clients/load_shedder.h"
#include "commands/command_table.h"
#include "commands/server_context.h"
#include "config/secret_stretching.h"
#include "pubsub/tracking_table.h"
#include "util/client_io.h"

namespace slotkv {

// Enough for HELLO with AUTH and SETNAME, and for an ordinary command to get its NOAUTH error.
inline constexpr RequestLimits kUnauthenticatedLimits{.max_argument_count = 10,
                                                      .max_argument_bytes = 16 * kKiB,
                                                      .max_request_bytes = 32 * kKiB,
                                                      .max_inline_bytes = 16 * kKiB};

// Owns the client connections and moves their bytes.
class ClientTable final : private ConnectionControl {
 public:
  ClientTable(const NodeSettings& settings, NodeStatistics& statistics, ClientIo& io);

  void set_time(MonotonicTime now) {
    now_ = now;
    memory_.set_time(now);
    import_flow_.set_time(now);
    load_shedder_.set_time(now);
  }

  ClientConnection& get_connection(ClientId id);
  ClientConnection* find_connection(ClientId id);
  // See ClientDirectory.
  const Session* find_session(ClientId id);
  SubscriptionTable& get_subscriptions() { return subscriptions_; }
  TrackingTable& get_tracking_table() { return tracking_table_; }

  // Events of the sockets. See Node.
  void open_connection(ClientId id, std::string remote_address);
  // The same for a circuit of a proxy's link.
  ClientConnection& open_circuit(ClientId id, std::string remote_address);
  std::span<char> prepare_input(ClientId id);
  void commit_input(ClientId id, size_t byte_count);
  void receive_input(ClientId id, std::string_view bytes);
  void receive_input(ClientConnection& connection, std::string_view bytes);
  void resume_sending(ClientId id);
  void record_hangup(ClientId id);
  // Also asks the socket, because the last poll can be older than the event that serves a waiter.
  bool detect_hangup(const ClientConnection& connection) {
    return connection.has_hung_up || io_.has_hung_up(connection.session.id);
  }
  void end_input(ClientId id);
  // Discards the connection's unexecuted requests and unsent replies, and closes it at the next
  // flush.
  void abort_connection(ClientId id);
  // Closes a connection whose replies cannot wait within max-output-memory. Its input stays until
  // the next flush, because the replies that arrive before then refer to their requests.
  void evict_receiver(ClientConnection& connection);
  // See ClientDirectory::unblock_client.
  bool unblock_connection(ClientId id, UnblockReason reason);

  // A client that hangs up before a wait has ended, or whose socket fails, counts as disconnected.
  // Its next blocking pop then closes `connection` instead of taking an element. A half-closed
  // client whose pipeline never waits gets all replies.
  static bool admit_request(ClientConnection& connection, const Request& request) {
    if (connection.forbids_blocking_pops && request.may_block() && request.command->is_write() &&
        !connection.session.transaction.is_open()) [[unlikely]] {
      connection.session.is_closing = true;
      return false;
    }
    return true;
  }

  // Sends `error` as the last reply. No reply may be held.
  void close_with_error(ClientConnection& connection, std::string_view error);

  // Connections that may have a request to run, and that the WorkScheduler has yet to take.
  ScheduleList& get_ready_connections() { return ready_; }
  // Moves a connection to the end of the ready ones.
  void wake_connection(ClientConnection& connection) {
    connection.wait.reason = WaitReason::kNone;
    connection.leave_queues();
    ready_.push_back(connection);
  }

  const ClientMemoryLimiter& get_memory_limiter() const { return memory_; }
  ImportFlowController& get_import_flow() { return import_flow_; }
  LoadShedder& get_load_shedder() { return load_shedder_; }
  void charge_output(ClientConnection& connection) { memory_.charge_output(connection); }

  // Includes `connection`, whose buffers or state have changed, in the next flush.
  void schedule_update(ClientConnection& connection) override {
    if (!connection.update_hook.is_linked()) {
      updated_.push_back(connection);
    }
  }

  // Its output precedes that of the other connections.
  void prioritize_update(ClientConnection& connection) {
    connection.update_hook.unlink();
    updated_.push_front(connection);
  }

  // Returns whether a push of `byte_count` bytes may be output, after which finish_push must be
  // called. Otherwise it aborts the connection.
  bool admit_push(ClientConnection& connection, size_t byte_count) {
    if (memory_.admits_push(connection, byte_count)) [[likely]] {
      return true;
    }
    evict_subscriber(connection);
    return false;
  }
  void finish_push(ClientConnection& connection) {
    // One batch can multiply its input by the number of subscribers.
    if (connection.output.size() >= kEarlySendBytes || memory_.has_output_pressure()) [[unlikely]] {
      send_output(connection);
      release_capacity(connection.output);
    }
    memory_.charge_output(connection);
    schedule_update(connection);
  }

  // Moves the oldest `byte_count` bytes of held replies to the output.
  void release_replies(ClientConnection& connection, size_t byte_count);
  // Outputs an error in place of the oldest held reply, which has `byte_count` bytes.
  void replace_reply(ClientConnection& connection, size_t byte_count, std::string_view error);
  // The same for a request that has changed nothing and may be sent to another node.
  void redirect_reply(ClientConnection& connection, size_t byte_count, std::string_view error);

  // Sends output, applies backpressure and closes finished connections. Returns the IDs of the
  // import sources that it closed.
  std::vector<ClientId> flush_connections();
  MonotonicTime get_next_wakeup() const;

  std::vector<ClientSummary> list_clients() const;
  ClientTotals get_totals() const;

 private:
  static constexpr size_t kEarlySendBytes = 48 * kKiB;

  MonotonicTime get_idle_check_time() const {
    return settings_.clients.idle_timeout_seconds > 0 ? last_idle_check_time_ + 1s
                                                      : MonotonicTime::max();
  }
  void close_idle_connections();
  void evict_subscriber(ClientConnection& connection);
  ClientConnection& add_connection(ClientId id, std::string remote_address);
  void record_input(ClientConnection& connection, size_t byte_count);
  void update_connections(std::vector<ClientId>& closed_sources);
  void update_connection(ClientConnection& connection, std::vector<ClientId>& closed_sources);
  void send_output(ClientConnection& connection);
  void send_output_parts(ClientConnection& connection);
  void update_buffers(ClientConnection& connection);
  void release_capacity(ByteBuffer& buffer, size_t expected_bytes = 0) const;
  size_t count_unread_bytes(const ClientConnection& connection) override {
    return connection.is_closed ? 0 : io_.count_unread_bytes(connection.session.id);
  }
  // At max-unauthenticated-clients, a new `connection` replaces one of a host that has more.
  bool admit_unauthenticated(const ClientConnection& connection);
  void evict_unauthenticated(ClientConnection& connection);
  void evict_connection(ClientConnection& connection, std::string_view buffer_kind,
                        std::string_view error) override;
  void evict_without_warning(ClientConnection& connection, std::string_view error);

  const NodeSettings& settings_;
  NodeStatistics& statistics_;
  ClientIo& io_;
  MonotonicTime now_;
  MonotonicTime last_idle_check_time_;

  size_t open_count_ = 0;  // Without the circuits.
  size_t circuit_count_ = 0;

  ScheduleList ready_;
  ConnectionList<&ClientConnection::update_hook> updated_;
  ClientMemoryLimiter memory_{settings_.clients, connections_, *this};
  ImportFlowController import_flow_{settings_.clients, connections_, *this};
  LoadShedder load_shedder_{settings_.clients, *this};
  AuthenticationDeadlines unauthenticated_{settings_.clients};
  SubscriptionTable subscriptions_{
      KeyHasher(statistics_.run_id).hash_bytes(stretch_secret(settings_.cluster_secret))};
  TrackingTable tracking_table_{
      KeyHasher(statistics_.run_id).hash_bytes(stretch_secret(settings_.cluster_secret))};
  ClientConnectionMap connections_;  // Their charges refer to the members above.
};

}  // namespace slotkv
