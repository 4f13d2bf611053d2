#pragma once

#include <deque>

#include "health/observer_clock.h"
#include "replication/local_log.h"
#include "replication/replication_config.h"
#include "replication/shard_messenger.h"
#include "replication/snapshot_reader.h"
#include "util/retry_backoff.h"

namespace slotkv {

// Between failed snapshots to one incarnation of a peer. Each attempt reads the state again.
inline constexpr Duration kMaxSnapshotRetryDelay = 5s;
inline constexpr RetryBackoff kSnapshotBackoff{50ms, kMaxSnapshotRetryDelay};

// Sends one snapshot to one incarnation of a peer: a chunk per iteration within a window, with
// retransmission of the missing chunks after a timeout.
class SnapshotSender {
 public:
  SnapshotSender(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
                 ShardMessenger& messenger, ShardPeer recipient, LogPosition recipient_commit);

  SnapshotOutcome get_outcome() const { return outcome_; }
  // If the transfer has ended, updates `backoff` and returns true.
  bool record_outcome(RetryBackoff& backoff) const;
  // The recipient will need the entries after this index, or after a later one.
  LogIndex get_resume_index() const;

  void handle_reply(const SnapshotReply& reply);
  void flush_output();
  MonotonicTime get_next_wakeup() const;

 private:
  void fail_transfer(std::string_view reason);
  bool can_read_chunk() const;
  Duration compute_read_interval() const;
  size_t select_chunk_size_factor() const;
  // `offset` counts from the first unacknowledged chunk. The one after the data is the metadata.
  void send_chunk(size_t offset);
  void retransmit_chunks();

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  ShardPeer recipient_;
  LogPosition missing_position_;
  ExchangeId transfer_id_;
  SnapshotReader reader_;
  std::deque<ByteBuffer> unacknowledged_;
  size_t unacknowledged_bytes_ = 0;
  uint64_t acknowledged_count_ = 0;
  uint64_t received_count_ = 0;
  bool has_sent_metadata_ = false;
  SnapshotOutcome outcome_ = SnapshotOutcome::kInProgress;
  MonotonicTime last_reply_time_;
  MonotonicTime retransmit_time_;
  MonotonicTime start_time_ = clock_.get_time();
  MonotonicTime last_read_time_ = start_time_;
};

}  // namespace slotkv
