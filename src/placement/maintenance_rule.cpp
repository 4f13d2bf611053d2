#include "placement/maintenance_rule.h"

#include <set>

#include "placement/shard_planner.h"

namespace slotkv {
namespace {

std::string_view describe_impairment(const NodeRecord& node) {
  if (!node.is_up()) {
    return "is down or not in sync";
  }
  if (node.profile.is_draining) {
    return "is draining";
  }
  return node.is_serving ? "" : "is slow";
}

}  // namespace

Status check_safe_to_stop(const ShardRecord& shard, NodeId node_id) {
  if (shard.nodes.size() < kNodesPerShard) {
    return make_error("the shard has only {} members", shard.nodes.size());
  }
  for (const NodeRecord& node : shard.nodes) {
    const std::string address = format_endpoint(node.address.get_client_endpoint());
    if (!node.is_voter) {
      return make_error("member {} is part of a replacement in progress", address);
    }
    if (const std::string_view impairment = describe_impairment(node);
        node.id != node_id && !impairment.empty()) {
      return make_error("member {} {}", address, impairment);
    }
  }
  return {};
}

Status check_second_zone_remains(const ShardRecord& shard, NodeId node_id) {
  const NodeRecord* stopped_node = shard.find_node(node_id);
  std::set<std::string_view> remaining_zones;
  for (const NodeRecord& node : shard.nodes) {
    if (node.is_voter && node.id != node_id) {
      remaining_zones.insert(node.get_zone());
    }
  }
  if (stopped_node == nullptr || remaining_zones.size() != 1 ||
      remaining_zones.contains(stopped_node->get_zone())) {
    return {};
  }
  return make_error(
      "member {} is the only one outside zone '{}', and a shard that was repaired out of a lost "
      "zone stops without it; first add a spare in a third zone, or replace a member of zone '{}'",
      format_endpoint(stopped_node->address.get_client_endpoint()), *remaining_zones.begin(),
      *remaining_zones.begin());
}

}  // namespace slotkv
