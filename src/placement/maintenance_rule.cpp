#include "placement/maintenance_rule.h"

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

}  // namespace slotkv
