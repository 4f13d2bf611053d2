#pragma once

#include <map>

#include "health/observer_clock.h"
#include "replication/local_log.h"
#include "replication/replication_config.h"
#include "replication/shard_messenger.h"
#include "replication/snapshot_sender.h"

namespace slotkv {

// Gives the log or a snapshot to recovering peers while the shard has no leader. After a reboot of
// the whole shard nobody can be elected until a second node has reached its floor this way.
class FetchResponder {
 public:
  FetchResponder(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
                 ShardMessenger& messenger)
      : config_(config), clock_(clock), log_(log), messenger_(messenger) {}

  void handle_request(const ShardPeer& sender, const FetchRequest& request);
  void handle_snapshot_reply(NodeId sender_id, const SnapshotReply& reply);
  void cancel_snapshots() { snapshots_.clear(); }

  void flush_output();
  MonotonicTime get_next_wakeup() const;

 private:
  struct SnapshotAttempts {
    IncarnationId incarnation;
    std::optional<SnapshotSender> sender;  // Absent after a failure.
    RetryBackoff backoff = kSnapshotBackoff;
  };

  void send_entries(const ShardPeer& recipient, LogPosition previous);
  void start_snapshot(const ShardPeer& recipient, LogPosition recipient_commit);

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  std::map<NodeId, SnapshotAttempts> snapshots_;
};

}  // namespace slotkv
