#pragma once

#include <string_view>
#include <vector>

#include "replication/local_log.h"
#include "replication/messages.h"
#include "replication/replication_config.h"
#include "replication/shard_clock.h"
#include "util/peer_sender.h"
#include "util/random.h"

namespace slotkv {

// The sender or recipient of a message.
struct ShardPeer {
  NodeId id;
  Endpoint endpoint;
  IncarnationId incarnation;  // Zero if unknown.
};

// The state and the outputs that the parts of a ReplicatedLog share, whatever the node's role.
struct ReplicationContext {
  ReplicationContext(const ReplicationConfig& initial_config, StateMachine& state_machine,
                     PeerSender& peers, DiskQueue& disk, ClockReading start, uint64_t random_seed);

  const HardState& get_hard_state() const { return log.get_writer().get_hard_state(); }
  NodeId get_node_id() const { return get_hard_state().node_id; }
  Term get_term() const { return get_hard_state().term; }
  void set_term(Term term, NodeId voted_for);
  bool is_disk_healthy() const;
  Duration get_election_timeout() const { return config.election_timeout + timeout_extension; }
  ExchangeId allocate_exchange_id() { return ++last_exchange_id_; }

  void set_time(ClockReading new_reading);
  // Converts a deadline on the scale of `now` to the time at which the node must run again.
  MonotonicTime compute_wakeup(MonotonicTime deadline) const;

  // Creates the entry that follows the log, in the present term and at the present shard time.
  LogEntry make_effects_entry(std::string_view effects) const;
  // Appends `membership` and sets its position. If `is_self_committing`, it and all before it
  // commit without a quorum.
  void append_membership(Membership membership, bool is_self_committing);

  // The version of the messages for `peer`: the shard's, or a later one that both nodes read.
  FormatVersion get_message_version(const Endpoint& peer) const;
  void send_message(const ShardPeer& recipient, const ReplicationBody& body,
                    std::string_view chunk_data = {});
  bool is_link_shared(const ShardPeer& peer) const { return peers_.is_link_shared(peer.endpoint); }
  // See PeerSender::send_after_write.
  void send_after_write(const ShardPeer& recipient, const ReplicationBody& body);
  // Sends `body` followed by the entries in (`previous`, `last`].
  void send_entries(const ShardPeer& recipient, const ReplicationBody& body, LogIndex previous,
                    LogIndex last);

  const ReplicationConfig config;
  Random random;
  const IncarnationId incarnation;
  ClockReading reading;
  // The time for failure detection and retries. It omits the intervals in which this process did
  // not run, because a peer's messages could not have been received in them.
  MonotonicTime now;
  Duration timeout_extension{};  // See ReplicatedLog::set_timeout_extension.
  LocalLog log;
  ShardClock clock;
  MemoryLimits memory_limits;
  bool is_stream_backlogged = false;
  LogIndex trim_index;     // No member needs the entries through this index.
  QuorumRound last_round;  // The latest round that this node began, in any term.

 private:
  std::string_view encode_message(const ShardPeer& recipient, const ReplicationBody& body);
  void send_parts(const ShardPeer& recipient, const ReplicationBody& body);

  PeerSender& peers_;
  ExchangeId last_exchange_id_;
  ByteBuffer encoded_message_;
  std::vector<std::string_view> message_parts_;
};

}  // namespace slotkv
