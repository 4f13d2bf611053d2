#pragma once

#include <mutex>
#include <thread>

#include "cli/cluster/cluster_client.h"

namespace slotkv::cli {

// Fetches the map on a thread, so that a silent node does not delay its reader.
class MapPoller {
 public:
  explicit MapPoller(ClusterClient& cluster)
      : map_(std::make_shared<ClusterMap>(cluster.get_map())),
        thread_([this, &cluster](const std::stop_token& stop_token) {
          for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kMapInterval)) {
            std::ignore = cluster.refresh_map();  // The streams report an unreachable cluster.
            if (cluster.get_map().get_version() != get_map()->get_version()) {
              const std::scoped_lock lock(mutex_);
              map_ = std::make_shared<ClusterMap>(cluster.get_map());
            }
          }
        }) {}

  std::shared_ptr<const ClusterMap> get_map() const {
    const std::scoped_lock lock(mutex_);
    return map_;
  }

 private:
  static constexpr Duration kMapInterval = 100ms;

  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterMap> map_;
  std::jthread thread_;
};

}  // namespace slotkv::cli
