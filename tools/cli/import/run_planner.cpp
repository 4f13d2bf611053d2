#include "cli/import/run_planner.h"

#include <fmt/chrono.h>
#include <xxhash.h>

#include <ranges>

#include "transfer/slot_imports.h"
#include "util/serialization.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxLabelBytes = 80;

struct KnownRun {
  SlotRun run;
  std::optional<RunDescription> description;  // Absent for an earlier release or another loader.

  // Of two runs that claim a slot, the one with the greater priority wins on every shard.
  std::pair<uint64_t, uint64_t> get_priority() const {
    return {description ? description->sequence : 0, run.run_id};
  }
  bool has_source_of(const RunRequest& request) const {
    return description && description->source_digest == request.description.source_digest;
  }
  bool is_continued_by(const RunRequest& request) const {
    return has_source_of(request) ||
           (description && request.resumed_source_digests.contains(description->source_digest));
  }
  bool can_claim_beside(const RunRequest& request) const {
    return description && description->keeps_target_keys && request.description.keeps_target_keys &&
           !is_continued_by(request);
  }
  bool has_content_of(const KnownRun& other) const {
    return description->content_digest != 0 &&
           description->content_digest == other.description->content_digest &&
           description->options_digest == other.description->options_digest;
  }
  // Whether this claim belongs to the run of `finished`, or to one that has resumed it. A revoked
  // claim has lost its ID.
  bool continues_run(const KnownRun& finished) const {
    const bool is_same_run = run.run_id == kLegacyRunId
                                 ? description->start_time == finished.description->start_time
                                 : run.run_id == finished.run.run_id;
    return is_same_run || has_content_of(finished);
  }
};

uint64_t compute_text_digest(std::string_view text) {
  return XXH3_64bits(text.data(), text.size());
}

std::string encode_key_selection(const KeySelection& keys) {
  std::vector<std::string> patterns = keys.patterns;
  std::ranges::sort(patterns);
  return encode_value(keys.get_database_index()) + encode_value(patterns);
}

std::string format_slots(const SlotSet& slots) { return sanitize_text(format_slot_set(slots)); }

SlotSet subtract_slots(SlotSet slots, const SlotSet& other_slots) {
  slots.erase_set(other_slots);
  return slots;
}

// Appends the part of `run` in `slots`, if there is one.
void append_run(std::vector<SlotRun>& runs, SlotRun run, const SlotSet& slots) {
  run.slots = intersect_slots(run.slots, slots);
  if (!run.slots.is_empty()) {
    runs.push_back(std::move(run));
  }
}

KnownRun decode_run(const SlotRun& run) { return {run, decode_value<RunDescription>(run.value)}; }

// Returns the runs of `slots`, the latest first.
std::vector<KnownRun> list_runs(const TargetRecords& records, const SlotSet& slots) {
  std::vector<KnownRun> runs;
  for (const SlotRun& run : records.imports.runs) {
    if (run.slots.overlaps(slots)) {
      runs.push_back(decode_run(run));
      runs.back().run.slots = intersect_slots(run.slots, slots);
    }
  }
  std::ranges::sort(runs, std::greater(), &KnownRun::get_priority);
  return runs;
}

// Puts the runs that satisfy `predicate` first. In each part, the latest run stays first.
void move_to_front(std::vector<KnownRun>& runs, const auto& predicate) {
  std::ranges::sort(runs, std::greater(), [&](const KnownRun& known) {
    return std::pair(predicate(known), known.get_priority());
  });
}

SlotSet find_claimed_slots(uint64_t run_id, const TargetRecords& records) {
  SlotSet slots;
  for (const SlotRun& run : records.imports.runs) {
    if (run.run_id == run_id && !run.is_done) {
      slots.insert_set(run.slots);
    }
  }
  return slots;
}

std::string describe_run(const KnownRun& known) {
  if (!known.description) {
    return "an import by an earlier release or another loader";
  }
  return format_text("the import of {} that began at {:%F %T} UTC",
                     sanitize_text(known.description->source_label),
                     fmt::gmtime(to_unix_ms(known.description->start_time) / 1000));
}

// Names the latest of `runs`, with its slots in each state.
std::string describe_records(const std::vector<KnownRun>& runs) {
  const KnownRun& latest = runs.front();
  SlotSet done_slots;
  SlotSet claimed_slots;
  SlotSet other_slots;
  for (const KnownRun& known : runs) {
    SlotSet& own_slots = known.run.is_done ? done_slots : claimed_slots;
    (known.run.run_id == latest.run.run_id ? own_slots : other_slots).insert_set(known.run.slots);
  }
  std::string text = describe_run(latest);
  if (!done_slots.is_empty()) {
    text += format_text(" {} finished slots {}", latest.description ? "has" : "may have",
                        format_slots(done_slots));
  }
  if (!claimed_slots.is_empty()) {
    text += format_text("{} is running or was interrupted in slots {}",
                        done_slots.is_empty() ? "" : ", and", format_slots(claimed_slots));
  }
  if (!other_slots.is_empty()) {
    text += format_text(". Earlier runs have records in slots {}", format_slots(other_slots));
  }
  return text;
}

