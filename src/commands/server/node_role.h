#pragma once

// A node's part in its shard, in the terms that Valkey's clients expect.

#include <vector>

#include "replication/replicated_log.h"

namespace slotkv {

// As in Valkey, a node outside any shard is an empty primary.
inline bool is_reported_as_primary(const ReplicatedLog& log) {
  const ServingRole role = log.get_serving_role();
  return role == ServingRole::kPrimary || role == ServingRole::kUnconfigured;
}

// Empty unless this node leads.
inline std::vector<MemberProgress> list_serving_replicas(const ReplicatedLog& log) {
  std::vector<MemberProgress> replicas = log.list_member_progress();
  std::erase_if(replicas, [&log](const MemberProgress& progress) {
    return !progress.is_serving || progress.member.id == log.get_node_id();
  });
  return replicas;
}

// Host "?" and port 0 if no primary is known.
inline Endpoint get_reported_primary_endpoint(const ReplicatedLog& log) {
  const Member* primary = log.find_primary();
  return primary != nullptr ? primary->address.get_client_endpoint() : Endpoint{"?", 0};
}

}  // namespace slotkv
