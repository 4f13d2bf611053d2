// The CLUSTER subcommands that change a shard's membership or leadership. Each starts one step and
// is idempotent. The `slotkv` program combines them into operations.

#include <array>

#include "commands/command_errors.h"
#include "commands/command_families.h"
#include "commands/server_context.h"
#include "replication/replicated_log.h"
#include "storage/transaction_table.h"
#include "topology/recovery_state.h"
#include "transaction/broken_transactions.h"
#include "transfer/transfer_manager.h"
#include "util/features.h"

namespace slotkv {
namespace {

Result<NodeId> parse_node_id(std::string_view text) {
  const NodeId id{parse_identifier(text).value_or(0)};
  if (!id) {
    return make_error("ERR Invalid node name: {}", sanitize_text(text));
  }
  return id;
}

Status bootstrap_shard(ServerContext& context) {
  const Arguments options = context.arguments.subspan(3);
  if (!options.empty() && (options.size() != 2 || !equals_ignoring_case(options[0], "reserve"))) {
    return Error{std::string(kSyntaxError)};
  }
  const Result<SlotSet> reserved_slots = options.empty() ? SlotSet{} : parse_slot_set(options[1]);
  if (!reserved_slots) {
    return make_error("ERR {}", reserved_slots.get_error().message);
  }
  ClusterMap map;
  if (const Status status = map.merge_encoded(context.arguments[2]); !status) {
    return make_error("ERR {}", status.get_error().message);
  }
  return context.node.shard.bootstrap_shard(map, *reserved_slots);
}

// FORCE changes nothing, because the replicas of a dead primary hold an election by themselves.
Status start_failover(ServerContext& context) {
  const Arguments options = context.arguments.subspan(2);
  if (options.size() == 1 && equals_ignoring_case(options[0], "takeover")) {
    return make_error(
        "ERR TAKEOVER is not supported, because it can lose acknowledged writes. For a shard that "
        "has lost two disks, use 'slotkv shard recover'");
  }
  if (!options.empty() && (options.size() > 1 || !equals_ignoring_case(options[0], "force"))) {
    return Error{std::string(kSyntaxError)};
  }
  ReplicatedLog& log = context.node.log;
  if (log.get_serving_role() == ServingRole::kPrimary) {
    return make_error("ERR You should send CLUSTER FAILOVER to a replica");
  }
  return log.transfer_leadership(log.get_node_id());
}

Result<NodeAddress> parse_node_address(std::string_view endpoint_text,
                                       std::string_view peer_port_text) {
  const Result<Endpoint> endpoint = parse_endpoint(endpoint_text);
  if (!endpoint) {
    return make_error("ERR {}", endpoint.get_error().message);
  }
  // The host becomes part of redirects and of the space-separated lines of CLUSTER NODES.
  constexpr size_t kMaxHostBytes = 255;
  const std::string host = sanitize_text(endpoint->host, kMaxHostBytes);
  if (host.empty() || host != endpoint->host || host.find(' ') != std::string::npos) {
    return make_error("ERR '{}' is not a host name or an IP address", host);
  }
  const int64_t peer_port = parse_int64(peer_port_text).value_or(0);
  if (peer_port < 1 || peer_port > UINT16_MAX) {
    return make_error("ERR invalid peer port '{}': expected 1 to 65535",
                      sanitize_text(peer_port_text));
  }
  return NodeAddress{host, endpoint->port, static_cast<uint16_t>(peer_port)};
}

Status add_learner(ServerContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeId id, parse_node_id(context.arguments[2]));
  SLOTKV_ASSIGN_OR_RETURN(const NodeAddress address,
                          parse_node_address(context.arguments[3], context.arguments[4]));
  return context.node.log.add_learner(id, address);
}

template <Status (ReplicatedLog::*Request)(NodeId, NodeId, const NodeAddress&)>
Status replace_member(ServerContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeId old_id, parse_node_id(context.arguments[2]));
  SLOTKV_ASSIGN_OR_RETURN(const NodeId new_id, parse_node_id(context.arguments[3]));
  SLOTKV_ASSIGN_OR_RETURN(const NodeAddress address,
                          parse_node_address(context.arguments[4], context.arguments[5]));
  return (context.node.log.*Request)(old_id, new_id, address);
}

Status promote_learner(ServerContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeId id, parse_node_id(context.arguments[2]));
  return context.node.log.promote_learner(id);
}

