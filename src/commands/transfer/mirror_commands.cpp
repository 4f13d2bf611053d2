// The CLUSTER subcommands with which `slotkv mirror` stores what is not a key.

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/mirror_session.h"
#include "commands/transfer/transfer_command_support.h"
#include "replication/replicated_log.h"
#include "transfer/import_jobs.h"
#include "transfer/transfer_manager.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// It follows the mirror's writes in the shard's log, so a shard that loses one also loses it.
constexpr std::string_view kPositionRecordName = "mirror-position";

uint64_t read_mirror_position(const Keyspace& keyspace) {
  const auto record = keyspace.get_records().find(kPositionRecordName);
  return record == keyspace.get_records().end() ? 0 : parse_int64(record->second).value_or(0);
}

Status check_fence_owner(const ServerContext& context) {
  SLOTKV_RETURN_IF_ERROR(kMirrorOwnersFeature.check_enabled(context.node.log.get_format_version()));
  const NodeSettings& settings = context.node.settings;
  if (!settings.is_read_only ||
      !is_mirror_session(context.session, settings, context.node.log.get_term())) {
    return Error{"ERR only the mirror that owns the fence of a standby may run this command"};
  }
  return {};
}

// CLUSTER GETMIRRORPOSITION
void execute_get_mirror_position(ServerContext& context, ReplyWriter& reply) {
  reply.write_count(read_mirror_position(context.node.keyspace));
}

// CLUSTER SETMIRRORPOSITION min_position position
void execute_set_mirror_position(ServerContext& context, ReplyWriter& reply) {
  constexpr std::string_view kPositionError = "ERR a position must be a non-negative integer";
  SLOTKV_REPLY_IF_ERROR(check_fence_owner(context), reply);
  SLOTKV_ASSIGN_OR_REPLY(const uint64_t min_position,
                         parse_count(context.arguments[2], 0, kPositionError), reply);
  SLOTKV_ASSIGN_OR_REPLY(const uint64_t position,
                         parse_count(context.arguments[3], 0, kPositionError), reply);
  if (const uint64_t stored_position = read_mirror_position(context.node.keyspace);
      stored_position < min_position) {
    return reply.write_error(make_error("ERR the shard has position {}, but min_position is {}",
                                        stored_position, min_position));
  }
  context.node.transfers.store_record(kPositionRecordName, std::to_string(position));
  reply.write_ok();
}

// CLUSTER SETMIRRORIMPORTS slots records
void execute_set_mirror_imports(ServerContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(check_fence_owner(context), reply);
  const Result<SlotSet> slots = parse_slot_set(context.arguments[2]);
  const std::optional<SlotRecords> records = decode_value<SlotRecords>(context.arguments[3]);
  if (!slots || !records) {
    return reply.write_error("ERR slots or records is malformed");
  }
  reply.write_status(context.node.transfers.get_imports().replace_records(*slots, *records));
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|getmirrorposition", 2, execute_get_mirror_position, {}, kReadsTransferJobs,
     "Returns the position that a mirror has stored with the shard's keys."},
    {"cluster|setmirrorimports", 4, execute_set_mirror_imports, {}, kChangesTransferJobs,
     "Replaces a standby's import records and committed import IDs."},
    {"cluster|setmirrorposition", 4, execute_set_mirror_position, {}, kChangesTransferJobs,
     "Stores a mirror's position, unless the shard has lost the previous one."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_mirror_commands() { return kCommands; }

}  // namespace slotkv
