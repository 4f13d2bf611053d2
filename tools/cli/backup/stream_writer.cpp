#include "cli/backup/stream_writer.h"

#include "cli/backup/stream_file.h"
#include "commands/cluster/cluster_settings.h"
#include "transfer/control_records.h"
#include "transfer/job_table.h"
#include "util/mirror_names.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

// The jobs of one `slotkv import` are named import-RUN-NUMBER.
std::string get_import_name(const std::string& job_id) {
  const bool is_job_of_run = job_id.starts_with("import-") && std::ranges::count(job_id, '-') == 2;
  return is_job_of_run ? job_id.substr(0, job_id.rfind('-')) : job_id;
}

// Returns the one of stream.slot_losses that has no end yet and is of the given kind, or null.
RestorablePeriod* find_open_loss(ArchivedStream& stream, bool is_incomplete_standby) {
  const auto loss = std::ranges::find_if(stream.slot_losses, [&](const RestorablePeriod& period) {
    return period.times.end == UnixTime::max() &&
           period.is_incomplete_standby() == is_incomplete_standby;
  });
  return loss == stream.slot_losses.end() ? nullptr : &*loss;
}

}  // namespace

StreamWriter::StreamWriter(File& file, ArchivedStream stream)
    : file_(file),
      progress_{std::move(stream)},
      file_bytes_(progress_.stream.file_bytes),
      mark_count_(progress_.stream.mark_count),
      has_mirror_owner_(mark_count_ > 0),
      is_mirror_incomplete_(find_open_loss(progress_.stream, /*is_incomplete_standby=*/true) !=
                            nullptr),
      was_incomplete_(is_mirror_incomplete_),
      last_catch_up_end_time_(progress_.stream.times.end) {
  for (const StreamEvent& event : progress_.stream.events) {
    if (event.kind == ArchiveEventKind::kImport) {
      import_names_.insert(event.name);
    }
  }
  if (mark_count_ > 0) {
    clock_mapping_.record_catch_up(progress_.stream.times.end, progress_.stream.end_commit_time);
  }
}

Status StreamWriter::write_chunk(const StreamChunk& chunk, MonotonicTime request_time) {
  ArchivedStream& stream = progress_.stream;
  const bool was_copying = mark_count_ == 0;
  SLOTKV_RETURN_IF_ERROR(
      splitter_.split_bytes(chunk.bytes, std::bind_front(&StreamWriter::handle_effect, this)));
  if (const Status status = write_output(); !status) {
    has_file_error_ = true;
    return status;
  }
  progress_.is_drained = chunk.shard_state.is_drained;
  if (was_copying) {
    stream.copy_bytes = stream.file_bytes;
    if (mark_count_ == 1 && progress_.is_drained) {
      stream.times.start -= kShardClockMargin;
    }
  }
  if (chunk.snapshot_time) {
    stream.times.end = std::max(stream.times.end, *chunk.snapshot_time);
    stream.end_commit_time = std::max(stream.end_commit_time, request_time);
    record_lost_slots(chunk.shard_state.lost_slots,
                      std::exchange(last_catch_up_end_time_, stream.times.end));
    clock_mapping_.record_catch_up(*chunk.snapshot_time, request_time);
  }
  return {};
}

Status StreamWriter::write_output() {
  const ByteBuffer output = std::exchange(output_, {});
  const size_t resumable_bytes = std::exchange(resumable_output_bytes_, 0);
  const uint64_t stream_id = progress_.stream.id;
  if (resumable_bytes > 0) {
    SLOTKV_RETURN_IF_ERROR(append_stream_blocks(
        file_, stream_id, output.get_view().substr(0, resumable_bytes), file_bytes_));
    SLOTKV_RETURN_IF_ERROR(file_.sync_data());
    progress_.stream.file_bytes = file_bytes_;
  }
  return append_stream_blocks(file_, stream_id, output.get_view().substr(resumable_bytes),
                              file_bytes_);
}

Status StreamWriter::handle_effect(const Effect& effect, std::string_view bytes) {
  if (const std::optional<StreamMark> mark = decode_stream_mark(effect)) {
    if (!mark->details) {
      return Error{"a mark of the backup stream is malformed"};
    }
    handle_mark(mark->time, *mark->details);
    return {};
  }
  output_.append(bytes);
  if (effect.kind == EffectKind::kSetSlotStatus && effect.status.owner) {
    progress_.slot_owner_ids.insert(effect.status.owner);
  }
  detect_event(effect);
  detect_standby_setting(effect);
  return {};
}

