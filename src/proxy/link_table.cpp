#include "proxy/link_table.h"

#include <set>

namespace slotkv {
namespace {

constexpr Duration kRemovalInterval = 1s;

template <typename Link>
Link* find_link(const boost::unordered_flat_map<LinkId, Link*>& links, LinkId id) {
  const auto entry = links.find(id);
  return entry != links.end() && entry->second->get_id() == id ? entry->second : nullptr;
}

}  // namespace

LinkTable::LinkTable(const ProxySettings& settings, ProxyStatistics& statistics, LinkIo& io,
                     const MonotonicTime& now, uint64_t random_seed)
    : environment_{settings, statistics, io, *this, ticks_, now},
      random_(random_seed),
      routes_(settings.common.profile.zone, std::bind_front(&LinkTable::get_link, this),
              random_()) {
  for (const Endpoint& seed : settings.seeds) {
    get_link(seed);
  }
}

NodeLink& LinkTable::get_link(const Endpoint& endpoint) {
  return links_.try_emplace(endpoint, environment_, endpoint).first->second;
}

std::shared_ptr<HostLink> LinkTable::get_host_link(const Endpoint& endpoint) {
  std::shared_ptr<HostLink>& link = host_links_[endpoint];
  if (!link) {
    link = std::make_shared<HostLink>(environment_.io, environment_.statistics, endpoint);
  }
  return link;
}

void LinkTable::index_link(NodeLink& link) {
  links_by_id_[link.get_id()] = links_by_token_[link.get_token()] = &link;
}

void LinkTable::handle_link_input(LinkId id, std::string_view bytes) {
  if (NodeLink* link = find_link(links_by_id_, id)) {
    link->receive_input(bytes);
  } else if (HostLink* host_link = find_link(host_links_by_id_, id)) {
    host_link->receive_input(bytes, environment_.now, [this](const Segment& segment) {
      const auto entry = links_by_token_.find(segment.header.token);
      if (entry != links_by_token_.end() && entry->second->get_token() == entry->first &&
          entry->second->is_ready()) {
        entry->second->receive_segment(segment);
      }
    });
  }
}

void LinkTable::handle_link_writable(LinkId id) {
  if (NodeLink* link = find_link(links_by_id_, id)) {
    link->resume_sending();
  } else if (HostLink* host_link = find_link(host_links_by_id_, id)) {
    host_link->resume_sending();
  }
}

void LinkTable::handle_link_error(LinkId id, std::string_view reason) {
  if (NodeLink* link = find_link(links_by_id_, id)) {
    link->disconnect(reason);
  } else if (HostLink* host_link = find_link(host_links_by_id_, id)) {
    host_link->disconnect(environment_.now);
  }
}

void LinkTable::schedule_flush(NodeLink& link, bool is_new) {
  next_flush_time_ = std::min(next_flush_time_, link.get_flush_time());
  if (is_new) {
    scheduled_links_.push_back(&link);
  }
}

void LinkTable::handle_usability_change(NodeLink& link) {
  has_route_changed_ = true;
  if (&link == subscribed_link_ && !link.is_ready()) {
    subscribed_link_ = nullptr;
  }
}

void LinkTable::handle_departure_change() {
  has_route_changed_ = true;
  routes_.increase_version();
}

Status LinkTable::handle_map_update(const MapUpdate& update) {
  has_route_changed_ = true;
  ++environment_.statistics.map_update_count;
  return routes_.merge_update(update);
}

void LinkTable::maintain_links() {
  if (environment_.now >= next_removal_time_) {
    next_removal_time_ = environment_.now + kRemovalInterval;
    remove_unlisted_links();
    disconnect_wrong_nodes();
  }
  for (auto& [endpoint, link] : links_) {
    link.run_timers();
    if (!link.get_id()) {
      link.connect_if_due();
      index_link(link);
    }
  }
  for (const auto& [endpoint, link] : host_links_) {
    link->run_timers(environment_.now);
    host_links_by_id_[link->get_id()] = link.get();
  }
  for (const auto& [id, shard] : routes_.get_shards()) {
    if (shard->primary != nullptr && shard->primary->serves_shard(id)) {
      shard->unusable_since.reset();
    } else if (!shard->unusable_since) {
      shard->unusable_since = environment_.now;
    }
  }
  select_subscription();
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
  std::erase_if(host_links_, [this](const auto& entry) {
    const bool is_unused = entry.second.use_count() == 1;
    if (is_unused) {
      entry.second->disconnect(environment_.now);
    }
    return is_unused;
  });
  host_links_by_id_.clear();
  links_by_token_.clear();
  links_by_id_.clear();
  for (auto entry = links_.begin(); entry != links_.end();) {
    NodeLink& link = entry->second;
    if (endpoints.contains(entry->first) || (link.is_usable() && link.has_open_copiers())) {
      index_link(link);
      ++entry;
    } else {
      link.disconnect("the node has left the cluster");
      std::erase(scheduled_links_, &link);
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
  std::erase_if(scheduled_links_, [this](NodeLink* link) {
    if (environment_.now < link->get_flush_time()) {
      next_flush_time_ = std::min(next_flush_time_, link->get_flush_time());
      return false;
    }
    if (HostLink* host_link = link->flush_output()) {
      scheduled_host_links_.push_back(host_link);
    }
    return true;
  });
  for (HostLink* link : scheduled_host_links_) {
    link->flush_output();
  }
  scheduled_host_links_.clear();
}

}  // namespace slotkv
