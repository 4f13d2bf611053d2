#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "cli/backup/archive_index.h"
#include "cli/backup/effect_splitter.h"
#include "cli/backup/stream_chunk.h"
#include "transfer/job_records.h"

namespace slotkv::cli {

// Writes the continuous stream of one primary to its file on a thread, until it is stopped or
// fails.
class StreamRecorder {
 public:
  // Describes only what is durable.
  struct Progress {
    ArchivedStream stream;
    uint64_t copy_bytes = 0;  // The size of the file at the first mark.
    // The shards that the stream's slot statuses name.
    std::set<ShardId> slot_owner_ids;
    // At stream.times.end, the shard has no slot and no outcome of a transaction.
    bool is_drained = false;
    MonotonicTime catch_up_time;  // The start of the last read that has caught up.
    Status status;
    bool has_file_error = false;  // The cause of a failure is local, so a retry is futile.
  };

  StreamRecorder(FileSystem& directory, client::ConnectionOptions options, ShardId shard_id,
                 Endpoint primary);

  Progress get_progress() const;
  const Endpoint& get_primary() const { return primary_; }
  // The thread then reads one more chunk. The destructor waits for that unless has_ended.
  void request_stop() { thread_.request_stop(); }
  bool has_ended() const { return has_ended_; }

 private:
  Status record_stream(const std::stop_token& stop_token);
  Status record_chunk(File& file, const StreamChunk& chunk);
  Status handle_effect(const Effect& effect, std::string_view bytes);
  Status handle_mark(UnixTime time);
  void detect_event(const Effect& effect);
  Status record_file_status(Status status);
  void publish_progress();

  FileSystem& directory_;
  const client::ConnectionOptions options_;
  const Endpoint primary_;

  // Only for the thread.
  Progress progress_;
  EffectSplitter splitter_;
  Keyspace control_state_{/*hash_seed=*/0};  // At the last mark.
  uint64_t mark_count_ = 0;
  ByteBuffer unmarked_control_effects_;
  std::vector<StreamEvent> unmarked_events_;
  std::set<std::string> import_names_;
  JobNumber last_import_number_;  // Before the first mark.
  MonotonicTime read_start_time_;

  mutable std::mutex mutex_;
  Progress published_progress_;  // Guarded by `mutex_`.
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace slotkv::cli
