#include "placement/primary_planner.h"

#include <algorithm>
#include <optional>

namespace slotkv {
namespace {

// Computes an optimal semi-matching of shards and hosts. Single moves do not suffice: a host with
// three primaries may share no shard with a host that has one, but both with a host that has two.
class PrimaryPlanner {
 public:
  PrimaryPlanner(std::span<const PrimaryOptions> shards, size_t host_count)
      : shards_(shards), shards_by_host_(host_count) {
    for (size_t shard = 0; shard < shards.size(); ++shard) {
      hosts_.push_back(shards[shard].present_host);
      shards_by_host_[hosts_.back()].push_back(shard);
    }
  }

  std::vector<size_t> compute_plan() && {
    leave_ineligible_hosts();
    size_t max_count = 0;
    for (size_t host = 0; host < shards_by_host_.size(); ++host) {
      max_count = std::max(max_count, count_primaries(host));
    }
    for (size_t count = max_count; count >= 2; --count) {
      while (shift_primary(count)) {
      }
    }
    return std::move(hosts_);
  }

 private:
  size_t count_primaries(size_t host) const { return shards_by_host_[host].size(); }

  void move_primary(size_t shard, size_t host) {
    std::erase(shards_by_host_[hosts_[shard]], shard);
    // A shard that moves anyway is the first choice for a further move.
    shards_by_host_[host].insert(shards_by_host_[host].begin(), shard);
    hosts_[shard] = host;
  }

  void leave_ineligible_hosts() {
    for (size_t shard = 0; shard < shards_.size(); ++shard) {
      const std::vector<size_t>& eligible_hosts = shards_[shard].eligible_hosts;
      if (!eligible_hosts.empty() && std::ranges::count(eligible_hosts, hosts_[shard]) == 0) {
        move_primary(shard, std::ranges::min(eligible_hosts, {}, [this](size_t host) {
                       return count_primaries(host);
                     }));
      }
    }
  }

  // Makes the shortest chain of moves from a host with `source_count` primaries to one with at
  // least two fewer. Returns false if there is none.
  bool shift_primary(size_t source_count) {
    std::vector<size_t> queue;
    for (size_t host = 0; host < shards_by_host_.size(); ++host) {
      if (count_primaries(host) == source_count) {
        queue.push_back(host);
      }
    }
    std::vector<std::optional<size_t>> incoming_shards(shards_by_host_.size());
    for (size_t index = 0; index < queue.size(); ++index) {
      for (const size_t shard : shards_by_host_[queue[index]]) {
        for (const size_t host : shards_[shard].eligible_hosts) {
          if (incoming_shards[host] || count_primaries(host) >= source_count) {
            continue;
          }
          incoming_shards[host] = shard;
          if (count_primaries(host) + 2 <= source_count) {
            move_chain(incoming_shards, host);
            return true;
          }
          queue.push_back(host);
        }
      }
    }
    return false;
  }

  void move_chain(std::span<const std::optional<size_t>> incoming_shards, size_t host) {
    while (const std::optional<size_t> shard = incoming_shards[host]) {
      const size_t previous_host = hosts_[*shard];
      move_primary(*shard, host);
      host = previous_host;
    }
  }

  std::span<const PrimaryOptions> shards_;
  std::vector<size_t> hosts_;
  std::vector<std::vector<size_t>> shards_by_host_;
};

}  // namespace

std::vector<size_t> plan_primaries(std::span<const PrimaryOptions> shards, size_t host_count) {
  return PrimaryPlanner(shards, host_count).compute_plan();
}

}  // namespace slotkv
