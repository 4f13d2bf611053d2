#include "commands/argument_parsing.h"
#include "commands/command_context.h"
#include "commands/command_errors.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/transfer/transfer_command_support.h"
#include "replication/replicated_log.h"
#include "transfer/import_fingerprints.h"
#include "transfer/import_jobs.h"
#include "transfer/import_origins.h"
#include "transfer/transfer_manager.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// Runs the write command `request` and discards its reply, unless that is an error.
Status execute_staged_write(const Request& request, KeyWriter& writer, UnixTime now, Random& random,
                            FormatVersion format_version) {
  ByteBuffer output;
  ReplyWriter reply(output, RespVersion::kResp2, /*max_output_size=*/0);
  WriteContext context{{request.arguments, request.keys, now, random, format_version}, writer};
  SLOTKV_RETURN_IF_ERROR(WorkLimiter::run_within_limit(
      [&] { std::get<WriteHandler>(request.command->handler)(context, reply); }));
  if (reply.has_error()) {
    const std::string_view line = output.get_view();
    return Error{std::string(line.substr(1, line.find('\r') - 1))};
  }
  return {};
}

void write_conflict_fields(const std::optional<MergeConflicts>& conflicts, ReplyWriter& reply) {
  reply.write_bulk_string("conflict_count");
  std::span<const std::string> samples;
  if (conflicts) {
    reply.write_count(conflicts->key_count);
    samples = conflicts->samples;
  } else {
    reply.write_null();
  }
  reply.write_bulk_string("conflict_samples");
  reply.write_array_header(samples.size());
  for (const std::string& key : samples) {
    reply.write_bulk_string(key);
  }
}

void write_summary(const ImportSummary& summary, ReplyWriter& reply) {
  reply.write_map_header(10);
  write_field(reply, "id", summary.id);
  write_field(reply, "state", summary.state);
  write_field(reply, "command_count", summary.command_count);
  write_field(reply, "key_count", summary.keys.key_count);
  write_field(reply, "bytes", summary.keys.memory_bytes);
  write_field(reply, "source_count", summary.source_count);
  write_field(reply, "reason", summary.reason);
  write_field(reply, "slots", format_slot_set(summary.slots));
  write_conflict_fields(summary.conflicts, reply);
}

// IMPORT BEGIN id SLOTSRANGE first last [first last ...] [REPLACE]
void execute_import_begin(ServerContext& context, ReplyWriter& reply) {
  Arguments remaining = context.arguments.subspan(3);
  SLOTKV_ASSIGN_OR_REPLY(SlotSet slots, consume_slot_ranges(remaining, "replace"), reply);
  if (remaining.size() > 1) {
    return reply.write_error(kSyntaxError);
  }
  const MergePolicy policy =
      remaining.empty() ? MergePolicy::kKeepLiveKeys : MergePolicy::kReplaceLiveKeys;
  reply.write_status(context.node.transfers.get_imports().begin_import(
      context.session.id, context.arguments[2], std::move(slots), policy));
}

// IMPORT APPLY id source sequence command [argument ...]
void execute_import_apply(ServerContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(
      const uint64_t sequence,
      parse_count(context.arguments[4], 1, "ERR sequence must be a positive integer"), reply);
  const Arguments arguments = context.arguments.subspan(5);
  std::vector<SlotKey> keys;
  const CommandSpec* spec = resolve_command(arguments, context.node.keyspace.get_hasher(), keys);
  if (spec == nullptr) {
    return reply.write_error(describe_invalid_request(arguments));
  }
  const Request request{spec, arguments, keys};
  ImportCommand command{context.arguments[2], context.arguments[3], sequence, keys};
  if (std::holds_alternative<WriteHandler>(spec->handler) && !spec->flags.is_keyspace_wide) {
    command.execute = [&](KeyWriter& writer, UnixTime now, Random& random) {
      writer.set_work_limiter(context.work_limiter);
      return execute_staged_write(request, writer, now, random,
                                  context.node.log.get_format_version());
    };
  } else if (spec->name != "ping") {
    return reply.write_error(make_error(
        "ERR IMPORT APPLY takes PING or a write command with keys, not '{}'", spec->name));
  }
  reply.write_status(
      context.node.transfers.get_imports().apply_command(context.session.id, command));
}

