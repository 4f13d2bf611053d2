#pragma once

// Cuts the backup streams of all shards at one instant. docs/operating/backup.md has the argument.

#include <map>

#include "cli/backup/backup_manifest.h"
#include "cli/backup/pending_commits.h"
#include "cli/backup/shard_copy.h"
#include "commands/scripts/script_catalog.h"

namespace slotkv::cli {

using ShardCopies = std::map<ShardId, ShardCopy>;

struct ShardCut {
  uint64_t offset = 0;  // In the shard's stream.
  UnixTime snapshot_time;
  SlotSet slots;  // Those that the backup takes from this shard.
  // The slots among them that are between their handoff and their activation.
  std::map<Slot, StagingId> staged_slots;
  std::shared_ptr<const ScriptCatalog> catalog;  // Merged from all shards.
  std::vector<SlotGroup> slot_groups;            // Includes those that the shard is handing off.
  std::string pending_effects;  // Of the committed transactions that the shard has yet to apply.
  bool has_committing_import = false;
  SlotSet reserved_slots;  // Those of `slots` that await an import, and have no data.
};
using ClusterCut = std::map<ShardId, ShardCut>;

// Delays the writes of each shard by at most `max_pause`. Fails unless all were paused at one
// instant. Every copy must have caught up. Leaves the slots of the result empty.
Result<ClusterCut> take_cluster_cut(ShardCopies& copies, Milliseconds max_pause);

// Fails if `states` are those of a standby that may have part of a mirror's position.
Status check_standby_complete(const ControlStates& states);

// Gives each slot to its owner at the cut, of which `states` are the control states. Fails if one
// of `required_slots` has none among them, or if a prepare's decider is neither among them nor in
// `removed_shard_ids`, and adds the absent shards to `required_shard_ids`. Includes
// check_standby_complete.
Status assign_cut_slots(const ControlStates& states, const std::set<ShardId>& removed_shard_ids,
                        ClusterCut& cut, std::set<ShardId>& required_shard_ids,
                        const SlotSet& required_slots = {{kAllSlots}});

// Publishes cut.staged_slots, as primitives of the open batch of `partition`.
void activate_staged_slots(const ShardCut& cut, Keyspace& partition);

std::vector<SlotGroup> list_slot_groups(const ClusterCut& cut);
SlotSet list_reserved_slots(const ClusterCut& cut);

// Writes and syncs the RDB file of one shard.
Result<BackupFile> write_shard_file(FileSystem& directory, ShardId shard_id, const ShardCut& cut,
                                    EffectSpool& spool);

}  // namespace slotkv::cli
