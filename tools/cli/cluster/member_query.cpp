#include "cli/cluster/member_query.h"

namespace slotkv::cli {

MemberStates query_members(ClusterClient& cluster, const ShardRecord& shard) {
  std::vector<Endpoint> endpoints;
  endpoints.reserve(shard.nodes.size());
  for (const NodeRecord& node : shard.nodes) {
    endpoints.push_back(node.address.get_client_endpoint());
  }
  std::vector<Result<NodeState>> states = cluster.fetch_node_states(endpoints);
  ClusterSnapshot snapshot;
  for (size_t index = 0; index < states.size(); ++index) {
    snapshot.states.emplace(shard.nodes[index].id, std::move(states[index]));
  }
  return query_members(snapshot, shard);
}

MemberStates query_members(const ClusterSnapshot& snapshot, const ShardRecord& shard) {
  MemberStates members;
  for (const NodeRecord& node : shard.nodes) {
    const Result<NodeState>& state = snapshot.states.at(node.id);
    if (state && state->shard_id == shard.id && shard.find_node(state->id) != nullptr) {
      members.running_members.push_back(*state);
    } else if (state) {
      members.missing_members.push_back(
          format_text("{} is {}", format_address(node.address),
                      state->shard_id ? "another node" : "an empty node"));
    } else if (const auto connection = client::Connection::open(node.address.get_client_endpoint());
               !connection) {
      members.missing_members.push_back(connection.get_error().message);
    } else {
      members.status = make_error(
          "{} is running and may hold acknowledged writes; wait until it answers, or stop it ({})",
          format_address(node.address), state.get_error().message);
    }
  }
  return members;
}

Status check_fenced(const std::vector<std::string>& missing_members, bool is_fenced) {
  if (is_fenced || missing_members.empty()) {
    return {};
  }
  std::string descriptions;
  for (const std::string& description : missing_members) {
    descriptions += (descriptions.empty() ? "" : "; ") + description;
  }
  return make_error(
      "members that do not answer may still be serving, behind a firewall or a partition or at "
      "another address ({}). Make sure that their processes have ended, then add --fenced",
      descriptions);
}

}  // namespace slotkv::cli
