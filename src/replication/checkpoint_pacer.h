#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "util/clock.h"

namespace slotkv {

// Times and sizes the chunks of one checkpoint. The copy keeps ahead of the log, and otherwise
// leaves the disk idle half of the time. While other nodes of the server write, it runs in small
// chunks and only as fast as their turns require. See journal/disk-tail.md.
class CheckpointPacer {
 public:
  // Running totals.
  struct Progress {
    uint64_t copied_bytes = 0;
    uint64_t own_log_bytes = 0;
    uint64_t other_log_bytes = 0;  // Of the other nodes of this server.
  };
  struct Options {
    size_t chunk_bytes = 0;
    uint64_t state_bytes = 0;
    uint64_t max_log_bytes = 0;
  };

  CheckpointPacer(const Options& options, const Progress& start, MonotonicTime now);

  // The result may be in the past.
  MonotonicTime get_next_chunk_time(const Progress& progress) const;
  // Records that a chunk is read at `now`, and returns its size.
  size_t begin_chunk(const Progress& progress, MonotonicTime now);
  // Reports that every chunk so far has been written.
  void finish_chunks(MonotonicTime now);
  // For a checkpoint that an operator waits for, or that must free disk space.
  void stop_yielding() { may_yield_ = false; }

 private:
  // The bytes by which the copy is behind the logs.
  uint64_t count_overdue_bytes(const Progress& progress) const;
  bool is_yielding(MonotonicTime now) const { return may_yield_ && now < yield_end_time_; }

  Options options_;
  Progress start_;
  uint64_t other_log_bytes_ = 0;  // As of the last chunk.
  bool may_yield_ = true;
  MonotonicTime yield_end_time_;
  std::optional<MonotonicTime> chunk_start_time_;  // Of the last chunk, until it is written.
  MonotonicTime pause_end_time_;
};

}  // namespace slotkv
