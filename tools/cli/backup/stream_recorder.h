#pragma once

#include <mutex>
#include <thread>

#include "cli/backup/stream_writer.h"

namespace slotkv::cli {

// Reads the resumable stream of one primary into its file on a thread, until it is stopped or
// fails.
class StreamRecorder {
 public:
  struct Progress : StreamProgress {
    MonotonicTime catch_up_time;  // The start of the last read that has caught up.
    Status status;
    bool has_file_error = false;  // The cause of a failure is local, so a retry is futile.
  };

  // Resumes `stream` if it has a position, and otherwise starts it with a copy. The position is
  // removed if it cannot be resumed. The archive's clock is the local monotonic one plus
  // `clock_offset`.
  StreamRecorder(FileSystem& directory, client::ConnectionOptions options, ArchivedStream stream,
                 Endpoint primary, Duration clock_offset);

  Progress get_progress() const;
  uint64_t get_stream_id() const { return initial_stream_.id; }
  const Endpoint& get_primary() const { return primary_; }
  // The thread then reads one more chunk. The destructor waits for that unless has_ended.
  void request_stop() { thread_.request_stop(); }
  // Afterwards neither the file nor the progress changes, although the thread may await a reply.
  void release_file();
  bool has_ended() const { return has_ended_; }

 private:
  Status record_stream(const std::stop_token& stop_token);
  Result<std::unique_ptr<File>> open_stream_file();
  Status record_chunk(StreamWriter& writer, const StreamChunk& chunk, MonotonicTime request_time);
  // Returns `cause`.
  Error end_resumption(Error cause);
  void update_progress(const std::function<void(Progress&)>& update);

  FileSystem& directory_;
  const client::ConnectionOptions options_;
  const ArchivedStream initial_stream_;
  const Endpoint primary_;
  const Duration clock_offset_;

  std::mutex file_mutex_;  // Held during each use of the file, and locked before `mutex_`.
  std::atomic<bool> is_file_released_ = false;
  mutable std::mutex mutex_;
  Progress progress_;  // Guarded by `mutex_`.
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace slotkv::cli
