#include "commands/argument_parsing.h"
#include "commands/command_context.h"
#include "commands/command_errors.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/transfer/transfer_command_support.h"
#include "replication/replicated_log.h"
#include "transfer/import_jobs.h"
#include "transfer/slot_imports.h"
#include "transfer/transfer_manager.h"
#include "util/mirror_names.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// Bounds the time of one command, which is quadratic in its runs.
constexpr size_t kMaxRunArgumentCount = 4096;

Error make_run_count_error() {
  return make_error("ERR a command names at most {} runs", kMaxRunArgumentCount);
}

// Runs the write command `request` and discards its reply, unless that is an error.
Status execute_staged_write(const Request& request, KeyWriter& writer, UnixTime now, Random& random,
                            FormatVersion format_version) {
  ByteBuffer output;
  ReplyWriter reply(output, RespVersion::kResp2, /*max_output_size=*/0);
  WriteContext context{
      {request.arguments, request.keys, now, random, format_version}, writer, /*is_replay=*/true};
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
  reply.write_map_header(11);
  write_field(reply, "id", summary.id);
  write_field(reply, "state", summary.state);
  write_field(reply, "command_count", summary.command_count);
  write_field(reply, "key_count", summary.keys.key_count);
  write_field(reply, "bytes", summary.keys.memory_bytes);
  write_field(reply, "source_count", summary.source_count);
  write_field(reply, "reason", summary.reason);
  write_field(reply, "slots", format_slot_set(summary.slots));
  write_conflict_fields(summary.conflicts, reply);
  constexpr auto kReasonCodes =
      std::to_array<std::string_view>({"", "budget", "serving_memory", "conflict"});
  write_field(reply, "reason_code", kReasonCodes.at(static_cast<size_t>(summary.reason_code)));
}

Result<SlotSet> parse_slot_list(std::string_view text) {
  Result<SlotSet> slots = parse_slot_set(text);
  return slots ? std::move(slots) : make_error("ERR {}", slots.get_error().message);
}

Result<SlotRun> parse_run(std::string_view run_id, std::string_view state, std::string_view slots,
                          std::string_view value) {
  SlotRun run{.is_done = equals_ignoring_case(state, "done"), .value = std::string(value)};
  if (!run.is_done && !equals_ignoring_case(state, "claimed")) {
    return make_error("ERR the state of a run must be claimed or done, not '{}'",
                      sanitize_text(state));
  }
  SLOTKV_ASSIGN_OR_RETURN(run.run_id,
                          parse_count(run_id, 0, "ERR run_id must be a non-negative integer"));
  SLOTKV_ASSIGN_OR_RETURN(run.slots, parse_slot_list(slots));
  return run;
}

