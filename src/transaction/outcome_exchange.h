#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "storage/keyspace.h"
#include "storage/transaction_table.h"
#include "topology/cluster_map.h"
#include "transaction/outcome_messages.h"
#include "transaction/replica_drains.h"
#include "util/peer_sender.h"

namespace slotkv {

// The node's situation during one batch.
struct ExchangeEnvironment {
  MonotonicTime now;
  UnixTime shard_time;
  ShardId shard_id;
  NodeId node_id;
  uint64_t primary_term = 0;  // Zero unless this node serves as the primary.
  bool can_propose = false;
};

// Resolves prepares. As a decider, a primary sends its outboxes. As a participant, it applies the
// outcomes that it receives, and asks for those that are late. Its own state only saves messages.
class OutcomeExchange {
 public:
  // `confirmed_peers` holds each message until its batch is committed. `peers` sends at once.
  OutcomeExchange(Keyspace& keyspace, const ClusterMap& cluster_map, PeerSender& confirmed_peers,
                  PeerSender& peers)
      : keyspace_(keyspace),
        table_(keyspace.get_transactions()),
        cluster_map_(cluster_map),
        confirmed_peers_(confirmed_peers),
        peers_(peers) {}

  static bool is_own_message(std::string_view bytes) {
    return bytes.starts_with(kOutcomeMessagePrefix);
  }
  // A primary queues the message for its next batch. Another node relays or drops it.
  void receive_message(std::string_view bytes);

  // Precedes the requests of each batch, so that they find the locks released.
  void begin_batch(const ExchangeEnvironment& environment);
  // Follows them, and sends the new outcomes, or a replica's requests for drains.
  void finish_batch();
  MonotonicTime get_next_wakeup() const;

 private:
  struct PeerState {
    OutcomeSequence sent_sequence;
    OutcomeSequence probed_trim;  // The outbox's trimmed_sequence at the last probe.
    MonotonicTime relay_end_time = MonotonicTime::min();    // Until then, messages take all paths.
    MonotonicTime progress_time = MonotonicTime::min();     // When an outcome was last applied.
    MonotonicTime gap_request_time = MonotonicTime::min();  // No gap is reported before it.
    bool is_probe_unanswered = false;
    OutcomeSequence retransmitted_sequence;  // The end of the last retransmission.
    MonotonicTime retransmission_time = MonotonicTime::min();  // When that counts as lost.
  };
  struct Transmission {
    OutcomeSequence last_sequence;
    size_t byte_count = 0;
  };
  struct AppliedCommit {
    ShardId decider_id;
    OutcomeSequence sequence;
    TransactionId id;
  };

  void begin_term();
  void poll_peers();
  void send_message(ShardId recipient_id, decltype(OutcomeMessage::body) body);
  void use_all_paths(ShardId shard_id);

  void request_drains();
  void handle_message(ShardId shard_id, const DrainRequest& request);

  // The decider's side.
  void handle_message(ShardId participant_id, const InboxStatus& status);
  void abort_undecided_prepares(ShardId participant_id, std::span<const OverduePrepare> prepares);
  void retransmit_outcomes(ShardId participant_id, OutcomeSequence applied_sequence);
  Transmission send_outcomes(ShardId participant_id, OutcomeSequence after, bool needs_status,
                             size_t target_bytes = SIZE_MAX);
  void probe_participant(ShardId participant_id, const TransactionTable::Peer& peer);

  // The participant's side, in outcome_exchange_participant.cpp.
  void handle_message(ShardId decider_id, const OutcomeBatch& batch);
  void apply_outcome(ShardId decider_id, RecoveryEpoch decider_epoch, const Outcome& outcome);
  void skip_deleted_outcomes(ShardId decider_id, OutcomeSequence trimmed_sequence);
  void report_lost_decisions(ShardId decider_id, OutcomeSequence last_kept_sequence,
                             OutcomeSequence applied_sequence);
  void query_decider(ShardId decider_id, const TransactionTable::Peer& peer);
  void send_status(ShardId decider_id, bool needs_outcomes);

  static constexpr Duration kPollInterval = 50ms;
  static constexpr size_t kRememberedCommitCount = 4096;

  Keyspace& keyspace_;
  TransactionTable& table_;
  const ClusterMap& cluster_map_;
  PeerSender& confirmed_peers_;
  PeerSender& peers_;
  ExchangeEnvironment environment_;
  ReplicaDrains replica_drains_{table_};
  uint64_t started_term_ = 0;
  std::vector<OutcomeMessage> queue_;
  size_t queued_bytes_ = 0;
  boost::unordered_flat_map<ShardId, PeerState> peer_states_;
  MonotonicTime poll_time_ = MonotonicTime::min();
  MonotonicTime probe_time_ = MonotonicTime::min();
  uint64_t checked_shard_version_ = 0;  // Of a cluster map that showed no unhandled recovery.
  // Names the transactions whose decisions a recovery of their decider loses.
  boost::circular_buffer_space_optimized<AppliedCommit> recent_commits_{kRememberedCommitCount};
  ByteBuffer encoded_;
};

}  // namespace slotkv
