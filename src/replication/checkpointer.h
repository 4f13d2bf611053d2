#pragma once

#include <optional>

#include "replication/checkpoint_output.h"
#include "replication/replication_context.h"
#include "replication/snapshot_reader.h"

namespace slotkv {

// Decides when to checkpoint the local state, and copies it to disk one chunk per iteration.
class Checkpointer {
 public:
  Checkpointer(ReplicationContext& context, CheckpointOutput& output)
      : context_(context), output_(output) {}

  void request_checkpoint() { requested_index_ = context_.log.get_state_position().index; }
  // Releases the CheckpointOutput. Fails if the file is already being synced or activated.
  bool try_cancel();

  void flush_output();
  MonotonicTime get_next_wakeup() const;

 private:
  bool should_start() const;
  bool can_read_chunk() const;
  void advance_copy();
  void close_checkpoint();

  ReplicationContext& context_;
  CheckpointOutput& output_;
  std::optional<SnapshotReader> reader_;  // Present while this object uses `output_`.
  LogIndex requested_index_;
  MonotonicTime retry_time_ = MonotonicTime::min();
};

}  // namespace slotkv
