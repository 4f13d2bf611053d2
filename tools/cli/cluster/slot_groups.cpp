#include "cli/cluster/slot_groups.h"

#include <algorithm>

#include "cli/retry.h"

namespace slotkv::cli {
namespace {

// Appends the shard's groups among `unseen_slots`, and removes its slots from that set.
Status fetch_groups_of_shard(ClusterClient& cluster, ShardId shard_id, SlotSet& unseen_slots,
                             std::vector<OwnedSlotGroup>& groups) {
  SLOTKV_RETURN_IF_ERROR(cluster.fetch_primary_state(shard_id));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          cluster.run_on_primary(shard_id, {"CLUSTER", "GETGROUPS"}));
  for (const client::Reply& group : reply.get_field("groups").elements) {
    SLOTKV_ASSIGN_OR_RETURN(SlotSet slots, parse_slot_set(group.get_field("slots").text));
    if (slots.overlaps(unseen_slots)) {
      groups.push_back({{group.get_field("name").text, std::move(slots)}, shard_id});
    }
  }
  if (const Result<SlotSet> owned_slots = parse_slot_set(reply.get_field("owned_slots").text)) {
    unseen_slots.erase_set(*owned_slots);
  }
  return {};
}

}  // namespace

Result<std::vector<OwnedSlotGroup>> fetch_slot_groups(ClusterClient& cluster) {
  std::vector<OwnedSlotGroup> groups;
  SlotSet unseen_slots{{kAllSlots}};
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    for (const auto& [id, shard] : cluster.get_map().get_shards()) {
      SLOTKV_RETURN_IF_ERROR(fetch_groups_of_shard(cluster, id, unseen_slots, groups));
    }
    return unseen_slots.is_empty()
               ? Status()
               : make_error("no shard owns slots {}", format_slot_set(unseen_slots));
  }));
  std::ranges::sort(groups, {}, &SlotGroup::name);
  return groups;
}

}  // namespace slotkv::cli
