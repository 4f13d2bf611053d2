#pragma once

#include "replication/follower.h"
#include "replication/leader.h"
#include "util/random.h"
#include "util/retry_backoff.h"

namespace slotkv {

// Lets a member return with its data at another address (journal/address-changes.md).
//
// Each move has a greater AddressEpoch, and a node drops every message that lacks its sender's
// latest one. A moved node runs the restart protocol, and a voter answers its probe only once the
// new epoch is on its disk. So a process that still runs at the former address is fenced before the
// moved node votes, and a copied data directory never gives one identity two votes.
class AddressExchange {
 public:
  AddressExchange(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
                  ShardMessenger& messenger, const RaftFollower& follower)
      : config_(config), clock_(clock), log_(log), messenger_(messenger), follower_(follower) {}

  // Whether the shard knows this node under another address than `address`.
  bool has_moved(const NodeAddress& address) const;
  // Begins a new epoch of this node at `address`. The caller must start a recovery.
  void claim_address(const NodeAddress& address, Random& random);
  // Whether this node must stay silent after a refusal. Its claim would otherwise be accepted
  // during the next election, and displace the running member.
  bool is_refused() const { return clock_.get_time() < refusal_backoff_.get_retry_time(); }

  // Answers a message that was dropped because of its epoch.
  void request_addresses(const ShardPeer& peer) { send_notice(peer, AddressNoticeKind::kRequest); }
  // `leader` is null unless this node leads.
  void handle_notice(const ShardPeer& sender, const AddressNotice& notice, RaftLeader* leader);

 private:
  void send_notice(const ShardPeer& recipient, AddressNoticeKind kind);
  void refuse_move(const ShardPeer& sender, const MemberAddress& moved);

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  const RaftFollower& follower_;
  AddressEpoch last_refused_epoch_;
  MonotonicTime first_refusal_time_;  // Of that epoch.
  RetryBackoff refusal_backoff_{10s, 1h};
};

}  // namespace slotkv
