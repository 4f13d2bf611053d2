#pragma once

#include "replication/follower.h"
#include "replication/leader.h"
#include "replication/recovery.h"
#include "util/random.h"
#include "util/retry_backoff.h"

namespace slotkv {

// Gives each member one vote, however many copies of its data directory run, and at whichever
// addresses (journal/address-changes.md).
//
// A process that recovers claims a greater AddressEpoch, and a node drops every message that lacks
// its sender's latest one. A voter answers a probe only once that epoch is on its disk. So every
// earlier process of the member, and every directory that one has left, is fenced before it votes.
class AddressExchange {
 public:
  AddressExchange(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
                  ShardMessenger& messenger, const RaftFollower& follower,
                  const std::optional<LogRecovery>& recovery)
      : config_(config),
        clock_(clock),
        log_(log),
        messenger_(messenger),
        follower_(follower),
        recovery_(recovery) {}

  // Whether the shard knows this node under another address than `address`.
  bool has_moved(const NodeAddress& address) const;
  // Begins a new epoch of this node at `address`. Only later probes may count for its recovery.
  void claim_address(const NodeAddress& address, Random& random);
  // Whether this node must stay silent after a refusal, so that a short outage of the running
  // member does not displace it.
  bool is_refused() const { return clock_.get_time() < refusal_backoff_.get_retry_time(); }
  void clear_refusals() { refusal_backoff_.clear_failures(); }

  // Answers a message that was dropped because of its epoch.
  void request_addresses(const ShardPeer& peer) { send_notice(peer, AddressNoticeKind::kRequest); }
  // `leader` is null unless this node leads.
  void handle_notice(const ShardPeer& sender, const AddressNotice& notice, RaftLeader* leader);

 private:
  void send_notice(const ShardPeer& recipient, AddressNoticeKind kind);
  void request_addresses_of_voters(NodeId excluded_id);
  void refuse_move(const ShardPeer& sender, const MemberAddress& moved);

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  const RaftFollower& follower_;
  const std::optional<LogRecovery>& recovery_;
  AddressEpoch last_refused_epoch_;
  MonotonicTime first_refusal_time_;  // Of that epoch.
  RetryBackoff refusal_backoff_{10s, 1h};
};

}  // namespace slotkv