Status remove_member(ServerContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeId id, parse_node_id(context.arguments[2]));
  const int64_t min_voter_count =
      context.arguments.size() > 3 ? parse_int64(context.arguments[3]).value_or(-1) : 0;
  if (context.arguments.size() > 4 || min_voter_count < 0) {
    return make_error("ERR expected node-id and at most one non-negative integer, min-voters");
  }
  return context.node.log.remove_surplus_member(id, min_voter_count);
}

Status add_spare(ServerContext& context) {
  return context.node.shard.become_spare(context.arguments[2]);
}

Status remove_spare(ServerContext& context) {
  const SpareId id{parse_identifier(context.arguments[2]).value_or(0)};
  ClusterMap& map = context.node.cluster_map;
  if (map.find_spare(id) == nullptr && !map.is_spare_removed(id)) {
    return make_error("ERR '{}' is not the ID of a spare", sanitize_text(context.arguments[2]));
  }
  map.merge_spare_removal(id);
  return {};
}

// No migration copies the list.
Status check_no_broken_transactions(const Keyspace& keyspace) {
  if (const size_t count = list_broken_transactions(keyspace).size(); count > 0) {
    return make_error(
        "ERR the shard lists {} broken transactions; reconcile them, and run 'slotkv cluster "
        "broken-transactions --clear' first",
        count);
  }
  return {};
}

// CLUSTER RETIRESHARD [BEGIN | CANCEL]
Status retire_shard(ServerContext& context) {
  SLOTKV_RETURN_IF_ERROR(
      kTopologyChangesFeature.check_enabled(context.node.log.get_format_version()));
  if (const Arguments options = context.arguments.subspan(2); !options.empty()) {
    const bool is_retiring = equals_ignoring_case(options[0], "begin");
    if (options.size() > 1 || (!is_retiring && !equals_ignoring_case(options[0], "cancel"))) {
      return Error{std::string(kSyntaxError)};
    }
    if (is_retiring) {
      SLOTKV_RETURN_IF_ERROR(check_no_broken_transactions(context.node.keyspace));
    }
    context.node.shard.set_retiring(is_retiring);
    return {};
  }
  const size_t slot_count = kSlotCount - context.node.keyspace.count_slots(SlotState::kAbsent);
  if (slot_count > 0) {
    return make_error("ERR the shard still owns {} slots", slot_count);
  }
  if (context.node.transfers.has_unfinished_jobs()) {
    return make_error("ERR the shard has a running transfer or an unconfirmed handoff");
  }
  if (context.node.keyspace.get_memory_usage().retained_bytes > 0) {
    return make_error(
        "ERR the shard retains keys; run 'slotkv cluster recover --drop-retained' first");
  }
  // A participant takes the tombstone of a decider for an abort.
  if (const uint64_t count = context.node.keyspace.get_transactions().count_outcomes(); count > 0) {
    context.should_retry = context.waited < context.node.settings.unavailable_timeout;
    return make_error("ERR the shard has {} unconfirmed decisions of cross-shard transactions",
                      count);
  }
  SLOTKV_RETURN_IF_ERROR(check_no_broken_transactions(context.node.keyspace));
  if (!context.node.has_catalog_copy) {
    context.should_retry = context.waited < context.node.settings.unavailable_timeout;
    return make_error("ERR no other shard has confirmed a copy of the settings and libraries");
  }
  context.node.shard.retire_shard();
  return {};
}

Result<ShardId> parse_other_shard_id(const ServerContext& context, size_t index = 2) {
  const ShardId id{parse_identifier(context.arguments[index]).value_or(0)};
  if (!id || id == context.node.log.get_shard_id()) {
    return make_error("ERR '{}' is not the ID of another shard",
                      sanitize_text(context.arguments[index]));
  }
  return id;
}

// Such a shard has no primary that could commit its own retirement.
Status cancel_planned_shard(ServerContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const ShardId id, parse_other_shard_id(context));
  ClusterMap& map = context.node.cluster_map;
  if (!map.is_shard_removed(id) &&
      (!map.list_planned_additions().contains(id) || map.group_slots_by_owner().contains(id))) {
    return make_error("ERR {} is not the ID of a planned shard without slots",
                      format_identifier(id));
  }
  if (!map.is_shard_removed(id) && context.node.recovery_state == RecoveryState::kAwaitsPlan) {
    return make_error("ERR shard {} may have formed and taken slots, because this shard is {}",
                      format_identifier(id), kAwaitsPlanReason);
  }
  map.merge_shard_removal(id);
  return {};
}

