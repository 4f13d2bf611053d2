#pragma once

#include <deque>

#include "cli/import/shard_reader.h"
#include "cli/import/source_members.h"

namespace slotkv::cli {

// Ends a followed import. A short pause of the source's primaries holds their state while the spool
// is completed. Before the first commit, every node of the source is fenced, and the final offsets
// are confirmed after that. The pause then ends, so that the source refuses the writes that it has
// held. Each job commits only while the source still equals the spool.
//
// Other runs may rely on the same fence, and the source cannot tell whose it is. So a run never
// ends a fence, and sets none until only its commits remain.
class Cutover {
 public:
  Cutover(const ImportOptions& options, TargetCluster& target, std::deque<ShardReader>& readers,
          SourceMembers members, std::vector<FinishedSlots> finished)
      : options_(options),
        target_(target),
        readers_(readers),
        members_(std::move(members)),
        finished_(std::move(finished)) {}

  // The main thread calls these.
  // Reports before the copy what would fail the cut-over.
  Status verify_source();
  // Runs periodically until pause_and_drain.
  void observe_source();
  Status pause_and_drain();
  // Confirms, after the last commit, that the source has refused writes throughout.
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
  // Fails unless the source shards of `slots` have refused writes. Extends any long pause.
  Status confirm_final_state(const SlotSet& slots = {{kAllSlots}});
  std::string format_unfence_command() const;
  // Runs `action` concurrently for the source shards that own any of `slots`.
  Status run_on_readers(const std::function<Status(ShardReader&)>& action,
                        const SlotSet& slots = {{kAllSlots}});

  const ImportOptions& options_;
  TargetCluster& target_;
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
  bool has_begun_fence_ = false;
};

}  // namespace slotkv::cli
