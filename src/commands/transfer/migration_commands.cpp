#include "commands/command_errors.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/transfer/transfer_command_support.h"
#include "transfer/group_records.h"
#include "transfer/migration_control.h"
#include "transfer/transfer_manager.h"
#include "util/log.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// Adds the error code, which the errors of MigrationControl lack.
void write_migration_status(const Status& status, ReplyWriter& reply) {
  reply.write_status(status ? status : Error{"ERR " + status.get_error().message});
}

// Returns the shard of any of its members, or zero for an unknown `node_name`.
ShardId find_shard_id(const ServerContext& context, std::string_view node_name) {
  const NodeId node_id{parse_identifier(node_name).value_or(0)};
  const ShardRecord* shard = context.node.cluster_map.find_shard_of_node(node_id);
  return shard ? shard->id : ShardId{};
}

// Unlike format_slot_set, writes a single slot as a range: valkey-cli compares this text.
std::string format_slot_ranges(const SlotSet& slots) {
  std::string text;
  for (const SlotRange range : slots.ranges) {
    text += format_text("{}{}-{}", text.empty() ? "" : " ", range.first.value, range.last.value);
  }
  return text;
}

void write_summary(const MigrationSummary& summary, const ClusterMap& cluster_map,
                   ReplyWriter& reply) {
  const auto write_primary = [&](std::string_view name, ShardId shard_id) {
    const ShardRecord* shard = cluster_map.find_shard(shard_id);
    write_field(reply, name, shard ? format_identifier(shard->primary_id) : "");
  };
  reply.write_map_header(12);
  write_field(reply, "name", format_identifier(summary.id));
  write_field(reply, "operation", summary.is_outgoing ? "EXPORT" : "IMPORT");
  write_field(reply, "slot_ranges", format_slot_ranges(summary.slots));
  write_primary("target_node", summary.target);
  write_primary("source_node", summary.source);
  write_field(reply, "create_time", summary.create_time.time_since_epoch() / 1s);
  write_field(reply, "last_update_time", summary.update_time.time_since_epoch() / 1s);
  write_field(reply, "last_ack_time", summary.update_time.time_since_epoch() / 1s);
  write_field(reply, "state", summary.state);
  write_field(reply, "message", summary.message);
  write_field(reply, "cow_size", 0);  // There is no fork.
  write_field(reply, "remaining_repl_size", summary.pending_bytes);
}

// CLUSTER MIGRATESLOTS SLOTSRANGE first last [first last ...] NODE id [SLOTSRANGE ...]
void execute_cluster_migrateslots(ServerContext& context, ReplyWriter& reply) {
  std::vector<MigrationRequest> requests;
  for (Arguments remaining = context.arguments.subspan(2); !remaining.empty();
       remaining = remaining.subspan(2)) {
    SLOTKV_ASSIGN_OR_REPLY(SlotSet slots, consume_slot_ranges(remaining, "node"), reply);
    if (remaining.size() < 2) {
      return reply.write_error(kSyntaxError);
    }
    const ShardId target = find_shard_id(context, remaining[1]);
    if (!target) {
      return reply.write_error(
          make_error("ERR Unknown node name: {}", sanitize_text(remaining[1])));
    }
    requests.push_back({std::move(slots), target});
  }
  write_migration_status(context.node.transfers.get_migrations().start_migrations(requests), reply);
}

// CLUSTER GETSLOTMIGRATIONS
void execute_cluster_getslotmigrations(ServerContext& context, ReplyWriter& reply) {
  const std::vector<MigrationSummary> summaries =
      context.node.transfers.get_migrations().list_migrations();
  reply.write_array_header(summaries.size());
  for (const MigrationSummary& summary : summaries) {
    write_summary(summary, context.node.cluster_map, reply);
  }
}

// CLUSTER CANCELSLOTMIGRATIONS
void execute_cluster_cancelslotmigrations(ServerContext& context, ReplyWriter& reply) {
  write_migration_status(context.node.transfers.get_migrations().cancel_migrations(), reply);
}

Result<StepProgress> run_setslot_step(ServerContext& context, Slot slot) {
  using NodeStep = decltype(&MigrationControl::set_slot_owner);
  constexpr auto kNodeSteps = std::to_array<std::pair<std::string_view, NodeStep>>({
      {"importing", &MigrationControl::set_slot_importing},
      {"migrating", &MigrationControl::set_slot_migrating},
      {"node", &MigrationControl::set_slot_owner},
  });
  MigrationControl& migrations = context.node.transfers.get_migrations();
  const Arguments arguments = context.arguments;
  const auto waited = context.is_retry ? std::optional(context.waited) : std::nullopt;
  if (arguments.size() == 4 && equals_ignoring_case(arguments[3], "stable")) {
    return migrations.set_slot_stable(slot, waited);
  }
  for (const auto& [name, step] : kNodeSteps) {
    if (arguments.size() == 5 && equals_ignoring_case(arguments[3], name)) {
      const ShardId shard_id = find_shard_id(context, arguments[4]);
      if (!shard_id) {
        return make_error("I don't know about node {}", sanitize_text(arguments[4]));
      }
      return (migrations.*step)(slot, shard_id, waited);
    }
  }
  return Error{"Invalid CLUSTER SETSLOT action or number of arguments. Try CLUSTER HELP"};
}

