#pragma once

#include "cli/cluster/shard_query.h"

namespace slotkv::cli {

struct SlotPlanOptions {
  bool skips_other_shards = false;
  bool accepts_data_loss = false;
  bool is_dry_run = false;
};

// Plans the owners of all slots from fresh reports of `shards`, prints the plan, and has the shards
// commit it. Plans again if a shard has changed meanwhile. Returns the last plan, which was not
// committed if it skips shards and `options` does not allow that.
Result<RecoveryPlan> run_slot_plan(ClusterClient& cluster, ShardStates& shards,
                                   const SlotPlanOptions& options);

// Prints the copies that no migration will delete, and deletes them if `drops_copies`. The latter
// requires that the reports in `shards` need no plan.
Status handle_retained_copies(ClusterClient& cluster, ShardStates& shards, bool drops_copies);

}  // namespace slotkv::cli
