#include "cli/import/cutover.h"

#include "cli/console.h"
#include "cli/import/source_url.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

// The source resumes this long after a cut-over has failed before its first commit. A run that
// stalls for longer finds the source's writes, and fails.
constexpr Milliseconds kShortPause = 5s;
constexpr Duration kPauseRenewalInterval = 200ms;
constexpr Duration kDiscoveryInterval = 1s;

Milliseconds get_short_pause(const ImportOptions& options) {
  return std::min<Milliseconds>(kShortPause, options.pause_seconds * 1s);
}

}  // namespace

Status Cutover::verify_source() {
  SLOTKV_RETURN_IF_ERROR(verify_finished_slots());
  return members_.prepare_cutover();
}

void Cutover::observe_source() {
  if (read_monotonic_clock() >= next_discovery_time_) {
    members_.discover_replicas();
    next_discovery_time_ = read_monotonic_clock() + kDiscoveryInterval;
  }
}

Status Cutover::pause_and_drain() {
  // This keeps most failures, and the timeouts of unreachable nodes, out of the pause.
  SLOTKV_RETURN_IF_ERROR(members_.prepare_cutover());
  // Draining first keeps a replication backlog out of the pause.
  SLOTKV_RETURN_IF_ERROR(run_on_readers([](ShardReader& reader) -> Status {
    SLOTKV_RETURN_IF_ERROR(reader.drain_stream());
    return {};
  }));
  pause_time_ = read_monotonic_clock();
  SLOTKV_RETURN_IF_ERROR(begin_short_pause());
  SLOTKV_RETURN_IF_ERROR(run_on_readers(&ShardReader::spool_final_state));
  // confirm_final_state detects any write that follows this verification.
  SLOTKV_RETURN_IF_ERROR(verify_finished_slots());
  print_line("Cut-over: the source is paused and its replication stream is drained");
  is_spool_complete_ = true;
  return {};
}

Status Cutover::begin_short_pause() {
  const Milliseconds duration = get_short_pause(options_);
  SLOTKV_RETURN_IF_ERROR(
      run_on_readers([&](ShardReader& reader) { return reader.pause_writes(duration); }));
  for (ShardReader& reader : readers_) {
    pause_renewals_.start_task([this, &reader, duration] {
      MonotonicTime renewal_time = read_monotonic_clock() + kPauseRenewalInterval;
      for (; should_renew_pause_; std::this_thread::sleep_for(5ms)) {
        if (read_monotonic_clock() >= renewal_time) {
          std::ignore = reader.pause_writes(duration);  // confirm_final_state detects a gap.
          renewal_time = read_monotonic_clock() + kPauseRenewalInterval;
        }
      }
      return Status{};
    });
  }
  return {};
}

void Cutover::stop_pause_renewals() {
  should_renew_pause_ = false;
  std::ignore = pause_renewals_.join_tasks();
}

Status Cutover::verify_finished_slots() {
  SlotSet stale_slots;
  std::string cause;
  for (const FinishedSlots& finished : finished_) {
    for (ShardReader& reader : readers_) {
      if (!reader.get_shard().slots.overlaps(finished.slots)) {
        continue;
      }
      if (const Status status = reader.verify_no_writes_since(finished, target_); !status) {
        cause = reader.add_endpoint(status).get_error().message;
        stale_slots.insert_set(intersect_slots(finished.slots, reader.get_shard().slots));
      }
    }
  }
  if (stale_slots.is_empty()) {
    return {};
  }
  // --restart imports every slot again, and any key left in the target would win.
  return make_error(
      "slots {}, which an earlier run has published, may be stale: {}. Unless clients have already "
      "moved to the target, delete the keys of all imported slots there, and replace --resume by "
      "--restart",
      format_slot_set(stale_slots), cause);
}

ReplicationOffsets Cutover::get_drained_offsets(const SlotSet& slots) const {
  ReplicationOffsets offsets;
  for (const ShardReader& reader : readers_) {
    if (reader.get_shard().slots.overlaps(slots)) {
      offsets.insert(reader.get_final_offset());
    }
  }
  return offsets;
}

