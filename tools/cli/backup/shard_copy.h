#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "cli/backup/effect_spool.h"
#include "client/connection.h"

namespace slotkv::cli {

// Spools the backup stream of one primary on a thread: first the shard's state, and then its
// writes, until it is stopped or fails. All functions are for the thread that owns the object.
class ShardCopy {
 public:
  struct Progress {
    uint64_t expected_bytes = 0;  // The approximate size of the shard's keys and values.
    uint64_t spooled_bytes = 0;
    bool has_caught_up = false;  // At least once.
    Status status;
    bool has_spool_error = false;  // The cause of a failure is local, so a retry is futile.
  };

  ShardCopy(client::ConnectionOptions options, ShardId shard_id, Endpoint primary,
            std::filesystem::path spool_directory, Duration reply_timeout);

  Progress get_progress() const;
  void request_stop() { thread_.request_stop(); }

  // The remaining functions require has_caught_up.

  // A second connection to the primary, on which no chunk delays a command.
  client::Connection& get_control_connection() { return *control_connection_; }
  // Does nothing if it is open. The node's idle timeout closes it during a long copy.
  Status open_control_connection();
  const std::string& get_stream_id() const { return stream_id_; }
  Result<std::unique_ptr<Keyspace>> build_control_state(uint64_t end_offset) const;
  // Stops the copy.
  std::unique_ptr<EffectSpool> take_spool();

 private:
  Status copy_stream(const std::stop_token& stop_token);
  Status spool_chunk(std::string_view bytes, bool is_caught_up);
  // Returns the `status` of an operation on the spool. Requires the lock.
  Status record_spool_status(Status status);

  client::ConnectionOptions options_;
  ShardId shard_id_;
  Endpoint primary_;
  std::filesystem::path spool_directory_;
  Duration reply_timeout_;
  std::unique_ptr<client::Connection> control_connection_;
  std::string stream_id_;

  mutable std::mutex mutex_;  // Guards the next two members.
  Progress progress_;
  std::unique_ptr<EffectSpool> spool_;

  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace slotkv::cli
