#include "cli/cluster/node_state.h"

#include <algorithm>
#include <array>

namespace slotkv::cli {
namespace {

using client::Reply;

// Indexed by NodeRole.
constexpr auto kRoleNames =
    std::to_array<std::string_view>({"unconfigured", "unavailable", "replica", "primary"});

NodeRole parse_role(std::string_view name) {
  const auto* entry = std::ranges::find(kRoleNames, name);
  return entry == kRoleNames.end() ? NodeRole::kUnavailable
                                   : static_cast<NodeRole>(entry - kRoleNames.begin());
}

uint64_t read_identifier(const Reply& reply, std::string_view name) {
  return parse_identifier(reply.get_field(name).text).value_or(0);
}

uint64_t read_count(const Reply& reply, std::string_view name) {
  return reply.get_field(name).integer;
}

// A node of version 1 has no such field.
FormatVersion read_format_version(const Reply& reply, std::string_view name) {
  return std::max(static_cast<FormatVersion>(read_count(reply, name)), kFormatVersion1);
}

SlotSet read_slots(const Reply& reply, std::string_view name) {
  const Result<SlotSet> slots = parse_slot_set(reply.get_field(name).text);
  return slots ? *slots : SlotSet{};  // The empty text is not a valid list.
}

MemberState parse_member(const Reply& reply) {
  const Result<Endpoint> endpoint = parse_endpoint(reply.get_field("endpoint").text);
  return {.id = {read_identifier(reply, "id")},
          .endpoint = endpoint ? *endpoint : Endpoint{},
          .is_voter = read_count(reply, "is_voter") != 0,
          .is_serving = read_count(reply, "is_serving") != 0,
          .match_index = read_count(reply, "match_index")};
}

}  // namespace

std::string_view get_role_name(NodeRole role) { return kRoleNames[static_cast<size_t>(role)]; }

const MemberState* NodeState::find_member(const Endpoint& endpoint) const {
  const auto member = std::ranges::find(members, endpoint, &MemberState::endpoint);
  return member == members.end() ? nullptr : &*member;
}

NodeState parse_node_state(const Reply& reply) {
  NodeState state{
      .id = {read_identifier(reply, "id")},
      .shard_id = {read_identifier(reply, "shard_id")},
      .cluster_id = {read_identifier(reply, "cluster_id")},
      .address = {reply.get_field("host").text, static_cast<uint16_t>(read_count(reply, "port")),
                  static_cast<uint16_t>(read_count(reply, "peer_port"))},
      .profile = {reply.get_field("zone").text, reply.get_field("host_id").text,
                  read_count(reply, "is_draining") != 0},
      .format_version = read_format_version(reply, "format_version"),
      .shard_format_version = read_format_version(reply, "shard_format_version"),
      .role = parse_role(reply.get_field("role").text),
      .reason = reply.get_field("reason").text,
      .is_awaiting_founder = read_count(reply, "is_awaiting_founder") != 0,
      .is_retiring = read_count(reply, "is_retiring") != 0,
      .is_new_substitute = read_count(reply, "is_new_substitute") != 0,
      // Version 0.3.0 reports its wait for the other shards only in the reason.
      .awaits_plan =
          read_count(reply, "awaits_plan") != 0 ||
          reply.get_field("reason").text.find("--skip-other-shards") != std::string::npos,
      .has_primary = read_count(reply, "has_primary") != 0,
      .term = read_count(reply, "term"),
      .commit_index = read_count(reply, "commit_index"),
      .map_digest = reply.get_field("map_digest").text,
      .owned_slots = read_slots(reply, "owned_slots"),
      .reserved_slots = read_slots(reply, "reserved_slots"),
      .migrating_slot_count = read_count(reply, "migrating_slot_count"),
      .importing_slot_count = read_count(reply, "importing_slot_count"),
      .has_running_job = read_count(reply, "has_running_job") != 0,
      .is_balance_postponed = read_count(reply, "is_balance_postponed") != 0,
      .key_count = read_count(reply, "key_count"),
      .memory_bytes = read_count(reply, "memory_bytes"),
      .import_budget_bytes = read_count(reply, "import_budget_bytes"),
      .secret_checksum = reply.get_field("stretched_secret_checksum").text,
      .is_agent_missing = read_count(reply, "is_agent_missing") != 0,
      .server_id = reply.get_field("server_id").text,
      .max_memory_bytes = read_count(reply, "max_memory_bytes"),
      .max_served_bytes = read_count(reply, "max_served_bytes"),
      .served_bytes = read_count(reply, "served_bytes"),
  };
  std::ranges::transform(reply.get_field("problems").elements, std::back_inserter(state.problems),
                         &Reply::text);
  std::ranges::transform(reply.get_field("members").elements, std::back_inserter(state.members),
                         parse_member);
  return state;
}

Status check_member_of_shard(const NodeState& node, ShardId shard_id) {
  return node.shard_id == shard_id
             ? Status()
             : make_error("{} is not a member of shard {}", format_address(node.address),
                          abbreviate_id(shard_id));
}

std::string format_address(const NodeAddress& address) {
  return format_endpoint(address.get_client_endpoint());
}

}  // namespace slotkv::cli