// IMPORT BEGIN id SLOTSRANGE first last [first last ...] [REPLACE | NOCONFLICT]
void execute_import_begin(ServerContext& context, ReplyWriter& reply) {
  if (context.node.settings.is_read_only) {
    return reply.write_error(kReadOnlyClusterError);
  }
  Arguments remaining = context.arguments.subspan(3);
  const bool refuses_conflicts = equals_ignoring_case(remaining.back(), "noconflict");
  SLOTKV_ASSIGN_OR_REPLY(
      SlotSet slots, consume_slot_ranges(remaining, refuses_conflicts ? "noconflict" : "replace"),
      reply);
  if (remaining.size() > 1) {
    return reply.write_error(kSyntaxError);
  }
  const MergePolicy policy = remaining.empty() || refuses_conflicts ? MergePolicy::kKeepLiveKeys
                                                                    : MergePolicy::kReplaceLiveKeys;
  reply.write_status(context.node.transfers.get_imports().begin_import(
      context.session.id, context.arguments[2], std::move(slots), policy, refuses_conflicts));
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

// IMPORT COMMIT id command_count [RUN run_id slots value [slots value ...]]
void execute_import_commit(ServerContext& context, ReplyWriter& reply) {
  if (context.node.settings.is_read_only) {  // A commit that has begun still ends, and says how.
    if (const auto summary =
            context.node.transfers.get_imports().describe_import(context.arguments[2]);
        summary && summary->state == "open") {
      return reply.write_error(kReadOnlyClusterError);
    }
  }
  SLOTKV_ASSIGN_OR_REPLY(
      const uint64_t command_count,
      parse_count(context.arguments[3], 0, "ERR command_count must be a non-negative integer"),
      reply);
  std::vector<SlotRun> runs;
  if (const Arguments option = context.arguments.subspan(4); !option.empty()) {
    if (option.size() < 4 || option.size() % 2 != 0 || !equals_ignoring_case(option[0], "run")) {
      return reply.write_error(kSyntaxError);
    }
    if (option.size() / 2 > kMaxRunArgumentCount) {
      return reply.write_error(make_run_count_error());
    }
    for (size_t index = 2; index < option.size(); index += 2) {
      SLOTKV_ASSIGN_OR_REPLY(runs.emplace_back(),
                             parse_run(option[1], "done", option[index], option[index + 1]), reply);
    }
  }
  SLOTKV_ASSIGN_OR_REPLY(
      const StepProgress progress,
      context.node.transfers.get_imports().commit_import(context.arguments[2], command_count, runs),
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

// IMPORT RECORDS [slots]
void execute_import_records(ServerContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    return reply.write_error(kSyntaxError);
  }
  SLOTKV_ASSIGN_OR_REPLY(
      const SlotSet slots,
      context.arguments.size() == 3 ? parse_slot_list(context.arguments[2]) : SlotSet{{kAllSlots}},
      reply);
  const Keyspace& keyspace = context.node.keyspace;
  const SlotSet owned_slots = filter_slots(
      slots, [&](Slot slot) { return keyspace.get_slot_state(slot) != SlotState::kAbsent; });
  const SlotSet populated_slots = filter_slots(
      owned_slots, [&](Slot slot) { return keyspace.get_slot_counters(slot).key_count > 0; });
  const SlotImports imports = context.node.transfers.get_imports().read_records(owned_slots);
  reply.write_map_header(5);
  write_field(reply, "owned_slots", format_slot_set(owned_slots));
  write_field(reply, "populated_slots", format_slot_set(populated_slots));
  write_field(reply, "imported_slots", format_slot_set(imports.imported_slots));
  write_field(reply, "digest", compute_slot_imports_digest(imports, owned_slots));
  reply.write_bulk_string("runs");
  reply.write_array_header(imports.runs.size());
  for (const SlotRun& run : imports.runs) {
    reply.write_map_header(4);
    write_field(reply, "run_id", run.run_id);
    write_field(reply, "state", run.is_done ? "done" : "claimed");
    write_field(reply, "slots", format_slot_set(run.slots));
    write_field(reply, "value", run.value);
  }
}

// IMPORT SETRECORDS slots digest [run_id state slots value ...]
void execute_import_setrecords(ServerContext& context, ReplyWriter& reply) {
  const Arguments fields = context.arguments.subspan(4);
  if (fields.size() % 4 != 0) {
    return reply.write_error(kSyntaxError);
  }
  if (fields.size() / 4 > kMaxRunArgumentCount) {
    return reply.write_error(make_run_count_error());
  }
  SLOTKV_ASSIGN_OR_REPLY(const SlotSet slots, parse_slot_list(context.arguments[2]), reply);
  SLOTKV_ASSIGN_OR_REPLY(
      const uint64_t digest,
      parse_count(context.arguments[3], 0, "ERR digest must be a non-negative integer"), reply);
  std::vector<SlotRun> runs;
  for (size_t index = 0; index < fields.size(); index += 4) {
    SLOTKV_ASSIGN_OR_REPLY(
        runs.emplace_back(),
        parse_run(fields[index], fields[index + 1], fields[index + 2], fields[index + 3]), reply);
  }
  reply.write_status(context.node.transfers.get_imports().replace_runs(slots, digest, runs));
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"import|abort", 3, execute_import_abort, {}, kChangesTransferJobs,
     "Rolls an import back."},
    {"import|apply", -6, execute_import_apply, {}, kAppliesImportedCommand,
     "Runs a numbered write command against an import's staging area."},
    {"import|begin", -6, execute_import_begin, {}, kChangesTransferJobs,
     "Opens an import into slots that this shard is to own."},
    {"import|commit", -4, execute_import_commit, {}, kChangesTransferJobs,
     "Publishes an import's keys and takes over its slots, atomically."},
    {"import|forget", 2, execute_import_forget, {}, kChangesTransferJobs,
     "Forgets the IDs of the committed imports that IMPORT LIST no longer shows."},
    {"import|list", 2, execute_import_list, {}, kReadsTransferJobs,
     "Returns the status of the running and recent imports."},
    {"import|records", -2, execute_import_records, {}, kChangesTransferJobs,
     "Returns the runs that have claimed or published the shard's slots."},
    {"import|setrecords", -4, execute_import_setrecords, {}, kChangesTransferJobs,
     "Replaces the runs in the import records of slots, unless those have changed."},
    {"import|status", 3, execute_import_status, {}, kReadsTransferJobs,
     "Returns the state and counters of an import."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_import_commands() { return kCommands; }

}  // namespace slotkv
