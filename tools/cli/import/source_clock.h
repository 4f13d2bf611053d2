#pragma once

#include <span>

#include "cli/import/source_node.h"
#include "cli/import/target_cluster.h"

namespace slotkv::cli {

// Deadlines are copied as absolute times, so an offset between the clocks would shorten or extend
// every TTL. Fails if a primary of `shards` has keys with deadlines, and its clock certainly
// differs from that of the first owner of `slots` by more than a migration tolerates.
Status check_source_clocks(std::span<const SourceShard> shards,
                           const client::ConnectionOptions& options, TargetCluster& target,
                           const SlotSet& slots, Duration timeout);

}  // namespace slotkv::cli
