#pragma once

#include <deque>

#include "proxy/proxy_client.h"
#include "proxy/proxy_feeds.h"
#include "proxy/tracking_relay.h"
#include "util/byte_parts.h"

namespace slotkv {

struct ProxyIo {
  ClientIo& clients;
  LinkIo& links;
  ProcessMonitor& process;
};

// Everything between a proxy's sockets. All I/O and clocks are injected, so equal inputs and
// `random_seed` give equal outputs. Not thread-safe.
//
// Each loop iteration calls set_time, the input functions, and run_iteration.
class Proxy final : public ClientReceiver, private ClientIo, private ClientDirectory {
 public:
  Proxy(ProxySettings settings, const ProxyIo& io, MonotonicTime now, uint64_t random_seed);

  void set_time(MonotonicTime now);

  void handle_client_connected(ClientId id, std::string remote_address) override;
  void handle_client_input(ClientId id, std::string_view bytes) override;
  void handle_client_writable(ClientId id) override;
  void handle_client_end_of_input(ClientId id) override;
  void handle_client_hangup(ClientId id) override;
  void handle_client_error(ClientId id) override;
  LinkReceiver& get_link_receiver() { return links_; }

  // Routes the requests that have arrived, and sends requests and replies.
  void run_iteration();
  // The latest time for the next iteration if no input arrives.
  MonotonicTime get_next_wakeup() const;
  // Until this time, the events of clients need be neither awaited nor delivered.
  MonotonicTime get_client_time() const { return links_.get_client_time(); }

  // Closes the connections of the users that it removes or gives another role.
  Status replace_credentials(std::vector<UserCredential> credentials);

  // Starts an orderly stop, in which the requests that have started are answered.
  void begin_shutdown();
  // Becomes true within a bounded time after begin_shutdown.
  bool is_shutdown_complete() const;

  // The proxy's state, for reports and tests.
  const ProxyServices& get_services() const { return services_; }

 private:
  size_t send_to_client(ClientId id, std::string_view bytes) override {
    flush_overdue_links();
    return disconnected_client_ids_.contains(id) ? bytes.size()
                                                 : sockets_.send_to_client(id, bytes);
  }
  size_t send_parts_to_client(ClientId id, std::span<const std::string_view> parts) override {
    return disconnected_client_ids_.contains(id) ? count_part_bytes(parts)
                                                 : sockets_.send_parts_to_client(id, parts);
  }
  void set_client_reading(ClientId id, bool is_enabled) override {
    if (!disconnected_client_ids_.contains(id)) {
      sockets_.set_client_reading(id, is_enabled);
    }
  }
  size_t count_unread_bytes(ClientId id) override {
    return disconnected_client_ids_.contains(id) ? 0 : sockets_.count_unread_bytes(id);
  }
  bool has_hung_up(ClientId id) override {
    return disconnected_client_ids_.contains(id) || sockets_.has_hung_up(id);
  }
  Duration measure_accept_delay(ClientId id) override { return sockets_.measure_accept_delay(id); }
  void close_client(ClientId id) override;
  std::vector<ClientSummary> list_clients() const override { return connections_.list_clients(); }
  SubscriptionTable& get_subscriptions() override { return connections_.get_subscriptions(); }
  const Session* find_session(ClientId id) override { return connections_.find_session(id); }
  TrackingTable& get_tracking_table() override { return connections_.get_tracking_table(); }
  void kill_client(ClientId id) override { connections_.abort_connection(id); }
  bool unblock_client(ClientId id, UnblockReason reason) override {
    return connections_.unblock_connection(id, reason);
  }

  void hold_push(ClientConnection& connection, std::string_view push) {
    clients_.at(connection.session.id)->get_pipeline().append_output(push);
  }
  void flush_overdue_links();
  void run_maintenance();
  void check_circuits();
  void check_ended_clients();
  void wake_blocked_clients(bool has_route_changed);
  void run_ready_clients();
  void close_denied_subscribers();

  ProxySettings settings_;
  ClientIo& sockets_;
  MonotonicTime now_;
  MonotonicTime maintenance_time_;
  MonotonicTime shutdown_deadline_;
  bool lacks_map_ = true;  // At the last maintenance.
  Random random_;
  NodeStatistics client_statistics_;
  ProxyStatistics statistics_;
  LinkTable links_;
  ScriptRegistry scripts_{settings_.common.scripts, links_};
  ScheduleList blocked_connections_;
  ClientTable connections_{settings_.common, client_statistics_, *this};
  ProxyServices services_;
  boost::unordered_flat_map<ClientId, std::unique_ptr<ProxyClient>> clients_;
  boost::unordered_flat_set<ClientId> disconnected_client_ids_;  // Their sockets are closed.
  MessageDispatcher dispatcher_{connections_, client_statistics_.pubsub,
                                std::bind_front(&Proxy::hold_push, this)};
  ProxyFeeds feeds_{services_, dispatcher_};
  TrackingRelay tracking_relay_{
      services_,
      dispatcher_,
      {[this](const ClientConnection& connection) {
         return clients_.at(connection.session.id)->get_pipeline().has_partial_reply();
       },
       [this](const ClientConnection& connection, Invalidations& invalidations) {
         clients_.at(connection.session.id)->get_pipeline().attach_invalidations(invalidations);
       }}};
  std::deque<std::pair<MonotonicTime, ClientId>> ended_clients_;  // With their next check.
  ParsedRequests requests_;
  ByteBuffer scratch_;
};

}  // namespace slotkv
