#include "proxy/link_table.h"

#include <set>

namespace slotkv {
namespace {

constexpr Duration kRemovalInterval = 1s;
// All links are visited at this interval, and the active ones in each maintenance.
constexpr Duration kSweepInterval = 100ms;
constexpr Duration kMinTickedDuration = 20ms;

}  // namespace

LinkTable::LinkTable(const ProxySettings& settings, ProxyStatistics& statistics, LinkIo& io,
                     const MonotonicTime& now, uint64_t random_seed)
    : environment_{settings, statistics, io, *this, now},
      random_(random_seed),
      routes_(settings.common.profile.zone, std::bind_front(&LinkTable::get_link, this),
              random_()) {
  for (const Endpoint& seed : settings.seeds) {
    get_link(seed);
  }
}

NodeLink& LinkTable::get_link(const Endpoint& endpoint) {
  const auto [entry, is_new] = links_.try_emplace(endpoint, environment_, endpoint);
  if (is_new) {
    activate_link(entry->second);
  }
  return entry->second;
}

ServerConnection& LinkTable::open_connection(NodeLink& link) {
  auto connection = std::make_unique<ServerConnection>(environment_, link);
  const LinkId id = connection->get_id();
  return *(connections_[id] = std::move(connection));
}

ServerConnection& LinkTable::select_shared_connection(ServerConnection& connection,
                                                      uint64_t server_id) {
  ServerConnection*& shared = connections_by_server_[server_id];
  if (shared == nullptr || !shared->is_shareable()) {
    shared = &connection;
  }
  return *shared;
}

ServerConnection* LinkTable::find_connection(LinkId id) {
  const auto entry = connections_.find(id);
  return entry != connections_.end() && !entry->second->is_closed() ? entry->second.get() : nullptr;
}

size_t LinkTable::count_connections() const {
  return std::ranges::count_if(connections_,
                               [](const auto& entry) { return !entry.second->is_closed(); });
}

void LinkTable::remove_closed_connections() {
  const auto has_closed_connection = [](const auto& entry) { return entry.second->is_closed(); };
  std::erase_if(scheduled_connections_, std::mem_fn(&ServerConnection::is_closed));
  erase_if(connections_by_server_, has_closed_connection);
  erase_if(connections_, has_closed_connection);
}

void LinkTable::handle_link_input(LinkId id, std::string_view bytes) {
  if (ServerConnection* connection = find_connection(id)) {
    connection->receive_input(bytes);
  }
}

void LinkTable::handle_link_writable(LinkId id) {
  if (ServerConnection* connection = find_connection(id)) {
    connection->resume_sending();
  }
}

void LinkTable::handle_link_error(LinkId id, std::string_view reason) {
  if (ServerConnection* connection = find_connection(id)) {
    connection->disconnect(reason);
  }
}

void LinkTable::schedule_flush(ServerConnection& connection, bool is_new) {
  next_flush_time_ = std::min(next_flush_time_, connection.get_flush_time());
  if (is_new) {
    scheduled_connections_.push_back(&connection);
  }
}

void LinkTable::handle_usability_change(NodeLink& link) {
  has_route_changed_ = has_shard_usability_changed_ = true;
  if (&link == subscribed_link_ && !link.is_ready()) {
    subscribed_link_ = nullptr;
  }
}

// The maximum decreases if a flush is rolled back, and a later flush may then reuse its sequence.
void LinkTable::handle_script_flush() {
  std::optional<uint64_t> sequence;
  for (const auto& [endpoint, link] : links_) {
    sequence = std::max(sequence, link.get_script_flush_sequence());
  }
  has_script_flush_ |= script_flush_sequence_ && script_flush_sequence_ != sequence;
  script_flush_sequence_ = sequence;
}

void LinkTable::handle_departure_change(const NodeLink& link) {
  has_route_changed_ = true;
  routes_.handle_departure_change(link);
}

Status LinkTable::handle_map_update(const MapUpdate& update) {
  has_route_changed_ = has_shard_usability_changed_ = true;
  ++environment_.statistics.map_update_count;
  return routes_.merge_update(update);
}

void LinkTable::maintain_links() {
  if (environment_.now >= next_removal_time_) {
    next_removal_time_ = environment_.now + kRemovalInterval;
    if (const uint64_t record_count = routes_.count_merged_records();
        std::exchange(checked_record_count_, record_count) != record_count ||
        may_have_unlisted_link_) {
      remove_unlisted_links();
    }
    if (std::ranges::any_of(links_, [](const auto& entry) { return entry.second.is_alias(); })) {
      disconnect_wrong_nodes();
    }
    remove_closed_connections();
  }
  if (environment_.now >= next_sweep_time_) {
    next_sweep_time_ = environment_.now + kSweepInterval;
    has_shard_usability_changed_ = true;  // No event reports that a link has run out of circuits.
    for (auto& [endpoint, link] : links_) {
      if (!link.is_linked()) {
        link.run_timers();
      }
    }
  }
  run_link_timers();
  if (std::exchange(has_shard_usability_changed_, false)) {
    update_outage_times();
  }
  select_subscription();
}

void LinkTable::run_link_timers() {
  for (NodeLink& link : active_links_) {
    link.run_timers();
    link.connect_if_due();
  }
  active_links_.remove_if(std::not_fn(&NodeLink::needs_timers));
}

void LinkTable::update_outage_times() {
  for (const auto& [id, shard] : routes_.get_shards()) {
    if (shard->primary != nullptr && shard->primary->serves_shard(id)) {
      shard->unusable_since.reset();
    } else if (!shard->unusable_since) {
      shard->unusable_since = environment_.now;
    }
  }
}

// A link stays until its last requests are answered.
void LinkTable::remove_unlisted_links() {
  std::set<Endpoint> endpoints(environment_.settings.seeds.begin(),
                               environment_.settings.seeds.end());
  for (const auto& [id, shard] : routes_.get_shards()) {
    for (const NodeRecord& node : shard->record.nodes) {
      endpoints.insert(node.address.get_client_endpoint());
    }
  }
  may_have_unlisted_link_ = false;
  for (auto entry = links_.begin(); entry != links_.end();) {
    NodeLink& link = entry->second;
    if (endpoints.contains(entry->first)) {
      ++entry;
    } else if (link.is_usable() && link.has_open_circuits()) {
      may_have_unlisted_link_ = true;
      ++entry;
    } else {
      link.disconnect("the node has left the cluster");
      entry = links_.erase(entry);
    }
  }
}

// A member's name may have had an outdated address. A seed may have any name.
void LinkTable::disconnect_wrong_nodes() {
  for (const NodeRecord* member : routes_.list_members()) {
    const auto entry = links_.find(member->address.get_client_endpoint());
    if (entry != links_.end() && entry->second.is_alias()) {
      entry->second.disconnect("another node has that address");
    }
  }
}

// A silent node keeps the subscription for a while, because each new one transfers the whole map.
// A node outside the map, such as a spare, serves only until it has named a member. So does one
// that its primary does not hear, because it may hear no other node either.
void LinkTable::select_subscription() {
  const auto is_member = [this](const NodeLink* link) {
    const auto entry = routes_.get_shards().find(link->get_shard_id());
    return entry != routes_.get_shards().end() && entry->second->is_member_up(*link);
  };
  const bool is_distrusted = std::exchange(is_subscription_distrusted_, false);
  if (subscribed_link_ != nullptr && subscribed_link_->get_silence() < 1s &&
      (environment_.now < subscription_time_ + 100ms ||
       (!is_distrusted && is_member(subscribed_link_)))) {
    return;
  }
  subscription_time_ = environment_.now;
  std::vector<NodeLink*> candidates;
  for (auto& [endpoint, link] : links_) {
    if (link.is_usable()) {
      candidates.push_back(&link);
    }
  }
  if (std::ranges::any_of(candidates, is_member)) {
    std::erase_if(candidates, std::not_fn(is_member));
  }
  // The members of one shard can be cut off together, and then still report each other as up.
  const auto is_in_other_shard = [this](const NodeLink* link) {
    return subscribed_link_ == nullptr || link->get_shard_id() != subscribed_link_->get_shard_id();
  };
  if (std::ranges::any_of(candidates, is_in_other_shard)) {
    std::erase_if(candidates, std::not_fn(is_in_other_shard));
  }
  if (candidates.empty()) {
    return;
  }
  if (subscribed_link_ != nullptr) {
    subscribed_link_->set_subscribed(false);
  }
  subscribed_link_ = candidates[random_.draw_below(candidates.size())];
  subscribed_link_->set_subscribed(true);
}

void LinkTable::flush_links() {
  if (environment_.now < next_flush_time_) {
    return;
  }
  next_flush_time_ = MonotonicTime::max();
  const MonotonicTime now = environment_.now;
  MonotonicTime client_time = MonotonicTime::max();
  std::erase_if(scheduled_connections_, [&](ServerConnection* connection) {
    client_time = std::min(client_time, connection->get_client_time());
    if (now < connection->get_flush_time()) {
      next_flush_time_ = std::min(next_flush_time_, connection->get_flush_time());
      return false;
    }
    unticked_flush_time_ = connection->is_held_until_tick() ? unticked_flush_time_ : now;
    connection->flush_output();
    return true;
  });
  const bool is_ticked =
      client_time != MonotonicTime::max() && now - unticked_flush_time_ >= kMinTickedDuration;
  client_time_ = is_ticked ? client_time : now;
}

}  // namespace slotkv