template <bool kIsFenced>
Status set_shard_fence(ServerContext& context) {
  for (size_t index = 2; index < context.arguments.size(); ++index) {
    SLOTKV_ASSIGN_OR_RETURN(const ShardId id, parse_other_shard_id(context, index));
    context.node.shard.set_shard_fence(id, kIsFenced);
  }
  return {};
}

void execute_addsubstitute(ServerContext& context, ReplyWriter& reply) {
  const Result<ShardId> id = parse_other_shard_id(context);
  const Result<std::string> earlier_substitutes =
      id ? context.node.shard.register_substitutes(*id, context.arguments[3]) : id.get_error();
  if (!earlier_substitutes) {
    return reply.write_error(earlier_substitutes.get_error());
  }
  reply.write_bulk_string(*earlier_substitutes);
}

template <Status (*Operation)(ServerContext&)>
void execute_operation(ServerContext& context, ReplyWriter& reply) {
  if (const Status status = Operation(context); !context.should_retry) {
    reply.write_status(status);
  }
}

constexpr CommandFlags kOnAnyNode{.is_admin = true, .forbids_transaction = true};
constexpr CommandFlags kOnPrimary{
    .is_admin = true, .forbids_transaction = true, .requires_primary = true};
constexpr CommandFlags kChangesMembership{.is_admin = true,
                                          .forbids_transaction = true,
                                          .requires_primary = true,
                                          .changes_membership = true};

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|addlearner", 5, execute_operation<add_learner>, {}, kChangesMembership,
     "Adds a non-voting member to this shard. Arguments: node-id host:port peer-port."},
    {"cluster|addspare", 3, execute_operation<add_spare>, {}, kOnAnyNode,
     "Makes this empty node a spare of a cluster. Arguments: encoded-map."},
    {"cluster|addsubstitute", 4, execute_addsubstitute, {}, kChangesMembership,
     "Records a planned substitute of a lost shard. Arguments: shard-id encoded-map."},
    {"cluster|bootstrap", -3, execute_operation<bootstrap_shard>, {}, kOnAnyNode,
     "Stores a new shard, which its primary starts. Arguments: encoded-map [RESERVE slots]."},
    {"cluster|cancelshard", 3, execute_operation<cancel_planned_shard>, {}, kChangesMembership,
     "Permanently removes another shard that has never formed. Arguments: shard-id."},
    {"cluster|failover", -2, execute_operation<start_failover>, {}, kOnAnyNode,
     "Asks the primary to transfer leadership to this replica."},
    {"cluster|fenceshard", 3, execute_operation<set_shard_fence<true>>, {}, kChangesMembership,
     "Stops confirming the restarted nodes of another shard. Arguments: shard-id."},
    {"cluster|promotelearner", 3, execute_operation<promote_learner>, {}, kChangesMembership,
     "Makes a learner of this shard a voter. Arguments: node-id."},
    {"cluster|removemember", -3, execute_operation<remove_member>, {}, kChangesMembership,
     "Removes a member from this shard. Arguments: node-id [min-voters]."},
    {"cluster|removespare", 3, execute_operation<remove_spare>, {}, kOnAnyNode,
     "Removes a spare from the cluster. Arguments: spare-id."},
    {"cluster|replacemember", 6, execute_operation<replace_member<&ReplicatedLog::replace_member>>,
     {}, kChangesMembership,
     "Replaces a voter of this shard. Arguments: old-id new-id host:port peer-port."},
    {"cluster|retireshard", -2, execute_operation<retire_shard>, {}, kOnPrimary,
     "Removes this empty shard. With BEGIN it only refuses new slots, until CANCEL."},
    {"cluster|stagemember", 6, execute_operation<replace_member<&ReplicatedLog::stage_replacement>>,
     {}, kOnAnyNode,
     "CLUSTER REPLACEMEMBER for an elected node that waits for a member in another zone."},
    {"cluster|unfenceshard", -3, execute_operation<set_shard_fence<false>>, {}, kChangesMembership,
     "Undoes CLUSTER FENCESHARD. Arguments: shard-id [shard-id ...]."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_cluster_admin_commands() { return kCommands; }

}  // namespace slotkv
