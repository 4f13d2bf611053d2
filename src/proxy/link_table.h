#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "proxy/routing_table.h"

namespace slotkv {

// Keeps a link to each seed and to each node of the map, and keeps the map current.
//
// Every node pushes the record of its own shard, so a new primary announces itself, and the owners
// of the slots that it refuses. One node also pushes all other changes.
class LinkTable final : public LinkReceiver, private LinkObserver {
 public:
  LinkTable(const ProxySettings& settings, ProxyStatistics& statistics, LinkIo& io,
            const MonotonicTime& now, uint64_t random_seed);

  RoutingTable& get_routes() { return routes_; }
  std::map<Endpoint, NodeLink>& get_links() { return links_; }

  void handle_link_input(LinkId id, std::string_view bytes) override;
  void handle_link_writable(LinkId id) override;
  void handle_link_error(LinkId id, std::string_view reason) override;

  // Returns whether the map or the usability of a link has changed since the last call.
  bool take_route_change() { return std::exchange(has_route_changed_, false); }
  bool has_route_changed() const { return has_route_changed_; }
  // Connects, pings and removes links.
  void maintain_links();
  void flush_links();

 private:
  void schedule_flush(NodeLink& link) override { scheduled_links_.push_back(&link); }
  void handle_usability_change(NodeLink& link) override;
  Status handle_map_update(const MapUpdate& update) override;

  NodeLink& get_link(const Endpoint& endpoint);
  NodeLink* find_link(LinkId id);
  void remove_unlisted_links();
  void select_subscription();

  LinkEnvironment environment_;
  Random random_;
  std::map<Endpoint, NodeLink> links_;
  boost::unordered_flat_map<LinkId, NodeLink*> links_by_id_;  // May have outdated entries.
  std::vector<NodeLink*> scheduled_links_;
  NodeLink* subscribed_link_ = nullptr;
  bool has_route_changed_ = false;
  MonotonicTime next_removal_time_;
  MonotonicTime subscription_time_;
  RoutingTable routes_;
};

}  // namespace slotkv
