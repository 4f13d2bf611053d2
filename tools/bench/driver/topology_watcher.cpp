#include "bench/driver/topology_watcher.h"

#include <algorithm>

namespace slotkv::bench {
namespace {

constexpr int kMaxRefreshesPerInterval = 10;

Duration compute_refresh_interval(const client::SlotMap& map) {
  constexpr Duration kMinInterval = 1s;
  constexpr Duration kIntervalPerRange = 20ms;
  Duration interval{};
  for (const client::MappedShard& shard : map.get_shards()) {
    interval += kIntervalPerRange * std::ssize(shard.slots.ranges);
  }
  return std::max(interval, kMinInterval);
}

}  // namespace

TopologyWatcher::TopologyWatcher(client::SlotMap initial_map, client::ConnectionOptions options,
                                 uint64_t random_seed)
    : options_(std::move(options)),
      random_(random_seed),
      map_(std::make_shared<client::SlotMap>(std::move(initial_map))) {
  add_endpoints(*map_);
  thread_ = std::jthread([this](const std::stop_token& token) { run_refresh_loop(token); });
}

std::shared_ptr<const client::SlotMap> TopologyWatcher::get_map() const {
  const std::lock_guard lock(mutex_);
  return map_;
}

void TopologyWatcher::request_refresh() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_refresh_requested_, true)) {
    condition_.notify_one();
  }
}

void TopologyWatcher::run_refresh_loop(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    const Duration interval = compute_refresh_interval(*map_);
    const Duration min_interval = interval / kMaxRefreshesPerInterval;
    condition_.wait_for(lock, stop_token, min_interval, [] { return false; });
    condition_.wait_for(lock, stop_token, interval - min_interval,
                        [this] { return is_refresh_requested_; });
    if (stop_token.stop_requested()) {
      return;
    }
    const bool was_requested = std::exchange(is_refresh_requested_, false);
    lock.unlock();
    if (was_requested) {
      connection_.reset();  // The node that gave the stale map may be partitioned from the rest.
    }
    refresh_map();
  }
}

void TopologyWatcher::refresh_map() {
  if (!connection_) {
    const Endpoint& endpoint = endpoints_[random_.draw_below(endpoints_.size())];
    Result<client::Connection> connection = client::Connection::open(endpoint, options_);
    if (!connection) {
      return request_refresh();
    }
    connection_ = *std::move(connection);
  }
  Result<client::SlotMap> map = client::fetch_slot_map(*connection_);
  if (!map || map->get_shards().empty()) {
    connection_.reset();
    return request_refresh();
  }
  if (*map != *get_map()) {
    add_endpoints(*map);
    const std::lock_guard lock(mutex_);
    map_ = std::make_shared<client::SlotMap>(*std::move(map));
  }
}

void TopologyWatcher::add_endpoints(const client::SlotMap& map) {
  for (const client::MappedShard& shard : map.get_shards()) {
    for (const client::MappedNode& node : shard.list_members()) {
      endpoints_.push_back(node.endpoint);
    }
  }
  std::ranges::sort(endpoints_);
  endpoints_.erase(std::unique(endpoints_.begin(), endpoints_.end()), endpoints_.end());
}

}  // namespace slotkv::bench
