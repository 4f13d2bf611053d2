#pragma once

#include <deque>

#include "cli/import/shard_reader.h"
#include "cli/import/source_members.h"

namespace slotkv::cli {

// Ends a followed import: pauses and fences the source, completes the spool, and lets each job
// commit only while the source still equals the spool.
//
// Other runs may rely on the same pause and fence, and the source cannot tell whose they are. So a
// run never ends either. Until its first commit it sets no fence, and only renews a short pause.
class Cutover {
 public:
  Cutover(const ImportOptions& options, std::deque<ShardReader>& readers, SourceMembers members,
          std::vector<FinishedSlots> finished)
      : options_(options),
        readers_(readers),
        members_(std::move(members)),
        finished_(std::move(finished)) {}

  // The main thread calls these.
  // Reports before the copy what would fail the cut-over.
  Status verify_source();
  // Runs periodically until pause_and_drain.
  Status observe_source();
  Status pause_and_drain();
  // Confirms, after the last commit, that the pause has held throughout.
  Status finish_cutover();
  // After a failure. Waits for the end of the pause, unless any slot may have been published.
  void abandon_cutover(bool has_finished_slots);

  // Any thread calls these.
  bool is_spool_complete() const { return is_spool_complete_; }
  // Of the source shards that own any of `slots`. The spool must be complete.
  ReplicationOffsets get_drained_offsets(const SlotSet& slots) const;
  Status authorize_commit(const SlotSet& slots);

 private:
  // Fails unless the source shards of finished slots have accepted no write since they were
  // drained.
  Status verify_finished_slots();
  Status begin_short_pause();
  void stop_pause_renewals();
  // Verifies the whole source, and then makes it refuse writes also if this process is killed. Only
  // the first call runs.
  Status prepare_first_commit();
  Status refuse_writes();
  // Extends the pause of the source shards of `slots`, and fails unless it has held.
  Status confirm_pause(const SlotSet& slots);
  // Prints how long the source refuses writes.
  void print_fence_state() const;
  // Runs `action` concurrently for the source shards that own any of `slots`.
  Status run_on_readers(const std::function<Status(ShardReader&)>& action,
                        const SlotSet& slots = {{kAllSlots}});

  const ImportOptions& options_;
  std::deque<ShardReader>& readers_;
  SourceMembers members_;
  std::vector<FinishedSlots> finished_;
  MonotonicTime next_discovery_time_;
  std::optional<MonotonicTime> pause_time_;
  std::atomic<bool> is_spool_complete_ = false;

  TaskGroup pause_renewals_;
  std::atomic<bool> should_renew_pause_ = true;

  std::once_flag first_commit_flag_;
  Status first_commit_status_;
  bool has_authorized_commit_ = false;
  bool is_fenced_ = false;
};

}  // namespace slotkv::cli
