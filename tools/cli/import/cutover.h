#pragma once

#include <deque>

#include "cli/import/shard_reader.h"

namespace slotkv::cli {

// Ends a followed import: pauses the source, completes the spool, and lets each job commit only
// while the source still equals the spool.
class Cutover {
 public:
  explicit Cutover(std::deque<ShardReader>& readers) : readers_(readers) {}

  // The main thread calls these.
  Status pause_and_drain();
  // Confirms, after the last commit, that the pause has held throughout.
  Status finish_cutover(int64_t pause_seconds);
  // After a failure. Ends the pause, unless any slot may have been published.
  void abandon_cutover(bool has_finished_slots);

  // Any thread calls these.
  bool is_spool_complete() const { return is_spool_complete_; }
  Status authorize_commit(const SlotSet& slots);

 private:
  // Runs `action` concurrently for the source shards that own any of `slots`.
  Status run_on_readers(const std::function<Status(ShardReader&)>& action,
                        const SlotSet& slots = {{kAllSlots}});

  std::deque<ShardReader>& readers_;
  std::optional<MonotonicTime> pause_time_;
  std::atomic<bool> is_spool_complete_ = false;
  std::atomic<bool> has_authorized_commit_ = false;
};

}  // namespace slotkv::cli