void StreamWriter::detect_standby_setting(const Effect& effect) {
  if ((effect.kind != EffectKind::kSetRecord && effect.kind != EffectKind::kDeleteRecord) ||
      !effect.name.starts_with(kCatalogRecordPrefix)) {
    return;
  }
  const auto is_setting = [&](std::string_view name) {
    return effect.name == format_text("{}{}{}", kCatalogRecordPrefix, kSettingKeyPrefix, name);
  };
  const auto decode_setting = [&] {
    const CatalogEntry entry = decode_value<CatalogEntry>(effect.value).value_or(CatalogEntry{});
    return std::string(get_setting_value(entry).value_or(""));
  };
  if (is_setting(kMirrorOwnerSetting)) {
    has_mirror_owner_ = !decode_setting().empty();
  } else if (is_setting(kMirrorIncompleteSetting)) {
    is_mirror_incomplete_ = decode_setting() == "yes";
  }
}

// A restore can end a shard up to kShardClockMargin before the chosen time.
void StreamWriter::record_incomplete_change(UnixTime time, bool is_incomplete) {
  if (is_incomplete) {
    progress_.stream.slot_losses.push_back({{time, UnixTime::max()}});
  } else {
    find_open_loss(progress_.stream, /*is_incomplete_standby=*/true)->times.end =
        time + kShardClockMargin;
  }
}

void StreamWriter::detect_event(const Effect& effect) {
  if (const std::optional<FlushRecord> flush = decode_flush_record(effect)) {
    timed_events_.push_back(
        {ArchiveEventKind::kFlush, /*name=*/"", flush->time, mark_count_, flush->command_id});
  } else if (effect.kind == EffectKind::kSetRecord && effect.name.starts_with(kEndedImportPrefix)) {
    if (const auto job = decode_value<EndedImport>(effect.value); job && job->is_committed) {
      if (mark_count_ == 0) {  // Of the imports in the copy, only the last may still be running.
        if (job->number < last_import_number_) {
          return;
        }
        last_import_number_ = job->number;
        import_names_.clear();
        untimed_events_.clear();
      }
      if (const auto [name, is_new] = import_names_.insert(get_import_name(job->id)); is_new) {
        untimed_events_.push_back(
            {.kind = ArchiveEventKind::kImport, .name = *name, .mark_count = mark_count_});
      }
    }
  }
}

void StreamWriter::handle_mark(UnixTime time, const MarkDetails& details) {
  ArchivedStream& stream = progress_.stream;
  const std::optional<MonotonicTime> measured_time =
      clock_mapping_.convert_commit_time(details.commit_time, time);
  const MonotonicTime commit_time =
      std::max(stream.end_commit_time, measured_time.value_or(stream.end_commit_time));
  // A restore orders an entry without a commit time by its shard time.
  const bool is_ordered = measured_time && commit_time - *measured_time <= kShardClockMargin;
  append_stream_mark({time, is_ordered ? std::optional(MarkDetails{commit_time}) : std::nullopt},
                     output_);
  for (StreamEvent& event : std::exchange(untimed_events_, {})) {
    event.time = time;
    timed_events_.push_back(std::move(event));
  }
  if (mark_count_++ == 0) {
    stream.times.start = time + kShardClockMargin;
  }
  if (const bool is_incomplete = has_mirror_owner_ && is_mirror_incomplete_;
      std::exchange(was_incomplete_, is_incomplete) != is_incomplete) {
    incomplete_changes_.emplace_back(time, is_incomplete);
  }
  if (!details.position) {
    return;
  }
  for (const auto& [change_time, is_incomplete] : std::exchange(incomplete_changes_, {})) {
    record_incomplete_change(change_time, is_incomplete);
  }
  resumable_output_bytes_ = output_.size();
  stream.position = details.position;
  stream.mark_count = mark_count_;
  stream.end_commit_time = commit_time;
  // Further writes may have the same time.
  stream.times.end = std::max(stream.times.end, time - 1ms);
  std::ranges::move(std::exchange(timed_events_, {}), std::back_inserter(stream.events));
}

// The slots have changed at an unknown time since `previous_end_time`.
void StreamWriter::record_lost_slots(const SlotSet& slots, UnixTime previous_end_time) {
  if (RestorablePeriod* loss = find_open_loss(progress_.stream, /*is_incomplete_standby=*/false)) {
    if (loss->lost_slots == slots) {
      return;
    }
    loss->times.end = progress_.stream.times.end;
  }
  if (!slots.is_empty()) {
    progress_.stream.slot_losses.push_back({{previous_end_time + 1ms, UnixTime::max()}, slots});
  }
}

}  // namespace slotkv::cli
