#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace slotkv {

// Hosts are numbered from zero.
struct PrimaryOptions {
  size_t present_host = 0;
  // Where the primary may be. It leaves a `present_host` that is not listed, unless none is.
  std::vector<size_t> eligible_hosts;
};

// Returns the host of each shard's primary, such that no sequence of moves makes the hosts' primary
// counts more even. An even assignment is returned unchanged.
//
// Each primary computes this plan from its own copy of the map and makes only its own move, so no
// coordinator is needed. See journal/primary-balance.md.
std::vector<size_t> plan_primaries(std::span<const PrimaryOptions> shards, size_t host_count);

}  // namespace slotkv
