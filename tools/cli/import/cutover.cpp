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

Status Cutover::finish_cutover(int64_t pause_seconds) {
  SLOTKV_RETURN_IF_ERROR(run_on_readers(&ShardReader::confirm_pause));
  print_line(
      "Cut-over: finished {} ms after the pause began. The source accepts writes again in {} s: "
      "fence it before then, and move its clients",
      (read_monotonic_clock() - *pause_time_) / 1ms, pause_seconds);
  return {};
}

void Cutover::abandon_cutover(bool has_finished_slots) {
  if (!pause_time_) {
    return;
  }
  const bool keeps_pause = has_authorized_commit_ || has_finished_slots;
  if (const Status status =
          run_on_readers(keeps_pause ? &ShardReader::pause_writes : &ShardReader::resume_writes);
      !status) {
    print_warning("cannot {} the source's pause: {}", keeps_pause ? "extend" : "end",
                  status.get_error().message);
  }
  if (keeps_pause) {
    print_warning(
        "the source stays paused, because slots may have been published. Run the import again "
        "before the pause ends. If the source has accepted a write since, empty the target's "
        "imported slots and add --restart");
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
