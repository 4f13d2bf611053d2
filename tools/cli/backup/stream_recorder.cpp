#include "cli/backup/stream_recorder.h"

namespace slotkv::cli {
namespace {

Error make_release_error() { return {"another connection has taken over the stream"}; }

}  // namespace

StreamRecorder::StreamRecorder(FileSystem& directory, client::ConnectionOptions options,
                               ArchivedStream stream, Endpoint primary, Duration clock_offset)
    : directory_(directory),
      options_(std::move(options)),
      initial_stream_(std::move(stream)),
      primary_(std::move(primary)),
      clock_offset_(clock_offset),
      progress_{{initial_stream_}},
      thread_([this](const std::stop_token& stop_token) {
        const Status status = record_stream(stop_token);
        update_progress([&](Progress& progress) { progress.status = status; });
        has_ended_ = true;
      }) {}

StreamRecorder::Progress StreamRecorder::get_progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

void StreamRecorder::update_progress(const std::function<void(Progress&)>& update) {
  const std::scoped_lock lock(mutex_);
  if (!is_file_released_) {
    update(progress_);
  }
}

void StreamRecorder::release_file() {
  const std::scoped_lock lock(file_mutex_, mutex_);
  is_file_released_ = true;
}

Error StreamRecorder::end_resumption(Error cause) {
  update_progress([](Progress& progress) { progress.stream.position.reset(); });
  return make_error("{}, so the shard must be copied again", cause.message);
}

Status StreamRecorder::record_stream(const std::stop_token& stop_token) {
  SLOTKV_ASSIGN_OR_RETURN(auto connection, client::Connection::open(primary_, options_));
  MonotonicTime request_time = read_monotonic_clock();
  SLOTKV_ASSIGN_OR_RETURN(
      std::optional<StreamStart> start,
      begin_resumable_stream(connection, initial_stream_.shard_id, initial_stream_.position));
  if (!start) {
    return end_resumption(make_error("the primary does not have the log after index {}",
                                     initial_stream_.position.value_or(LogPosition{}).index.value));
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, open_stream_file());
  ArchivedStream stream = initial_stream_;
  stream.has_recovered = start->has_recovered;
  StreamWriter writer(*file, std::move(stream));
  StreamChunk chunk = std::move(start->chunk);
  for (bool is_last_chunk = false;;) {
    SLOTKV_RETURN_IF_ERROR(
        sample_node_clock(connection, writer.get_clock_mapping(), clock_offset_));
    SLOTKV_RETURN_IF_ERROR(record_chunk(writer, chunk, request_time));
    if (is_last_chunk) {
      return {};
    }
    is_last_chunk = stop_token.stop_requested();
    wait_for_next_chunk(chunk);
    request_time = read_monotonic_clock();
    SLOTKV_ASSIGN_OR_RETURN(chunk, read_stream_chunk(connection));
  }
}

Result<std::unique_ptr<File>> StreamRecorder::open_stream_file() {
  const std::scoped_lock lock(file_mutex_);
  if (is_file_released_) {
    return make_release_error();
  }
  const std::string name = initial_stream_.get_file_name();
  const bool is_new = !initial_stream_.position;
  Result<std::unique_ptr<File>> file = directory_.open_file(name, {.should_create = is_new});
  if (is_new) {
    update_progress([&](Progress& progress) {
      progress.has_file_error = !file;
      progress.status = file ? Status{} : file.get_error();
    });
    return file;
  }
  if (!file) {
    return end_resumption(file.get_error());
  }
  if (const Result<uint64_t> size = (*file)->get_size();
      !size || *size < initial_stream_.file_bytes) {
    return end_resumption(make_error("{} is truncated", name));
  }
  return file;
}

Status StreamRecorder::record_chunk(StreamWriter& writer, const StreamChunk& chunk,
                                    MonotonicTime request_time) {
  const std::scoped_lock lock(file_mutex_);
  if (is_file_released_) {
    return make_release_error();
  }
  Status status = writer.write_chunk(chunk, request_time + clock_offset_);
  update_progress([&](Progress& progress) {
    progress.has_file_error = writer.has_file_error();
    if (!status) {
      progress.status = status;
      progress.stream.position.reset();  // The same bytes would fail again.
      return;
    }
    static_cast<StreamProgress&>(progress) = writer.get_progress();
    progress.catch_up_time = chunk.snapshot_time ? request_time : progress.catch_up_time;
  });
  return status;
}

}  // namespace slotkv::cli
