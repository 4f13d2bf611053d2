#include "cli/import/cutover.h"

#include "cli/console.h"
#include "util/slot_filter.h"

namespace slotkv::cli {

Status Cutover::pause_and_drain() {
  // Draining first keeps a replication backlog out of the pause.
  SLOTKV_RETURN_IF_ERROR(run_on_readers([](ShardReader& reader) -> Status {
    SLOTKV_RETURN_IF_ERROR(reader.drain_stream());
    return {};
  }));
  pause_time_ = read_monotonic_clock();
  SLOTKV_RETURN_IF_ERROR(run_on_readers(&ShardReader::pause_writes));
  SLOTKV_RETURN_IF_ERROR(run_on_readers(&ShardReader::spool_final_state));
  // confirm_pause detects any write that follows this verification.
  SLOTKV_RETURN_IF_ERROR(verify_finished_slots());
  // The fence precedes every commit, so it also holds if this process is killed.
  if (!options_.skips_fence) {
    SLOTKV_RETURN_IF_ERROR(run_on_readers(&ShardReader::fence_primary));
    is_fenced_ = true;
  }
  print_line("Cut-over: the source is paused and its replication stream is drained");
  is_spool_complete_ = true;
  return {};
}

Status Cutover::verify_finished_slots() {
  SlotSet stale_slots;
  std::string cause;
  for (const FinishedSlots& finished : finished_) {
    for (ShardReader& reader : readers_) {
      if (!reader.get_shard().slots.overlaps(finished.slots)) {
        continue;
      }
      if (const Status status = reader.verify_no_writes_since(finished.drained_offsets); !status) {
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
      "moved to the target, delete the keys of all imported slots there and add --restart",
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
  SLOTKV_RETURN_IF_ERROR(run_on_readers(&ShardReader::confirm_pause, slots));
  has_authorized_commit_ = true;
  return {};
}

Status Cutover::finish_cutover() {
  SLOTKV_RETURN_IF_ERROR(run_on_readers(&ShardReader::confirm_pause));
  print_line("Cut-over: finished {} ms after the pause began",
             (read_monotonic_clock() - *pause_time_) / 1ms);
  complete_fence();
  return {};
}

// An unreachable replica must neither delay nor prevent the commits.
void Cutover::complete_fence() {
  if (!is_fenced_) {
    print_warning(
        "the source is not fenced. It accepts writes again in {} s, and they are not copied",
        options_.pause_seconds);
    return;
  }
  std::ignore = run_on_readers([](ShardReader& reader) {
    if (const Status status = reader.fence_replicas(); !status) {
      print_warning(
          "cannot fence every replica of {}. Stop them, since a promoted one accepts writes: {}",
          format_endpoint(reader.get_shard().endpoint), status.get_error().message);
    }
    return Status{};
  });
  const std::string& url = options_.sources.front();
  print_line(
      "The source is fenced: move its clients. To undo that, run: slotkv unfence --from {}://{}",
      url.substr(0, url.find(':')), format_endpoint(readers_.front().get_shard().endpoint));
}

void Cutover::abandon_cutover(bool has_finished_slots) {
  if (!pause_time_) {
    return;
  }
  const bool keeps_pause = has_authorized_commit_ || has_finished_slots;
  const auto refuse_writes = [this](ShardReader& reader) -> Status {
    SLOTKV_RETURN_IF_ERROR(reader.pause_writes());
    return is_fenced_ ? reader.fence_primary() : Status{};
  };
  if (const Status status =
          keeps_pause ? run_on_readers(refuse_writes) : run_on_readers(&ShardReader::resume_writes);
      !status) {
    print_warning("cannot {} the source's pause: {}", keeps_pause ? "extend" : "end",
                  status.get_error().message);
  }
  if (keeps_pause) {
    print_warning(
        "the source stays paused, because slots may have been published. Run the import again. "
        "If the source has accepted a write since, empty the target's "
        "imported slots and add --restart");
    complete_fence();
  }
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
