#pragma once

#include "commands/server_context.h"

namespace slotkv {

// Advances the backup streams of a node between its batches, and decides for how long the shard's
// members keep a ChangeHistory.
class BackupStreams {
 public:
  BackupStreams(NodeServices& node, Keyspace& keyspace) : node_(node), keyspace_(keyspace) {}

  // Runs before each batch, while the open batch is empty.
  void advance_streams(bool is_confirmed_primary);
  // Sets or deletes kRetainedChangesRecordName. Requires that the node can propose.
  void update_retention_record();
  bool has_streams() const;
  // The end of the pause of writes for the cut of an ordinary backup.
  MonotonicTime get_pause_end() const;

 private:
  NodeServices& node_;
  Keyspace& keyspace_;
  bool has_resumable_stream_ = false;
  // A while after the last resumable stream has ended, or after this node became the primary.
  MonotonicTime retention_end_time_;
};

}  // namespace slotkv
