#pragma once

#include <mutex>
#include <thread>

#include "cli/backup/causal_cut.h"
#include "cli/backup/effect_splitter.h"
#include "cli/backup/stream_chunk.h"

namespace slotkv::cli {

// Reads the continuous stream of one primary into memory on a thread, until it is stopped or fails.
class ShardFeed {
 public:
  struct Progress {
    std::unique_ptr<Keyspace> copy;  // The state at the first mark, which has `start_time`.
    UnixTime start_time;
    bool has_recovered = false;
    std::vector<StreamBatch> batches;  // With all their effects.
    UnixTime end_time;                 // No later batch has this time or an earlier one.
    // The writes that had run at this instant have a time of at most `end_time` + 1 ms.
    MonotonicTime catch_up_time = MonotonicTime::min();
    // No later batch has an earlier commit time, on the local clock. See StreamStart::has_details.
    std::optional<MonotonicTime> end_commit_time;
    Status status;
  };

  ShardFeed(client::ConnectionOptions options, ShardId shard_id, Endpoint primary,
            uint64_t hash_seed);

  // Returns the copy and each batch only once.
  Progress take_progress();
  const Endpoint& get_primary() const { return primary_; }
  void request_stop() { thread_.request_stop(); }
  bool has_ended() const { return has_ended_; }

 private:
  Status read_stream(const client::ConnectionOptions& options, ShardId shard_id,
                     const std::stop_token& stop_token);
  Status handle_effect(const Effect& effect, std::string_view bytes);

  const Endpoint primary_;

  // Only for the thread.
  std::unique_ptr<Keyspace> copy_;  // Null from the first mark on.
  bool has_recovered_ = false;
  std::string unmarked_effects_;
  ClockMapping clock_mapping_;

  std::mutex mutex_;  // Guards the next two members.
  Progress progress_;
  size_t queued_bytes_ = 0;

  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace slotkv::cli
