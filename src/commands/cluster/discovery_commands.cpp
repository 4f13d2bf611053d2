// The CLUSTER subcommands with which clients discover the topology, in Valkey's formats.

#include <algorithm>
#include <array>

#include "commands/cluster/cluster_view.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "replication/replicated_log.h"
#include "transfer/transfer_manager.h"

namespace slotkv {
namespace {

std::vector<const NodeRecord*> list_primary_first(const ShardRecord& shard) {
  std::vector<const NodeRecord*> nodes{&shard.get_primary()};
  for (const NodeRecord& node : shard.nodes) {
    if (node.id != shard.primary_id) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

constexpr std::string_view kZoneField = "availability-zone";

// The part of a CLUSTER SLOTS element that all ranges of one shard share.
struct EncodedNodes {
  size_t node_count = 0;
  ByteBuffer encoded;
};

EncodedNodes encode_slot_nodes(const ClusterView& view, const ShardRecord& shard,
                               RespVersion version) {
  EncodedNodes nodes;
  ReplyWriter writer(nodes.encoded, version);
  for (const NodeRecord* node : list_primary_first(shard)) {
    if (node->id == shard.primary_id || view.is_serving(*node)) {
      ++nodes.node_count;
      writer.write_array_header(4);
      writer.write_bulk_string(node->address.host);
      writer.write_integer(node->address.client_port);
      writer.write_bulk_string(format_identifier(node->id));
      writer.write_map_header(node->get_zone().empty() ? 0 : 1);
      write_nonempty_field(writer, kZoneField, node->get_zone());
    }
  }
  return nodes;
}

ByteBuffer encode_slots_reply(const NodeServices& node, RespVersion version) {
  const ClusterView view(node);
  std::map<ShardId, EncodedNodes> nodes_by_shard;
  for (const auto& [id, shard] : node.cluster_map.get_shards()) {
    nodes_by_shard.emplace(id, encode_slot_nodes(view, shard, version));
  }
  std::vector<OwnedRange> ranges = node.cluster_map.list_owned_ranges();
  std::erase_if(ranges, [&](OwnedRange range) { return !nodes_by_shard.contains(range.owner); });

  ByteBuffer encoded;
  ReplyWriter writer(encoded, version);
  writer.write_array_header(ranges.size());
  for (const auto& [slots, owner] : ranges) {
    const EncodedNodes& nodes = nodes_by_shard.at(owner);
    writer.write_array_header(2 + nodes.node_count);
    writer.write_integer(slots.first.value);
    writer.write_integer(slots.last.value);
    writer.write_encoded(nodes.encoded.get_view());
  }
  return encoded;
}

// CLUSTER SLOTS. Omits replicas that are not serving, since clients retry every listed one.
void execute_slots(ServerContext& context, ReplyWriter& reply) {
  NodeServices& node = context.node;
  CachedReply& cache = node.cluster_slots_replies[reply.is_resp3() ? 1 : 0];
  const uint64_t map_version = node.cluster_map.get_version();
  const bool is_serving = is_serving_state(node.serving_state);
  if (cache.map_version != map_version || cache.is_serving != is_serving) {
    cache = {map_version, is_serving, encode_slots_reply(node, reply.get_version())};
  }
  reply.write_encoded(cache.encoded.get_view());
}

void write_shard_node(const NodeServices& services, const ClusterView& view,
                      const ShardRecord& shard, const NodeRecord& node, ReplyWriter& reply) {
  reply.write_map_header(node.get_zone().empty() ? 7 : 8);
  write_field(reply, "id", format_identifier(node.id));
  write_field(reply, "port", node.address.client_port);
  write_field(reply, "ip", node.address.host);
  write_field(reply, "endpoint", node.address.host);
  write_field(reply, "role", node.id == shard.primary_id ? "master" : "replica");
  // Offsets change with every write, so they are not gossiped.
  write_field(reply, "replication-offset",
              view.is_local(node) ? services.log.get_commit_index().value : 0);
  write_field(reply, "health", view.is_serving(node) ? "online" : "fail");
  write_nonempty_field(reply, kZoneField, node.get_zone());
}

// CLUSTER SHARDS
void execute_shards(ServerContext& context, ReplyWriter& reply) {
  const ClusterView view(context.node);
  std::map<ShardId, SlotSet> slots_by_owner = context.node.cluster_map.group_slots_by_owner();
  reply.write_array_header(view.get_shards().size());
  for (const ShardRecord* shard : view.get_shards()) {
    const std::vector<SlotRange>& ranges = slots_by_owner[shard->id].ranges;
    reply.write_map_header(3);
    reply.write_bulk_string("slots");
    reply.write_array_header(2 * ranges.size());
    for (const auto [first, last] : ranges) {
      reply.write_integer(first.value);
      reply.write_integer(last.value);
    }
    reply.write_bulk_string("nodes");
    reply.write_array_header(shard->nodes.size());
    for (const NodeRecord* node : list_primary_first(*shard)) {
      write_shard_node(context.node, view, *shard, *node, reply);
    }
    write_field(reply, "id", format_identifier(shard->id));
  }
}

// A line of CLUSTER NODES up to the slots. The configuration epoch is the shard's term.
std::string format_node_line(const ClusterView& view, const ShardRecord& shard,
                             const NodeRecord& node) {
  const bool is_primary = node.id == shard.primary_id;
  const bool has_failed = !view.is_local(node) && !view.is_serving(node);
  return format_text("{} {}@{} {}{}{} {} 0 0 {} {}", format_identifier(node.id),
                     format_endpoint(node.address.get_client_endpoint()), node.address.peer_port,
                     view.is_local(node) ? "myself," : "", is_primary ? "master" : "slave",
                     has_failed ? ",fail" : "",
                     is_primary ? "-" : format_identifier(shard.primary_id), shard.term,
                     has_failed ? "disconnected" : "connected");
}

std::string format_moving_slots(const NodeServices& node) {
  std::string text;
  for (const auto& [slot, move] : node.transfers.list_moving_slots()) {
    const ShardRecord* peer = node.cluster_map.find_shard(move.peer_shard_id);
    text += format_text(" [{}-{}-{}]", slot.value, move.phase == MovePhase::kMigrating ? '>' : '<',
                        format_identifier(peer != nullptr ? peer->primary_id : NodeId{}));
  }
  return text;
}

// CLUSTER NODES
void execute_nodes(ServerContext& context, ReplyWriter& reply) {
  const ClusterView view(context.node);
  const std::map<ShardId, SlotSet> slots_by_owner = context.node.cluster_map.group_slots_by_owner();
  std::string text;
  for (const ShardRecord* shard : view.get_shards()) {
    for (const NodeRecord* node : list_primary_first(*shard)) {
      text += format_node_line(view, *shard, *node);
      if (node->id == shard->primary_id && slots_by_owner.contains(shard->id)) {
        text += ' ' + format_slot_set(slots_by_owner.at(shard->id), " ");
      }
      if (view.is_local(*node)) {
        text += format_moving_slots(context.node);
      }
      text += '\n';
    }
  }
  reply.write_verbatim_text(text);
}

// CLUSTER REPLICAS node-id
void execute_replicas(ServerContext& context, ReplyWriter& reply) {
  const NodeId id{parse_identifier(context.arguments[2]).value_or(0)};
  const ShardRecord* shard = context.node.cluster_map.find_shard_of_node(id);
  if (shard == nullptr) {
    return reply.write_error(
        make_error("ERR Unknown node {}", sanitize_text(context.arguments[2])));
  }
  if (shard->primary_id != id) {
    return reply.write_error("ERR The specified node is not a master");
  }
  const ClusterView view(context.node);
  const std::vector<const NodeRecord*> nodes = list_primary_first(*shard);
  reply.write_array_header(nodes.size() - 1);
  for (const NodeRecord* replica : std::span(nodes).subspan(1)) {
    reply.write_bulk_string(format_node_line(view, *shard, *replica));
  }
}

struct ClusterTotals {
  size_t assigned_slot_count = 0;
  size_t served_slot_count = 0;
  size_t owner_count = 0;
  size_t node_count = 0;
  size_t failed_node_count = 0;
  uint64_t max_term = 0;
};

ClusterTotals compute_totals(const NodeServices& node) {
  ClusterTotals totals{.max_term = node.log.get_term().value};
  for (const auto& [owner, slots] : node.cluster_map.group_slots_by_owner()) {
    const ShardRecord* shard = node.cluster_map.find_shard(owner);
    ++totals.owner_count;
    totals.assigned_slot_count += slots.count_slots();
    if (shard != nullptr && shard->get_primary().is_serving) {
      totals.served_slot_count += slots.count_slots();
    }
  }
  const ClusterView view(node);
  for (const ShardRecord* shard : view.get_shards()) {
    totals.max_term = std::max(totals.max_term, shard->term);
    totals.node_count += shard->nodes.size();
    totals.failed_node_count += std::ranges::count_if(
        shard->nodes, [&](const NodeRecord& record) { return !view.is_serving(record); });
  }
  return totals;
}

// Grows with each handoff to or from the shard. A client that scans node by node, as valkey-glide
// does, concludes from an unchanged value that its scan has covered all present slots of the node.
uint64_t compute_own_epoch(const NodeServices& node) {
  uint64_t epoch = node.log.get_term().value;
  for (size_t index = 0; index < kSlotCount; ++index) {
    const SlotStatus& status = node.keyspace.get_slot_status(make_slot(index));
    // Clients can learn of an arriving slot before the log has it, so that is a step of its own.
    const SlotAssignment assignment = node.cluster_map.get_assignment(make_slot(index));
    const bool is_arriving =
        assignment.epoch > status.epoch && assignment.owner == node.log.get_shard_id();
    epoch += 2 * (std::max<uint64_t>(status.epoch.value, 1) - 1) + (is_arriving ? 1 : 0);
  }
  return epoch;
}

// CLUSTER INFO
void execute_info(ServerContext& context, ReplyWriter& reply) {
  const ClusterTotals totals = compute_totals(context.node);
  const bool is_ok =
      totals.served_slot_count == kSlotCount && is_serving_state(context.node.serving_state);
  std::string text = format_text("cluster_state:{}\r\n", is_ok ? "ok" : "fail");
  const auto append_line = [&](std::string_view name, uint64_t value) {
    text += format_text("{}:{}\r\n", name, value);
  };
  append_line("cluster_slots_assigned", totals.assigned_slot_count);
  append_line("cluster_slots_ok", totals.served_slot_count);
  append_line("cluster_slots_pfail", 0);  // No node is ever only suspected by another shard.
  append_line("cluster_slots_fail", totals.assigned_slot_count - totals.served_slot_count);
  append_line("cluster_nodes_pfail", 0);
  append_line("cluster_nodes_fail", totals.failed_node_count);
  append_line("cluster_known_nodes", totals.node_count);
  append_line("cluster_size", totals.owner_count);
  const uint64_t own_epoch = compute_own_epoch(context.node);
  append_line("cluster_current_epoch", std::max(totals.max_term, own_epoch));
  append_line("cluster_my_epoch", own_epoch);
  reply.write_verbatim_text(text);
}

// CLUSTER MYID
void execute_myid(ServerContext& context, ReplyWriter& reply) {
  reply.write_bulk_string(format_identifier(context.node.log.get_node_id()));
}

// CLUSTER MYSHARDID
void execute_myshardid(ServerContext& context, ReplyWriter& reply) {
  reply.write_bulk_string(format_identifier(context.node.log.get_shard_id()));
}

// CLUSTER KEYSLOT key
void execute_keyslot(ServerContext& context, ReplyWriter& reply) {
  reply.write_integer(compute_slot(context.arguments[2]).value);
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|info", 2, execute_info, {}, {}, "Returns the state of the cluster."},
    {"cluster|keyslot", 3, execute_keyslot, {}, {}, "Returns the slot of a key."},
    {"cluster|myid", 2, execute_myid, {}, {}, "Returns the ID of this node."},
    {"cluster|myshardid", 2, execute_myshardid, {}, {}, "Returns the ID of this node's shard."},
    {"cluster|nodes", 2, execute_nodes, {}, {.is_bulk = true},
     "Lists the nodes with their roles and slots."},
    {"cluster|replicas", 3, execute_replicas, {}, {}, "Lists the replicas of a primary."},
    {"cluster|shards", 2, execute_shards, {}, {.is_bulk = true},
     "Lists the shards with their slots and nodes."},
    {"cluster|slaves", 3, execute_replicas, {}, {}, "Lists the replicas of a primary."},
    {"cluster|slots", 2, execute_slots, {}, {.is_bulk = true},
     "Lists the slot ranges with their serving nodes."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_cluster_discovery_commands() { return kCommands; }

}  // namespace slotkv
