#pragma once

#include <deque>
#include <map>

#include "simulation/actor.h"
#include "simulation/proxy_machine.h"

namespace slotkv::simulation {

// Keeps client-side caches on every machine and on a proxy, while it changes keys of `slot`, which
// migrates. A cached value must be invalidated soon after a later write is acknowledged, and must
// equal the key's value in the end.
class TrackingClient final : public Actor {
 public:
  TrackingClient(Cluster& cluster, Duration end_time, Slot slot, ProxyMachine* proxy);

  // Requires a converged cluster. Reports violations to the world.
  void check_caches();

 private:
  struct CachedValue {
    std::string text;
    Duration receive_time{};
    // The cache's `responsive_duration` when a later write was acknowledged.
    std::optional<Duration> stale_since;
  };
  struct Cache {
    SocketServer* server = nullptr;
    std::shared_ptr<Socket> socket;
    bool is_opt_in = false;
    bool reads_replicas = false;
    std::deque<std::string> awaited_keys;  // For each reply. Empty if it has no value.
    std::map<std::string, CachedValue> values;
    Duration last_reply_time{};
    Duration responsive_duration{};  // The time in which it has been getting replies.
  };

  void run_step() override;
  void connect_cache(Cache& cache);
  void send_read(Cache& cache);
  void send_write();
  void handle_output(Cache& cache, const Reply& reply);
  std::string draw_key();

  Slot slot_;
  std::optional<ProxyMachine> own_proxy_;
  std::deque<Cache> caches_;
  uint64_t write_count_ = 0;
};

}  // namespace slotkv::simulation
