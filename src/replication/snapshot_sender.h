#pragma once

#include <deque>

#include "replication/replication_context.h"
#include "replication/snapshot_reader.h"

namespace slotkv {

// Sends one snapshot to one incarnation of a peer: a chunk per iteration within a window, with
// retransmission of the missing chunks after a timeout.
class SnapshotSender {
 public:
  SnapshotSender(ReplicationContext& context, ShardPeer recipient, LogPosition recipient_commit);

  SnapshotOutcome get_outcome() const { return outcome_; }
  IncarnationId get_recipient_incarnation() const { return recipient_.incarnation; }
  // The recipient will need the entries after this index, or after a later one.
  LogIndex get_resume_index() const;

  void handle_reply(const SnapshotReply& reply);
  void flush_output();
  MonotonicTime get_next_wakeup() const;

 private:
  bool can_read_chunk() const;
  // `offset` counts from the first unacknowledged chunk. The one after the data is the metadata.
  void send_chunk(size_t offset);
  void retransmit_chunks();

  ReplicationContext& context_;
  ShardPeer recipient_;
  LogPosition missing_position_;
  ExchangeId transfer_id_;
  SnapshotReader reader_;
  std::deque<ByteBuffer> unacknowledged_;
  uint64_t acknowledged_count_ = 0;
  uint64_t received_count_ = 0;
  bool has_sent_metadata_ = false;
  SnapshotOutcome outcome_ = SnapshotOutcome::kInProgress;
  MonotonicTime last_reply_time_;
  MonotonicTime retransmit_time_;
};

}  // namespace slotkv
