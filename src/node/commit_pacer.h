#pragma once

#include <optional>

#include "node/batch_pacer.h"
#include "wal/log_entry.h"

namespace slotkv {

// A primary's log indexes, and the totals of its work.
struct CommitProgress {
  LogIndex last_index;
  LogIndex commit_index;
  uint64_t write_count = 0;  // Its own completed log writes.
  Duration write_duration{};
  uint64_t request_count = 0;
};

// Times a primary's batches by its commits. Otherwise clients that wait for their replies form
// groups whose log writes alternate, and each group waits for the other's write before its own.
//
// The next batch waits for the commit of the previous one, and then a quarter of a log write for
// the clients that were just answered. The first wait is bounded by a few log writes too, so long
// network round trips still overlap. There is no wait for a single connection, or while a log
// write serves very few or very many requests. See journal/closed-loops.md.
class CommitPacer {
 public:
  // Call it after each iteration. `progress` is absent unless the node is a primary.
  void record_progress(const std::optional<CommitProgress>& progress, MonotonicTime now);
  // Then report the iteration's batch, unless it is empty. An `interval` of zero disables pacing.
  void record_batch(const BatchSummary& batch, Duration interval);

  // The time until which clients wait, unless a commit changes it.
  MonotonicTime get_next_batch_time() const { return next_batch_time_; }

 private:
  void update_averages(const CommitProgress& progress);
  bool should_delay_after(const BatchSummary& batch) const;

  std::optional<CommitProgress> sampled_progress_;  // As of the last completed log write.
  // Moving averages for one log write.
  Duration write_duration_{};
  double request_count_ = 0;

  int concurrency_credit_ = 0;  // The batches for which connections still count as concurrent.
  std::optional<LogIndex> uncommitted_index_;  // The last index, unless it is committed.
  std::optional<LogIndex> awaited_index_;
  Duration delay_after_commit_{};
  MonotonicTime next_batch_time_;
};

}  // namespace slotkv
