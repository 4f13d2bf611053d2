#pragma once

#include <string>
#include <vector>

#include "client/reply.h"
#include "placement/shard_planner.h"
#include "util/endpoint.h"
#include "util/format_version.h"
#include "util/identifiers.h"
#include "util/node_profile.h"
#include "util/slot_set.h"

namespace slotkv::cli {

enum class NodeRole : uint8_t { kUnconfigured, kUnavailable, kReplica, kPrimary };

std::string_view get_role_name(NodeRole role);

// A primary's view of one member of its shard.
struct MemberState {
  NodeId id;
  Endpoint endpoint;
  bool is_voter = false;
  bool is_serving = false;
  uint64_t match_index = 0;
};

// The reply to CLUSTER NODESTATE.
struct NodeState {
  NodeId id;
  ShardId shard_id;
  ClusterId cluster_id;
  NodeAddress address;
  NodeProfile profile;
  FormatVersion format_version = kFormatVersion1;  // The latest that the node reads.
  FormatVersion shard_format_version = kFormatVersion1;
  NodeRole role = NodeRole::kUnconfigured;
  std::string reason;                // Why the node is not serving.
  bool is_awaiting_founder = false;  // Its new shard has not started, as far as it knows.
  bool is_retiring = false;          // `remove-shard` has begun to drain its shard.
  bool is_new_substitute = false;    // `recreate` has founded its shard, which is unconfirmed.
  bool awaits_plan = false;          // After a forced recovery.
  bool has_primary = false;
  uint64_t term = 0;
  uint64_t commit_index = 0;
  std::string map_digest;
  SlotSet owned_slots;  // According to its log, and including reserved_slots.
  SlotSet reserved_slots;
  uint64_t migrating_slot_count = 0;
  uint64_t importing_slot_count = 0;
  bool has_running_job = false;  // A transfer or a backup.
  bool is_balance_postponed = false;
  uint64_t key_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t import_budget_bytes = 0;
  std::string secret_checksum;  // Empty unless an admin asks.
  bool is_agent_missing = false;
  std::string server_id;  // Equal for the nodes of one process. Empty in release 0.3.0.
  uint64_t max_memory_bytes = 0;
  uint64_t max_served_bytes = 0;  // The limit of served_bytes.
  uint64_t served_bytes = 0;
  std::vector<std::string> problems;
  std::vector<MemberState> members;  // Empty unless the node leads its shard.

  // Includes a node that awaits a plan, which admits only the commands of repairs.
  bool is_serving() const {
    return (role == NodeRole::kPrimary || role == NodeRole::kReplica) &&
           (reason.empty() || awaits_plan);
  }
  const MemberState* find_member(const Endpoint& endpoint) const;
};

NodeState parse_node_state(const client::Reply& reply);

// Another node, even of another cluster, may have the address that a map lists for a member.
Status check_member_of_shard(const NodeState& node, ShardId shard_id);

// The client endpoint as "HOST:PORT".
std::string format_address(const NodeAddress& address);

// The first digits of an ID, which every subcommand accepts in place of the whole.
template <typename Tag>
std::string abbreviate_id(Identifier<Tag> id) {
  return format_identifier(id).substr(0, 8);
}

}  // namespace slotkv::cli
