#include "simulation/tracking_client.h"

namespace slotkv::simulation {
namespace {

constexpr uint64_t kKeyCount = 32;
constexpr size_t kProxyCacheCount = 3;
constexpr size_t kMaxAwaitedReplyCount = 12;
constexpr Duration kMaxReplyInterval = 100ms;
constexpr Duration kMaxStaleDuration = 2s;
// A lagging replica also serves reads for that long.
const Duration kMaxReplicaStaleDuration = ReplicationConfig{}.replica_read_timeout + 500ms;

}  // namespace

TrackingClient::TrackingClient(Cluster& cluster, Duration end_time, Slot slot, ProxyMachine* proxy)
    : Actor(cluster, end_time), slot_(slot) {
  for (Machine& machine : cluster.get_machines()) {
    caches_.push_back({&machine});
  }
  caches_.insert(caches_.end(), kProxyCacheCount,
                 {proxy != nullptr ? proxy : &own_proxy_.emplace(cluster)});
}

std::string TrackingClient::draw_key() {
  return format_text("{}cached:{}", get_hash_tag(slot_), random_.draw_below(kKeyCount));
}

void TrackingClient::run_step() {
  schedule_step(80ms);
  for (Cache& cache : caches_) {
    if (cache.socket == nullptr || !cache.socket->is_open()) {
      connect_cache(cache);
    }
    if (cache.awaited_keys.size() < kMaxAwaitedReplyCount) {
      send_read(cache);
    }
  }
  send_write();
}

void TrackingClient::connect_cache(Cache& cache) {
  cache = {cache.server, Socket::connect_to(world_, *cache.server)};
  cache.socket->set_push_handler(
      [this, &cache](const Reply& reply) { handle_output(cache, reply); });
  const std::array<std::string, 4> modes{"", "NOLOOP", "OPTIN",
                                         "BCAST PREFIX " + get_hash_tag(slot_) + "cached:"};
  const std::string& mode = world_.draw_element(modes);
  cache.is_opt_in = mode == "OPTIN";
  cache.reads_replicas = random_.draw_boolean(0.6);
  cache.awaited_keys.resize(3);
  cache.socket->send_bytes(format_text("HELLO 3\r\n{}\r\nCLIENT TRACKING ON {}\r\n",
                                       cache.reads_replicas ? "READONLY" : "READWRITE", mode),
                           0, {});
}

// A cached key is not read again, because that would conceal a lost record of its read.
void TrackingClient::send_read(Cache& cache) {
  const auto send_request = [&](std::string_view request, std::string awaited_key = {}) {
    cache.awaited_keys.push_back(std::move(awaited_key));
    cache.socket->send_bytes(format_text("{}\r\n", request), 0, {});
  };
  const std::string key = draw_key();
  if (cache.values.contains(key)) {
    return send_request("PING");
  }
  if (cache.is_opt_in) {
    send_request("CLIENT CACHING YES");
  }
  if (const uint64_t choice = random_.draw_below(4); choice == 0) {
    send_request("MULTI");
    send_request("GET " + key);
    send_request("EXEC", key);
  } else if (choice == 1) {
    send_request(format_text(R"lua(EVAL_RO "return redis.call('GET', ARGV[1])" 1 {0}other {1})lua",
                             get_hash_tag(slot_), key),
                 key);
  } else {
    send_request("GET " + key, key);
  }
}

void TrackingClient::send_write() {
  const std::string key = draw_key();
  Command command{"SET", key, std::to_string(++write_count_)};
  if (const uint64_t choice = random_.draw_below(8); choice == 0) {
    command = {"RENAME", draw_key(), key};
  } else if (choice == 1) {
    command.insert(command.end(), {"PX", std::to_string(1 + random_.draw_below(1500))});
  }
  Machine* owner = cluster_.find_owner(slot_);
  const Duration send_time = world_.get_elapsed();
  send_with_redirects(owner != nullptr ? *owner : world_.draw_element(cluster_.get_machines()),
                      command, [=, this](const Reply& reply) {
                        if (reply.is_error() || command[1] == command[2]) {
                          return;
                        }
                        for (Cache& cache : caches_) {
                          if (const auto entry = cache.values.find(key);
                              entry != cache.values.end() && !entry->second.stale_since &&
                              entry->second.receive_time < send_time) {
                            entry->second.stale_since = cache.responsive_duration;
                          }
                        }
                      });
}

void TrackingClient::handle_output(Cache& cache, const Reply& reply) {
  if (!reply.elements.empty() && reply.elements.front().text == "invalidate") {
    if (reply.elements.back().is_null()) {
      cache.values.clear();
    }
    for (const Reply& key : reply.elements.back().elements) {
      cache.values.erase(key.text);
    }
    return;
  }
  if (cache.awaited_keys.empty()) {
    return world_.report_violation("a tracking client got the extra reply " + format_reply(reply));
  }
  const Duration now = world_.get_elapsed();
  cache.responsive_duration +=
      std::min(now - std::exchange(cache.last_reply_time, now), kMaxReplyInterval);
  if (const std::string& key = cache.awaited_keys.front(); !key.empty() && !reply.is_error()) {
    cache.values[key] = {format_reply(reply.elements.empty() ? reply : reply.elements.front()),
                         now};
  }
  cache.awaited_keys.pop_front();
  std::erase_if(cache.values, [&](const auto& entry) {
    const auto& [key, value] = entry;
    const bool is_overdue =
        value.stale_since &&
        cache.responsive_duration - *value.stale_since >
            (cache.reads_replicas ? kMaxReplicaStaleDuration : kMaxStaleDuration);
    if (is_overdue) {
      world_.report_violation(format_text("at {} us a client of {} still caches {} = {}",
                                          now.count(), cache.server->get_name(), key, value.text));
    }
    return is_overdue;
  });
}

void TrackingClient::check_caches() {
  world_.run_for(2s);
  Machine* owner = cluster_.find_owner(slot_);
  if (owner == nullptr) {
    return world_.report_violation("the slot of the cached keys has no owner");
  }
  BlockingClient client = cluster_.connect_to(*owner);
  for (const Cache& cache : caches_) {
    for (const auto& [key, value] : std::map(cache.values)) {
      client.send_command({"GET", key});
      const Reply reply = client.receive_reply();
      if (reply.is_error() || format_reply(reply) == value.text) {
        continue;
      }
      world_.run_for(50ms);  // The key may just have expired.
      if (cache.socket->is_open() && cache.values.contains(key)) {
        world_.report_violation(format_text("a client of {} caches {} = {} instead of {}",
                                            cache.server->get_name(), key, value.text,
                                            format_reply(reply)));
      }
    }
  }
}

}  // namespace slotkv::simulation