constexpr std::string_view kRestartAdvice =
    "--restart imports all selected slots, as for another source or after a rehearsal, and brings "
    "back keys that clients have deleted";

Status check_first_run(const RunRequest& request, std::vector<KnownRun> runs) {
  std::erase_if(runs, [&](const KnownRun& known) {
    return !known.run.is_done && known.can_claim_beside(request);
  });
  if (runs.empty()) {
    return {};
  }
  return make_error("nothing was copied, because {}. {}{}", describe_records(runs),
                    runs.front().description ? "--resume imports only the unfinished slots. " : "",
                    kRestartAdvice);
}

Error refuse_resumption(const KnownRun& known, std::string_view cause, const RunRequest& request,
                        const RunPlan& plan) {
  std::string advice;
  if (!request.description.follows_source && !plan.pending_slots.is_empty()) {
    advice = format_text(
        ". --resume --slots {} --allow-incomplete, instead of any other --slots, imports only the "
        "unfinished slots, and so can miss a renamed key or part of a transaction. For a "
        "continuous backup, pass the earlier run's time as --until instead",
        format_slot_set(plan.pending_slots));
  }
  return make_error("nothing was copied, because --resume cannot skip slots {}: {} {}. {}{}",
                    format_slots(known.run.slots), describe_run(known), cause, kRestartAdvice,
                    advice);
}

// A slot's run of the same source decides whether it is finished, and otherwise its latest run.
Status skip_finished_slots(const RunRequest& request, std::vector<KnownRun> runs, RunPlan& plan) {
  move_to_front(runs, [&](const KnownRun& known) { return known.has_source_of(request); });
  SlotSet undecided_slots = plan.pending_slots;
  for (const KnownRun& known : runs) {
    if (known.run.is_done) {
      append_run(plan.skipped_runs, known.run, undecided_slots);
    }
    undecided_slots.erase_set(known.run.slots);
  }
  for (const SlotRun& run : plan.skipped_runs) {
    plan.pending_slots.erase_set(run.slots);
  }
  for (const SlotRun& run : plan.skipped_runs) {
    const KnownRun known = decode_run(run);
    if (!known.description) {
      return refuse_resumption(known, "has left no source or options", request, plan);
    }
    if (known.description->options_digest != request.description.options_digest) {
      return refuse_resumption(known, "had another --follow, --to-shard, --database or --match",
                               request, plan);
    }
    if (known.description->keeps_target_keys && !request.description.keeps_target_keys) {
      return refuse_resumption(known, "had --merge, and may have dropped values", request, plan);
    }
  }
  return {};
}

// A claim can have displaced or hidden the finished run of this source. So only --restart, or the
// continuation of the run that holds the claim, imports into a slot in which keys were published.
Status check_no_repetition(const RunRequest& request, const TargetRecords& records,
                           const std::vector<KnownRun>& runs, const RunPlan& plan) {
  SlotSet published_slots = intersect_slots(plan.pending_slots, records.imports.imported_slots);
  for (const KnownRun& known : runs) {
    if (!known.run.is_done && known.is_continued_by(request)) {
      published_slots.erase_set(known.run.slots);
    }
  }
  for (const KnownRun& known : runs) {
    if (known.run.slots.overlaps(published_slots)) {
      return make_error(
          "nothing was copied, because an earlier run has published keys in slots {}, and {} is "
          "running or was interrupted there. --resume with that source finishes it. {}",
          format_slots(published_slots), describe_run(known), kRestartAdvice);
    }
  }
  return {};
}

// A key of an earlier copy would hide the source's later write or, even with --replace, survive its
// deletion there. Only finished slots have the drained offsets that exclude both.
Status check_no_earlier_copy(const RunRequest& request, const TargetRecords& records,
                             const SlotSet& slots) {
  const SlotSet stale_slots = intersect_slots(
      slots, intersect_slots(records.imports.imported_slots, records.populated_slots));
  if (!request.description.follows_source || request.accepts_imported_keys ||
      stale_slots.is_empty()) {
    return {};
  }
  return make_error(
      "{} slots of the target ({}) may hold stale keys of an earlier import. Delete the keys of "
      "all "
      "imported slots, or add --merge if none of them came from this source",
      stale_slots.count_slots(), format_slots(stale_slots));
}