// CLUSTER SETSLOT slot IMPORTING id | MIGRATING id | NODE id | STABLE
void execute_cluster_setslot(ServerContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Slot slot, parse_slot_argument(context.arguments[2]), reply);
  const Result<StepProgress> progress = run_setslot_step(context, slot);
  if (!progress) {
    // The resharding commands of redis-cli 6.2 exit without printing the error.
    log_warning("CLUSTER SETSLOT {} failed: {}", slot.value, progress.get_error().message);
    return write_migration_status(progress.get_error(), reply);
  }
  reply_or_retry(*progress, context, reply);
}

// CLUSTER ADDGROUP name SLOTSRANGE first last [first last ...]
void execute_cluster_addgroup(ServerContext& context, ReplyWriter& reply) {
  Arguments remaining = context.arguments.subspan(3);
  SLOTKV_ASSIGN_OR_REPLY(SlotSet slots, consume_slot_ranges(remaining, /*terminator=*/""), reply);
  if (!remaining.empty()) {
    return reply.write_error(kSyntaxError);
  }
  const SlotGroup group{std::string(context.arguments[2]), std::move(slots)};
  write_migration_status(context.node.transfers.get_migrations().add_slot_group(group), reply);
}

// CLUSTER REMOVEGROUP name
void execute_cluster_removegroup(ServerContext& context, ReplyWriter& reply) {
  reply.write_count(
      context.node.transfers.get_migrations().remove_slot_group(context.arguments[2]) ? 1 : 0);
}

// CLUSTER GETGROUPS
// `owned_slots` tells a client that asks all shards whether it has missed a moving group.
void execute_cluster_getgroups(ServerContext& context, ReplyWriter& reply) {
  const Keyspace& keyspace = context.node.keyspace;
  const SlotSet owned_slots = filter_all_slots(
      [&](Slot slot) { return keyspace.get_slot_state(slot) != SlotState::kAbsent; });
  const std::vector<SlotGroup> groups = read_slot_groups(keyspace);
  reply.write_map_header(2);
  write_field(reply, "owned_slots", format_slot_set(owned_slots));
  reply.write_bulk_string("groups");
  reply.write_array_header(groups.size());
  for (const SlotGroup& group : groups) {
    reply.write_map_header(2);
    write_field(reply, "name", group.name);
    write_field(reply, "slots", format_slot_set(group.slots));
  }
}

// MIGRATE host port key|"" database timeout [option ...] [KEYS key ...]
void execute_migrate(ServerContext&, ReplyWriter& reply) {
  reply.write_error(
      "ERR MIGRATE is not supported. Move whole slots with CLUSTER MIGRATESLOTS, CLUSTER SETSLOT "
      "MIGRATING or 'slotkv cluster rebalance'.");
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|addgroup", -6, execute_cluster_addgroup, {}, kChangesTransferJobs,
     "Stores a group of this shard's slots, which then move only together."},
    {"cluster|cancelslotmigrations", 2, execute_cluster_cancelslotmigrations, {},
     kChangesTransferJobs, "Cancels every migration that leaves this shard."},
    {"cluster|getgroups", 2, execute_cluster_getgroups, {}, kReadsTransferJobs,
     "Returns the slots and the slot groups of this shard."},
    {"cluster|getslotmigrations", 2, execute_cluster_getslotmigrations, {}, kReadsTransferJobs,
     "Returns the running and recent migrations of this shard."},
    {"cluster|migrateslots", -4, execute_cluster_migrateslots, {}, kChangesTransferJobs,
     "Starts moving slots of this shard to other shards."},
    {"cluster|removegroup", 3, execute_cluster_removegroup, {}, kChangesTransferJobs,
     "Removes a slot group of this shard. Its slots and keys stay."},
    {"cluster|setslot", -4, execute_cluster_setslot, {}, kChangesTransferJobs,
     "Migrates a slot, cancels its migration, or checks its owner."},
    {"migrate", -6, execute_migrate, {},
     {.is_admin = true, .forbids_transaction = true, .requires_primary = true,
      .has_secret_arguments = true},
     "Not supported: keys move only with their whole slot."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_migration_commands() { return kCommands; }

}  // namespace slotkv
