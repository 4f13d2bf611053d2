#pragma once

#include "node/commit_pipeline.h"
#include "replication/state_machine.h"
#include "storage/keyspace.h"

namespace slotkv {

// Presents the keyspace to the replicated log, and tells the commit pipeline what the log decides.
class KeyspaceStateMachine : public StateMachine {
 public:
  KeyspaceStateMachine(const ReplicationConfig& config, Keyspace& keyspace,
                       CommitPipeline& pipeline)
      : config_(config), keyspace_(keyspace), pipeline_(pipeline) {}

  void confirm_proposal(const LogEntry& entry) override;
  Status apply_entry(const LogEntry& entry) override;
  void roll_back_proposals() override;
  uint64_t get_state_bytes() const override;
  std::unique_ptr<SnapshotSource> open_snapshot(FormatVersion format_version) override;
  void clear_state() override;
  Status apply_snapshot_chunk(std::string_view chunk) override;

 private:
  const ReplicationConfig& config_;
  Keyspace& keyspace_;
  CommitPipeline& pipeline_;
};

}  // namespace slotkv