// IMPORT COMMIT id command_count [ORIGIN name sequence value [digest]]
void execute_import_commit(ServerContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(
      const uint64_t command_count,
      parse_count(context.arguments[3], 0, "ERR command_count must be a non-negative integer"),
      reply);
  std::optional<ImportOrigin> origin;
  std::optional<uint64_t> digest;
  if (const Arguments option = context.arguments.subspan(4); !option.empty()) {
    if (option.size() < 4 || option.size() > 5 || !equals_ignoring_case(option[0], "origin")) {
      return reply.write_error(kSyntaxError);
    }
    SLOTKV_ASSIGN_OR_REPLY(const uint64_t sequence,
                           parse_count(option[2], 1, "ERR sequence must be a positive integer"),
                           reply);
    origin = {std::string(option[1]), sequence, std::string(option[3])};
    if (option.size() == 5) {
      SLOTKV_ASSIGN_OR_REPLY(
          digest, parse_count(option[4], 0, "ERR digest must be a non-negative integer"), reply);
    }
  }
  SLOTKV_ASSIGN_OR_REPLY(const StepProgress progress,
                         context.node.transfers.get_imports().commit_import(
                             context.arguments[2], command_count, origin, digest),
                         reply);
  reply_or_retry(progress, context, reply);
}

// IMPORT ABORT id
void execute_import_abort(ServerContext& context, ReplyWriter& reply) {
  reply.write_status(context.node.transfers.get_imports().abort_import(context.arguments[2]));
}

// IMPORT FORGET
void execute_import_forget(ServerContext& context, ReplyWriter& reply) {
  context.node.transfers.get_imports().forget_old_imports();
  reply.write_ok();
}

// IMPORT STATUS id
void execute_import_status(ServerContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const ImportSummary summary,
                         context.node.transfers.get_imports().describe_import(context.arguments[2]),
                         reply);
  write_summary(summary, reply);
}

// IMPORT LIST
void execute_import_list(ServerContext& context, ReplyWriter& reply) {
  const std::vector<ImportSummary> summaries = context.node.transfers.get_imports().list_imports();
  reply.write_array_header(summaries.size());
  for (const ImportSummary& summary : summaries) {
    write_summary(summary, reply);
  }
}

// IMPORT ORIGINS [slots]
void execute_import_origins(ServerContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    return reply.write_error(kSyntaxError);
  }
  const Result<SlotSet> slots =
      context.arguments.size() == 3 ? parse_slot_set(context.arguments[2]) : SlotSet{{kAllSlots}};
  if (!slots) {
    return reply.write_error(make_error("ERR {}", slots.get_error().message));
  }
  const Keyspace& keyspace = context.node.keyspace;
  const SlotSet owned_slots = filter_slots(
      *slots, [&](Slot slot) { return keyspace.get_slot_state(slot) != SlotState::kAbsent; });
  std::vector<SlotOrigin> entries = read_import_origins(keyspace);
  std::erase_if(entries, [&](const SlotOrigin& entry) { return !entry.slots.overlaps(*slots); });
  reply.write_map_header(4);
  write_field(reply, "owned_slots", format_slot_set(owned_slots));
  write_field(
      reply, "committed_slots",
      format_slot_set(intersect_slots(owned_slots, find_slots_with_fingerprints(keyspace))));
  write_field(reply, "digest", context.node.transfers.get_imports().compute_digest(owned_slots));
  reply.write_bulk_string("origins");
  reply.write_array_header(entries.size());
  for (const SlotOrigin& entry : entries) {
    reply.write_map_header(6);
    write_field(reply, "name", entry.origin.name);
    write_field(reply, "sequence", entry.origin.sequence);
    write_field(reply, "value", entry.origin.value);
    write_field(reply, "slots", format_slot_set(entry.slots));
    write_field(reply, "populated_slots", format_slot_set(entry.populated_slots));
    write_field(reply, "state", entry.is_uncertain ? "uncertain" : "certain");
  }
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"import|abort", 3, execute_import_abort, {}, kChangesTransferJobs,
     "Rolls an import back."},
    {"import|apply", -6, execute_import_apply, {}, kChangesTransferJobs,
     "Runs a numbered write command against an import's staging area."},
    {"import|begin", -6, execute_import_begin, {}, kChangesTransferJobs,
     "Opens an import into slots that this shard is to own."},
    {"import|commit", -4, execute_import_commit, {}, kChangesTransferJobs,
     "Publishes an import's keys and takes over its slots, atomically."},
    {"import|forget", 2, execute_import_forget, {}, kChangesTransferJobs,
     "Forgets the IDs of the committed imports that IMPORT LIST no longer shows."},
    {"import|list", 2, execute_import_list, {}, kReadsTransferJobs,
     "Returns the status of the running and recent imports."},
    {"import|origins", -2, execute_import_origins, {}, kChangesTransferJobs,
     "Returns which imports have published the shard's slots."},
    {"import|status", 3, execute_import_status, {}, kReadsTransferJobs,
     "Returns the state and counters of an import."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_import_commands() { return kCommands; }

}  // namespace slotkv