// Adds a claim on `slots` to `plan`. A full record loses its oldest finished run.
Status add_claims(const RunRequest& request, const TargetRecords& records, const SlotSet& slots,
                  RunPlan& plan) {
  const KnownRun claim{
      {request.run_id, /*is_done=*/false, encode_value(request.description), slots},
      request.description};
  std::vector<KnownRun> runs = list_runs(records, records.slots);
  move_to_front(runs, [](const KnownRun& known) { return !known.run.is_done; });
  std::vector<size_t> run_counts(kSlotCount, 1);
  for (const KnownRun& known : runs) {
    SlotSet displaced_slots = intersect_slots(known.run.slots, slots);
    const bool stays = known.can_claim_beside(request) ||
                       (known.run.is_done && request.description.keeps_target_keys &&
                        !known.has_source_of(request));
    if (stays) {
      displaced_slots = filter_slots(
          displaced_slots, [&](Slot slot) { return ++run_counts[slot.value] > kMaxSlotRunCount; });
      if (!known.run.is_done && !displaced_slots.is_empty()) {
        return make_error(
            "nothing was copied, because {} runs with --merge are running or were interrupted in "
            "slots {}",
            kMaxSlotRunCount, format_slots(displaced_slots));
      }
    } else if (!displaced_slots.is_empty() && known.get_priority() > claim.get_priority()) {
      return make_error("nothing was copied, because another run has taken over slots {}: {}",
                        format_slots(displaced_slots), describe_run(known));
    }
    append_run(plan.displaced_runs, known.run, displaced_slots);
    append_run(plan.stored_runs, known.run, subtract_slots(known.run.slots, displaced_slots));
  }
  append_run(plan.stored_runs, claim.run, slots);
  return {};
}

}  // namespace

RunRequest make_run_request(const ImportOptions& options, std::string_view source_location,
                            ShardId destination_id, uint64_t run_id, UnixTime now) {
  const std::string selection = encode_key_selection(options.keys);
  const size_t omitted_bytes = subtract_saturating(source_location.size(), kMaxLabelBytes);
  return {.run_id = run_id,
          .resumes_run = options.resumes_run,
          .restarts_run = options.restarts_run,
          .accepts_imported_keys = options.merges_imports,
          .description = {.start_time = now,
                          .source_label = format_text("{}{}", omitted_bytes > 0 ? "..." : "",
                                                      source_location.substr(omitted_bytes)),
                          .source_digest =
                              compute_text_digest(format_text("{} {}", source_location, selection)),
                          .options_digest = compute_text_digest(format_text(
                              "{} {} {}", options.follows_source, destination_id.value, selection)),
                          .follows_source = options.follows_source,
                          .keeps_target_keys = options.merges_imports && !options.replaces_keys}};
}

uint64_t compute_next_sequence(const TargetRecords& records) {
  const std::vector<KnownRun> runs = list_runs(records, records.slots);
  return runs.empty() ? 1 : runs.front().get_priority().first + 1;
}

void add_resumed_sources(RunRequest& request, const RunPlan& plan) {
  for (const SlotRun& run : plan.skipped_runs) {
    request.resumed_source_digests.insert(decode_run(run).description->source_digest);
  }
}

uint64_t get_resumed_digest(const RunPlan& plan) {
  const auto latest = std::ranges::max_element(
      plan.skipped_runs, {}, [](const SlotRun& run) { return decode_run(run).get_priority(); });
  return latest == plan.skipped_runs.end() ? 0 : decode_run(*latest).description->content_digest;
}

std::vector<SlotRun> list_interrupted_claims(const RunRequest& request,
                                             const TargetRecords& records) {
  std::vector<SlotRun> claims;
  for (const KnownRun& known : list_runs(records, records.slots)) {
    if (!known.run.is_done && known.description && !known.can_claim_beside(request)) {
      claims.push_back(known.run);
    }
  }
  return claims;
}

InterruptedSlots find_interrupted_slots(const std::vector<SlotRun>& claims,
                                        const TargetRecords& records) {
  std::vector<KnownRun> runs = list_runs(records, records.slots);
  std::erase_if(runs, [](const KnownRun& known) { return !known.description; });
  InterruptedSlots slots;
  for (const KnownRun& finished : runs) {
    if (!finished.run.is_done || std::ranges::none_of(claims, [&](const SlotRun& claim) {
          return decode_run(claim).continues_run(finished);
        })) {
      continue;
    }
    slots.finished_slots.insert_set(finished.run.slots);
    for (const KnownRun& known : runs) {
      if (known.continues_run(finished)) {
        slots.digested_slots.insert_set(known.run.slots);
      }
    }
  }
  return slots;
}

