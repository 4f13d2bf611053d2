#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "proxy/routing_table.h"

namespace slotkv {

// Keeps a link to each seed and to each node of the map, and keeps the map current.
//
// Every node pushes the record of its own shard, so a new primary announces itself, and the owners
// of the slots that it refuses or has handed off. One node also pushes all other changes.
class LinkTable final : public LinkReceiver, private LinkObserver {
 public:
  LinkTable(const ProxySettings& settings, ProxyStatistics& statistics, LinkIo& io,
            const MonotonicTime& now, uint64_t random_seed);

  RoutingTable& get_routes() { return routes_; }
  std::map<Endpoint, NodeLink>& get_links() { return links_; }
  size_t count_connections() const;
  size_t count_usable_links() const {
    return std::ranges::count_if(links_,
                                 [](const auto& entry) { return entry.second.is_usable(); });
  }
  // While all requests wait for ticks, clients need not be read before this time.
  MonotonicTime get_client_time() const { return client_time_; }

  void handle_link_input(LinkId id, std::string_view bytes) override;
  void handle_link_writable(LinkId id) override;
  void handle_link_error(LinkId id, std::string_view reason) override;

  // Returns whether the map or the usability of a link has changed since the last call.
  bool take_route_change() { return std::exchange(has_route_changed_, false); }
  bool has_route_changed() const { return has_route_changed_; }
  // The map may be outdated, so another node is asked for it, unless that was done within
  // `min_interval`.
  void distrust_subscription(Duration min_interval = {}) {
    is_subscription_distrusted_ |= environment_.now >= subscription_time_ + min_interval;
  }
  // Whether any node has said that this credential of the settings may not read.
  bool denies_reads(size_t credential_index) const {
    return std::ranges::any_of(
        links_, [&](const auto& entry) { return entry.second.denies_reads(credential_index); });
  }
  // Returns whether that has become true for a credential since the last call.
  bool take_user_denial() { return std::exchange(has_denied_user_, false); }
  // Of the latest SCRIPT FLUSH that any node has reported.
  std::optional<uint64_t> get_script_flush_sequence() const { return script_flush_sequence_; }
  // Returns whether that has changed since the last call, other than by the first report.
  bool take_script_flush() { return std::exchange(has_script_flush_, false); }
  // Connects, pings and removes links.
  void maintain_links();
  // Sends the output that is due.
  void flush_links();
  MonotonicTime get_next_flush_time() const { return next_flush_time_; }

 private:
  ServerConnection& open_connection(NodeLink& link) override;
  ServerConnection& select_shared_connection(ServerConnection& connection,
                                             uint64_t server_id) override;
  void schedule_flush(ServerConnection& connection, bool is_new) override;
  void handle_usability_change(NodeLink& link) override;
  void activate_link(NodeLink& link) override { active_links_.push_back(link); }
  void handle_departure_change(const NodeLink& link) override;
  void handle_denied_user() override { has_denied_user_ = true; }
  void handle_script_flush() override;
  Status handle_map_update(const MapUpdate& update) override;

  NodeLink& get_link(const Endpoint& endpoint);
  ServerConnection* find_connection(LinkId id);
  void remove_closed_connections();
  void run_link_timers();
  void update_outage_times();
  void remove_unlisted_links();
  void disconnect_wrong_nodes();
  void select_subscription();

  LinkEnvironment environment_;
  Random random_;
  std::map<Endpoint, NodeLink> links_;
  AutoUnlinkList<NodeLink> active_links_;  // Includes all for which needs_timers is true.
  // These three may have closed connections.
  boost::unordered_flat_map<LinkId, std::unique_ptr<ServerConnection>> connections_;
  boost::unordered_flat_map<uint64_t, ServerConnection*> connections_by_server_;
  std::vector<ServerConnection*> scheduled_connections_;
  MonotonicTime client_time_;
  MonotonicTime unticked_flush_time_;  // Of the last connection that does not wait for ticks.
  MonotonicTime next_flush_time_ = MonotonicTime::max();
  NodeLink* subscribed_link_ = nullptr;
  bool has_route_changed_ = false;
  bool has_denied_user_ = false;
  std::optional<uint64_t> script_flush_sequence_;
  bool has_script_flush_ = false;
  bool is_subscription_distrusted_ = false;
  bool has_shard_usability_changed_ = true;
  bool may_have_unlisted_link_ = false;
  uint64_t checked_record_count_ = 0;  // See RoutingTable::count_merged_records.
  MonotonicTime next_sweep_time_;
  MonotonicTime next_removal_time_;
  MonotonicTime subscription_time_;
  RoutingTable routes_;
};

}  // namespace slotkv
