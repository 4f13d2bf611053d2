#pragma once

#include <deque>

#include "cli/import/shard_reader.h"

namespace slotkv::cli {

// Ends a followed import: pauses and fences the source, completes the spool, and lets each job
// commit only while the source still equals the spool.
class Cutover {
 public:
  Cutover(const ImportOptions& options, std::deque<ShardReader>& readers,
          const std::vector<FinishedSlots>& finished)
      : options_(options), readers_(readers), finished_(finished) {}

  // The main thread calls these.
  Status pause_and_drain();
  // Fails unless the source shards of finished slots have accepted no write since they were
  // drained.
  Status verify_finished_slots();
  // Confirms, after the last commit, that the pause has held throughout.
  Status finish_cutover();
  // After a failure. Ends the pause and the fence, unless any slot may have been published.
  void abandon_cutover(bool has_finished_slots);

  // Any thread calls these.
  bool is_spool_complete() const { return is_spool_complete_; }
  // Of the source shards that own any of `slots`. The spool must be complete.
  ReplicationOffsets get_drained_offsets(const SlotSet& slots) const;
  Status authorize_commit(const SlotSet& slots);

 private:
  // Fences the replicas, and prints how long the source refuses writes.
  void complete_fence();
  // Runs `action` concurrently for the source shards that own any of `slots`.
  Status run_on_readers(const std::function<Status(ShardReader&)>& action,
                        const SlotSet& slots = {{kAllSlots}});

  const ImportOptions& options_;
  std::deque<ShardReader>& readers_;
  const std::vector<FinishedSlots>& finished_;
  std::optional<MonotonicTime> pause_time_;
  bool is_fenced_ = false;
  std::atomic<bool> is_spool_complete_ = false;
  std::atomic<bool> has_authorized_commit_ = false;
};

}  // namespace slotkv::cli