Result<RunPlan> plan_run(RunRequest request, const TargetRecords& records) {
  const SlotSet claimed_slots = find_claimed_slots(request.run_id, records);
  const std::vector<KnownRun> runs =
      list_runs(records, subtract_slots(records.slots, claimed_slots));
  RunPlan plan{.pending_slots = records.slots};
  if (request.resumes_run) {
    SLOTKV_RETURN_IF_ERROR(skip_finished_slots(request, runs, plan));
    add_resumed_sources(request, plan);
  } else if (!request.restarts_run) {
    SLOTKV_RETURN_IF_ERROR(check_first_run(request, runs));
  }
  if (!request.restarts_run) {
    SLOTKV_RETURN_IF_ERROR(check_no_repetition(request, records, runs, plan));
  }
  const SlotSet new_slots = subtract_slots(plan.pending_slots, claimed_slots);
  SLOTKV_RETURN_IF_ERROR(check_no_earlier_copy(request, records, new_slots));
  SLOTKV_RETURN_IF_ERROR(add_claims(request, records, new_slots, plan));
  return plan;
}

std::vector<SlotRun> plan_release(uint64_t run_id, const TargetRecords& records,
                                  const std::vector<SlotRun>& displaced_runs) {
  std::vector<SlotRun> runs = records.imports.runs;
  std::erase_if(runs, [&](const SlotRun& run) { return run.run_id == run_id && !run.is_done; });
  const SlotSet claimed_slots = find_claimed_slots(run_id, records);
  SlotSet shared_slots;
  for (const SlotRun& run : runs) {
    shared_slots.insert_set(run.slots);
  }
  for (SlotRun run : displaced_runs) {
    // A merging run may have published `shared_slots` since. A claim there still marks them as
    // unfinished, but loses its ID so that its run cannot commit.
    const SlotSet revoked_slots =
        run.is_done ? SlotSet{} : intersect_slots(claimed_slots, shared_slots);
    append_run(runs, run, subtract_slots(claimed_slots, revoked_slots));
    run.run_id = kLegacyRunId;
    append_run(runs, run, revoked_slots);
  }
  return runs;
}

Status check_claims(uint64_t run_id, const TargetRecords& records, const SlotSet& slots) {
  const SlotSet lost_slots = subtract_slots(slots, find_claimed_slots(run_id, records));
  if (lost_slots.is_empty()) {
    return {};
  }
  if (const std::vector<KnownRun> runs = list_runs(records, lost_slots); !runs.empty()) {
    return make_error("another run has taken over slots {}: {}", format_slots(lost_slots),
                      describe_run(runs.front()));
  }
  return make_error(
      "slots {} have lost their import records, as after FLUSHALL or the loss of their "
      "shard. Run the import again with --resume",
      format_slots(lost_slots));
}

Result<SlotSet> find_changed_slots(const RunRequest& request, const RunPlan& plan,
                                   uint64_t content_digest) {
  SlotSet changed_slots;
  for (const SlotRun& run : plan.skipped_runs) {
    const KnownRun known = decode_run(run);
    if (known.description->content_digest == content_digest) {
      continue;
    }
    if (!known.has_source_of(request)) {
      return refuse_resumption(known, "had another source, with other content", request, plan);
    }
    changed_slots.insert_set(run.slots);
  }
  return changed_slots;
}

SlotSet find_current_slots(const RunPlan& plan,
                           const std::function<uint64_t(const SlotSet&)>& compute_digest) {
  std::map<std::pair<uint64_t, uint64_t>, KnownRun> runs_by_priority;
  for (const SlotRun& run : plan.skipped_runs) {
    const KnownRun known = decode_run(run);
    runs_by_priority.try_emplace(known.get_priority(), known)
        .first->second.run.slots.insert_set(run.slots);
  }
  SlotSet current_slots;
  SlotSet accumulated_slots;
  for (const KnownRun& known : std::views::values(runs_by_priority)) {
    accumulated_slots.insert_set(known.run.slots);
    const uint64_t digest = known.description->content_digest;
    if (digest == compute_digest(known.run.slots) || digest == compute_digest(accumulated_slots)) {
      current_slots.insert_set(known.run.slots);
    }
  }
  return current_slots;
}

std::vector<FinishedSlots> list_finished_slots(const RunPlan& plan) {
  std::map<ReplicationOffsets, SlotSet> slots_by_offset;
  for (const SlotRun& run : plan.skipped_runs) {
    const RunDescription description = *decode_run(run).description;
    const DrainedOffset drained{description.drained_offset, description.write_call_count};
    slots_by_offset[{{description.replication_id, drained}}].insert_set(run.slots);
  }
  std::vector<FinishedSlots> finished;
  finished.reserve(slots_by_offset.size());
  for (const auto& [offsets, slots] : slots_by_offset) {
    finished.push_back({slots, offsets});
  }
  return finished;
}

}  // namespace slotkv::cli
