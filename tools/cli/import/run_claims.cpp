#include "cli/import/run_claims.h"

#include "cli/console.h"
#include "cli/retry.h"
#include "util/serialization.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

using RunReplacement = std::optional<std::vector<SlotRun>>;

// A claim that stays only makes the next run ask for a flag.
constexpr Duration kReleaseTimeout = 5s;

Result<SlotSet> parse_slot_field(const client::Reply& reply, std::string_view name) {
  const std::string& text = reply.get_field(name).text;
  return text.empty() ? SlotSet{} : parse_slot_set(text);
}

Result<TargetRecords> parse_records(const client::Reply& reply) {
  TargetRecords records;
  SLOTKV_ASSIGN_OR_RETURN(records.slots, parse_slot_field(reply, "owned_slots"));
  SLOTKV_ASSIGN_OR_RETURN(records.populated_slots, parse_slot_field(reply, "populated_slots"));
  SLOTKV_ASSIGN_OR_RETURN(records.imports.imported_slots,
                          parse_slot_field(reply, "imported_slots"));
  for (const client::Reply& run : reply.get_field("runs").elements) {
    SLOTKV_ASSIGN_OR_RETURN(SlotSet slots, parse_slot_field(run, "slots"));
    records.imports.runs.push_back({static_cast<uint64_t>(run.get_field("run_id").integer),
                                    run.get_field("state").text == "done",
                                    run.get_field("value").text, std::move(slots)});
  }
  return records;
}

client::Command make_replacement_command(const SlotSet& slots, int64_t digest,
                                         const std::vector<SlotRun>& runs) {
  client::Command command{"IMPORT", "SETRECORDS", format_slot_set(slots), std::to_string(digest)};
  for (const SlotRun& run : runs) {
    command.insert(command.end(), {std::to_string(run.run_id), run.is_done ? "done" : "claimed",
                                   format_slot_set(run.slots), run.value});
  }
  return command;
}

// Replaces the part of `runs` in `slots` by `new_runs`.
void replace_runs(std::vector<SlotRun>& runs, const SlotSet& slots,
                  const std::vector<SlotRun>& new_runs) {
  for (SlotRun& run : runs) {
    run.slots.erase_set(slots);
  }
  std::erase_if(runs, [](const SlotRun& run) { return run.slots.is_empty(); });
  runs.insert(runs.end(), new_runs.begin(), new_runs.end());
}

}  // namespace

Status RunClaims::visit_records(SlotSet slots, const RecordVisitor& visitor, Duration timeout,
                                bool is_cancellable) const {
  Status refusal;  // A failure that no repetition ends.
  const auto run_command = [&](client::Connection& connection,
                               const client::Command& command) -> Result<client::Reply> {
    SLOTKV_ASSIGN_OR_RETURN(client::Reply reply, connection.run_command(command));
    if (!reply.is_error()) {
      return reply;
    }
    const Error error =
        make_error("IMPORT {} failed: {}", command[1], sanitize_text(reply.text, kKiB));
    if (reply.has_error_code("ERR") || reply.has_error_code("NOPERM")) {
      refusal = error;
    }
    return error;
  };
  const auto visit_first_owner = [&]() -> Status {
    const SlotSet first_slot{{{slots.ranges.front().first, slots.ranges.front().first}}};
    SLOTKV_ASSIGN_OR_RETURN(const auto owners, target_.group_by_owner(first_slot));
    SLOTKV_ASSIGN_OR_RETURN(client::Connection connection,
                            target_.connect_to_primary(owners.begin()->first));
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                            run_command(connection, {"IMPORT", "RECORDS", format_slot_set(slots)}));
    SLOTKV_ASSIGN_OR_RETURN(const TargetRecords records, parse_records(reply));
    if (!records.slots.overlaps(first_slot)) {
      return make_error("no primary reports that it owns slot {}", format_slot_set(first_slot));
    }
    const Result<RunReplacement> runs = visitor(records);
    if (!runs) {
      return refusal = runs.get_error();
    }
    if (*runs) {
      SLOTKV_RETURN_IF_ERROR(run_command(
          connection,
          make_replacement_command(records.slots, reply.get_field("digest").integer, **runs)));
    }
    slots.erase_set(records.slots);
    return {};
  };
  while (!slots.is_empty()) {
    SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout, visit_first_owner, [&] {
      return refusal && is_cancellable ? tasks_.check_cancellation() : refusal;
    }));
  }
  return {};
}

Result<TargetRecords> RunClaims::fetch_records(const SlotSet& slots) const {
  TargetRecords all_records{.slots = slots};
  const auto add_records = [&](const TargetRecords& records) -> Result<RunReplacement> {
    all_records.populated_slots.insert_set(records.populated_slots);
    all_records.imports.imported_slots.insert_set(records.imports.imported_slots);
    std::ranges::copy(records.imports.runs, std::back_inserter(all_records.imports.runs));
    return RunReplacement{};
  };
  SLOTKV_RETURN_IF_ERROR(visit_records(slots, add_records, timeout_, /*is_cancellable=*/true));
  return all_records;
}

