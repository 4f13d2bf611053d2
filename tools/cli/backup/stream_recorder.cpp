#include "cli/backup/stream_recorder.h"

#include "cli/backup/stream_file.h"
#include "cli/random_id.h"
#include "commands/partial_flush.h"
#include "storage/transaction_table.h"
#include "transfer/job_table.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

// The jobs of one `slotkv import` are named import-RUN-NUMBER.
std::string get_import_name(const std::string& job_id) {
  const bool is_job_of_run = job_id.starts_with("import-") && std::ranges::count(job_id, '-') == 2;
  return is_job_of_run ? job_id.substr(0, job_id.rfind('-')) : job_id;
}

}  // namespace

StreamRecorder::StreamRecorder(FileSystem& directory, client::ConnectionOptions options,
                               ShardId shard_id, Endpoint primary)
    : directory_(directory),
      options_(std::move(options)),
      primary_(std::move(primary)),
      progress_{.stream = {.id = draw_random_id(), .shard_id = shard_id}},
      published_progress_(progress_),
      thread_([this](const std::stop_token& stop_token) {
        Status status = record_stream(stop_token);
        const std::scoped_lock lock(mutex_);
        published_progress_.status = std::move(status);
        published_progress_.has_file_error = progress_.has_file_error;
        has_ended_ = true;
      }) {}

StreamRecorder::Progress StreamRecorder::get_progress() const {
  const std::scoped_lock lock(mutex_);
  return published_progress_;
}

void StreamRecorder::publish_progress() {
  const std::scoped_lock lock(mutex_);
  published_progress_ = progress_;
}

Status StreamRecorder::record_file_status(Status status) {
  progress_.has_file_error = !status;
  return status;
}

Status StreamRecorder::record_stream(const std::stop_token& stop_token) {
  SLOTKV_ASSIGN_OR_RETURN(auto connection, client::Connection::open(primary_, options_));
  SLOTKV_ASSIGN_OR_RETURN(StreamStart start,
                          begin_continuous_stream(connection, progress_.stream.shard_id));
  progress_.stream.has_recovered = start.has_recovered;
  StreamChunk chunk = std::move(start.chunk);

  const auto file = directory_.open_file(progress_.stream.get_file_name(), {.should_create = true});
  SLOTKV_RETURN_IF_ERROR(record_file_status(file ? Status{} : file.get_error()));
  for (bool is_last_read = false; !is_last_read;) {
    SLOTKV_RETURN_IF_ERROR(record_chunk(**file, chunk));
    is_last_read = stop_token.stop_requested();
    wait_for_next_chunk(chunk);
    read_start_time_ = read_monotonic_clock();
    SLOTKV_ASSIGN_OR_RETURN(chunk, read_stream_chunk(connection));
  }
  return record_chunk(**file, chunk);
}

Status StreamRecorder::record_chunk(File& file, const StreamChunk& chunk) {
  ArchivedStream& stream = progress_.stream;
  if (!chunk.bytes.empty()) {
    SLOTKV_RETURN_IF_ERROR(record_file_status(append_stream_block(file, stream, chunk.bytes)));
    SLOTKV_RETURN_IF_ERROR(
        splitter_.split_bytes(chunk.bytes, std::bind_front(&StreamRecorder::handle_effect, this)));
    if (mark_count_ > 0) {
      SLOTKV_RETURN_IF_ERROR(record_file_status(file.sync_data()));
    }
  }
  if (mark_count_ > 0) {
    if (chunk.snapshot_time) {
      stream.times.end = std::max(stream.times.end, *chunk.snapshot_time);
      progress_.catch_up_time = read_start_time_;
    }
    publish_progress();
  }
  return {};
}

Status StreamRecorder::handle_effect(const Effect& effect, std::string_view bytes) {
  if (const std::optional<UnixTime> time = decode_mark(effect)) {
    return handle_mark(*time);
  }
  if (is_control_effect(effect)) {
    unmarked_control_effects_.append(bytes);
  }
  if (effect.kind == EffectKind::kSetSlotStatus && effect.status.owner) {
    progress_.slot_owner_ids.insert(effect.status.owner);
  }
  detect_event(effect);
  return {};
}

void StreamRecorder::detect_event(const Effect& effect) {
  const bool is_flush =
      effect.kind == EffectKind::kDeleteAllKeys ||
      (effect.kind == EffectKind::kSetRecord && effect.name == kPartialFlushRecordName);
  if (is_flush && mark_count_ > 0) {
    unmarked_events_.push_back({ArchiveEventKind::kFlush});
  } else if (effect.kind == EffectKind::kSetRecord && effect.name.starts_with(kEndedImportPrefix)) {
    if (const auto job = decode_value<EndedImport>(effect.value); job && job->is_committed) {
      if (mark_count_ == 0) {  // Of the imports in the copy, only the last may still be running.
        if (job->number < last_import_number_) {
          return;
        }
        last_import_number_ = job->number;
        import_names_.clear();
        unmarked_events_.clear();
      }
      if (const auto [name, is_new] = import_names_.insert(get_import_name(job->id)); is_new) {
        unmarked_events_.push_back({ArchiveEventKind::kImport, *name});
      }
    }
  }
}

Status StreamRecorder::handle_mark(UnixTime time) {
  SLOTKV_RETURN_IF_ERROR(control_state_.apply_effects(unmarked_control_effects_.get_view()));
  unmarked_control_effects_.clear();
  progress_.is_drained = control_state_.count_slots(SlotState::kAbsent) == kSlotCount &&
                         control_state_.get_transactions().count_outcomes() == 0;
  ArchivedStream& stream = progress_.stream;
  if (mark_count_ == 0) {
    stream.times.start = progress_.is_drained ? time : time + kShardClockMargin;
    progress_.copy_bytes = stream.file_bytes;
  }
  // Further writes may have the same time.
  stream.times.end = std::max(stream.times.end, time - 1ms);
  for (StreamEvent& event : std::exchange(unmarked_events_, {})) {
    event.time = time;
    event.mark_count = mark_count_;
    stream.events.push_back(std::move(event));
  }
  ++mark_count_;
  return {};
}

}  // namespace slotkv::cli
