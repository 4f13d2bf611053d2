#pragma once

#include <map>
#include <optional>

#include "health/observer_clock.h"
#include "replication/checkpoint_output.h"
#include "replication/checkpointer.h"
#include "replication/local_log.h"
#include "replication/replication_config.h"
#include "replication/shard_messenger.h"

namespace slotkv {

// Replaces the local state with a peer's snapshot, and writes it to disk as a checkpoint.
//
// It discards the state only if the log lacks a committed entry. Such a node cannot win an election
// and never has to refuse a vote to a node that can, so it does not keep the shard from electing.
class SnapshotReceiver {
 public:
  SnapshotReceiver(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
                   ShardMessenger& messenger, CheckpointOutput& output, Checkpointer& checkpointer,
                   DiskBudget& budget)
      : config_(config),
        clock_(clock),
        log_(log),
        messenger_(messenger),
        output_(output),
        checkpointer_(checkpointer),
        budget_(budget) {}

  bool is_receiving() const { return transfer_.outcome == SnapshotOutcome::kInProgress; }

  void handle_chunk(const ShardPeer& sender, const SnapshotChunk& chunk, std::string_view data);
  // Part of a chunk has arrived from `sender`.
  void handle_partial_chunk(const Endpoint& sender);
  // Installs the snapshot once its checkpoint is active, or abandons a failed transfer.
  void run_timers();
  void flush_output();

 private:
  struct BufferedChunk {
    ByteBuffer data;
    std::optional<CheckpointMetadata> metadata;
  };
  struct Transfer {
    ShardPeer sender;
    Term term;
    ExchangeId id;
    SnapshotOutcome outcome = SnapshotOutcome::kFailed;
    MonotonicTime last_chunk_time;
    std::map<uint64_t, BufferedChunk> buffered_chunks;  // By sequence number.
    uint64_t reported_count = 0;
    bool needs_reply = false;
  };

  bool is_superseded_by(const ShardPeer& sender, ExchangeId transfer_id) const;
  bool needs_snapshot(LogPosition missing_position) const;
  bool try_begin_transfer(const ShardPeer& sender, const SnapshotChunk& chunk);
  void consume_buffered_chunks();
  Status consume_chunk(BufferedChunk chunk);
  void end_transfer(SnapshotOutcome outcome);

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  CheckpointOutput& output_;
  Checkpointer& checkpointer_;
  DiskBudget& budget_;
  Transfer transfer_;  // The present or the last one.
};

}  // namespace slotkv
