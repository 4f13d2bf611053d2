#pragma once

#include "cli/cluster/cluster_client.h"
#include "cli/import/import_context.h"

namespace slotkv::cli {

// Prints the memory that the spooled keys need on each target shard, beside the shard's limits.
// Fails if they do not fit. A zero `destination_id` leaves each slot with its owner.
Status report_import_fit(ImportContext& context, ClusterClient& cluster,
                         const std::map<ShardId, SlotSet>& slots_by_owner, ShardId destination_id);

}  // namespace slotkv::cli