Status Cutover::authorize_commit(const SlotSet& slots) {
  std::call_once(first_commit_flag_, [this] { first_commit_status_ = prepare_first_commit(); });
  SLOTKV_RETURN_IF_ERROR(first_commit_status_);
  return confirm_final_state(slots);
}

Status Cutover::prepare_first_commit() {
  SLOTKV_RETURN_IF_ERROR(members_.verify_topology());
  SLOTKV_RETURN_IF_ERROR(run_on_readers(&ShardReader::confirm_final_state));
  has_begun_fence_ = true;
  SLOTKV_RETURN_IF_ERROR(members_.fence_members());
  SLOTKV_RETURN_IF_ERROR(confirm_final_state());
  stop_pause_renewals();
  members_.resume_fenced_members();
  return {};
}

Status Cutover::confirm_final_state(const SlotSet& slots) {
  const auto confirm_shard = [this](ShardReader& reader) -> Status {
    if (options_.skips_fence) {
      SLOTKV_RETURN_IF_ERROR(reader.pause_writes(options_.pause_seconds * 1s));
    }
    return reader.confirm_final_state();
  };
  return run_on_readers(confirm_shard, slots);
}

// The second fence covers the nodes that have joined or restarted since the first.
Status Cutover::finish_cutover() {
  SLOTKV_RETURN_IF_ERROR(authorize_commit({{kAllSlots}}));
  SLOTKV_RETURN_IF_ERROR(members_.fence_members());
  SLOTKV_RETURN_IF_ERROR(confirm_final_state());
  SLOTKV_RETURN_IF_ERROR(run_on_readers(
      [this](ShardReader& reader) { return reader.verify_late_deletions(target_); }));
  print_line("Cut-over: finished {} ms after the pause began",
             (read_monotonic_clock() - *pause_time_) / 1ms);
  if (options_.skips_fence) {
    print_warning(
        "the source is not fenced. It accepts writes again in {} s, and they are not copied",
        options_.pause_seconds);
    return {};
  }
  print_line("The source is fenced: move its clients. To undo that, run: {}",
             format_unfence_command());
  print_line("Fenced nodes: {}. Stop any other server that has replicated the source",
             members_.format_fenced_members());
  print_line(
      "If a node's command line has --min-replicas-to-write or --min-replicas-max-lag, remove the "
      "flag: a restart with it ends its fence");
  return {};
}

std::string Cutover::format_unfence_command() const {
  const std::string& url = options_.sources.front();
  // A certificate may have only the host name in `url`, which the import has already parsed.
  return format_text("slotkv unfence --from {}://{}", url.substr(0, url.find(':')),
                     format_endpoint(parse_source_url(url)->endpoint));
}

void Cutover::abandon_cutover(bool has_finished_slots) {
  if (!pause_time_) {
    return;
  }
  stop_pause_renewals();
  if (!has_begun_fence_ && !(has_finished_slots && options_.skips_fence)) {
    const Milliseconds duration = get_short_pause(options_);
    print_line("Cut-over: abandoned. This run's pause of the source ends in {} s", duration / 1s);
    std::this_thread::sleep_for(duration);
    return;
  }
  if (const Status status = options_.skips_fence ? members_.fence_members() : Status{}; !status) {
    print_warning("cannot extend the source's pause: {}", status.get_error().message);
  }
  print_warning(
      "the source stays {}, because slots may have been published. Run the import with --resume, "
      "or go "
      "back to the source with: {}",
      options_.skips_fence ? format_text("paused for {} s", options_.pause_seconds) : "fenced",
      format_unfence_command());
}

Status Cutover::run_on_readers(const std::function<Status(ShardReader&)>& action,
                               const SlotSet& slots) {
  TaskGroup tasks;
  for (ShardReader& reader : readers_) {
    if (reader.get_shard().slots.overlaps(slots)) {
      tasks.start_task([&] { return reader.add_endpoint(action(reader)); });
    }
  }
  return tasks.join_tasks();
}

}  // namespace slotkv::cli