Result<InterruptedSlots> RunClaims::fetch_interrupted_slots(const SlotSet& slots) const {
  SLOTKV_ASSIGN_OR_RETURN(const TargetRecords selected_records, fetch_records(slots));
  const std::vector<SlotRun> claims = list_interrupted_claims(request_, selected_records);
  if (claims.empty()) {
    return InterruptedSlots{};
  }
  SLOTKV_ASSIGN_OR_RETURN(const TargetRecords records, fetch_records({{kAllSlots}}));
  return find_interrupted_slots(claims, records);
}

Status RunClaims::claim_slots(const SlotSet& slots, bool is_dry_run) {
  SLOTKV_ASSIGN_OR_RETURN(const TargetRecords initial_records, fetch_records(slots));
  request_.description.sequence = compute_next_sequence(initial_records);
  SLOTKV_ASSIGN_OR_RETURN(plan_, plan_run(request_, initial_records));
  add_resumed_sources(request_, plan_);
  request_.description.content_digest = get_resumed_digest(plan_);
  plan_.stored_runs.clear();
  plan_.displaced_runs.clear();
  if (is_dry_run) {
    return {};
  }
  const auto claim_owned_slots = [this](const TargetRecords& records) -> Result<RunReplacement> {
    SLOTKV_ASSIGN_OR_RETURN(RunPlan plan, plan_run(request_, records));
    plan_.pending_slots.erase_set(records.slots);
    plan_.pending_slots.insert_set(plan.pending_slots);
    replace_runs(plan_.skipped_runs, records.slots, plan.skipped_runs);
    // An attempt whose reply was lost may have stored the claims.
    if (check_claims(request_.run_id, records, plan.pending_slots)) {
      return RunReplacement{};
    }
    replace_runs(plan_.displaced_runs, records.slots, plan.displaced_runs);
    has_claims_ = true;
    return RunReplacement(std::move(plan.stored_runs));
  };
  return visit_records(slots, claim_owned_slots, timeout_, /*is_cancellable=*/true);
}

void RunClaims::release_claims(const SlotSet& slots) {
  if (!has_claims_) {
    return;
  }
  const auto release_owned_slots = [this](const TargetRecords& records) -> Result<RunReplacement> {
    std::vector<SlotRun> runs = plan_release(request_.run_id, records, plan_.displaced_runs);
    return runs == records.imports.runs ? RunReplacement{} : RunReplacement(std::move(runs));
  };
  if (possible_commit_count_ > 0 ||
      !visit_records(slots, release_owned_slots, kReleaseTimeout, /*is_cancellable=*/false)) {
    print_line(
        "To import the unfinished slots, run the same command with --resume, and without "
        "--restart");
  }
}

Result<std::set<uint64_t>> RunClaims::fetch_other_run_ids(bool is_finished_only) const {
  std::set<uint64_t> run_ids;
  const auto add_run_ids = [&](const TargetRecords& records) -> Result<RunReplacement> {
    for (const SlotRun& run : records.imports.runs) {
      if (run.run_id != request_.run_id && (run.is_done || !is_finished_only)) {
        run_ids.insert(run.run_id);
      }
    }
    return RunReplacement{};
  };
  SLOTKV_RETURN_IF_ERROR(
      visit_records({{kAllSlots}}, add_run_ids, kReleaseTimeout, /*is_cancellable=*/false));
  return run_ids;
}

Status RunClaims::verify_claims(const SlotSet& slots) const {
  SLOTKV_ASSIGN_OR_RETURN(const TargetRecords records, fetch_records(slots));
  return check_claims(request_.run_id, records, slots);
}

Status RunClaims::verify_records(const SlotSet& slots) const {
  SLOTKV_ASSIGN_OR_RETURN(const TargetRecords records, fetch_records(slots));
  SlotSet lost_slots = slots;
  for (const SlotRun& run : records.imports.runs) {
    if (run.run_id == request_.run_id) {
      lost_slots.erase_set(run.slots);
    }
    for (const SlotRun& skipped_run : plan_.skipped_runs) {
      if (run.is_done && run.run_id == skipped_run.run_id) {
        lost_slots.erase_set(intersect_slots(run.slots, skipped_run.slots));
      }
    }
  }
  return check_claims(request_.run_id, records, lost_slots);
}

std::string RunClaims::make_job_id() const {
  return format_text("import-{}-{}", request_.run_id, ++job_count_);
}

client::Command RunClaims::make_commit_arguments(const std::vector<FinishedSlots>& parts) const {
  client::Command arguments{"RUN", std::to_string(request_.run_id)};
  for (const FinishedSlots& part : parts) {
    RunDescription description = request_.description;
    description.content_digest = content_digest_;
    if (!part.drained_offsets.empty()) {
      const auto& [replication_id, drained] = *part.drained_offsets.begin();
      description.replication_id = replication_id;
      description.drained_offset = drained.offset;
      description.write_call_count = drained.write_call_count;
    }
    arguments.insert(arguments.end(), {format_slot_set(part.slots), encode_value(description)});
  }
  return arguments;
}

}  // namespace slotkv::cli
