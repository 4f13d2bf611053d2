#pragma once

#include <map>
#include <optional>
#include <vector>

#include "health/disk_health_monitor.h"
#include "health/failure_detector.h"
#include "health/observer_clock.h"
#include "replication/local_log.h"
#include "replication/replication_config.h"
#include "replication/shard_messenger.h"
#include "util/random.h"
#include "util/retry_backoff.h"

namespace slotkv {

// The election timer, this node's campaigns, and its votes in those of others.
class RaftElection {
 public:
  // The timer starts expired: a pre-vote cannot disturb a live leader.
  RaftElection(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
               ShardMessenger& messenger, const DiskHealthMonitor& disk_health, Random& random)
      : config_(config),
        clock_(clock),
        log_(log),
        messenger_(messenger),
        disk_health_(disk_health),
        random_(random),
        leader_detector_(clock, config.heartbeat_interval, config.election_timeout) {}

  bool is_timer_expired() const { return clock_.get_time() >= timer_deadline_; }
  void expire_timer() { timer_deadline_ = MonotonicTime::min(); }
  // A leader exists, and asks for `timeout`. Ends the campaign and restarts the timer.
  void handle_leader_contact(Duration timeout);
  // The leader is busy, or its heartbeats are queued behind a large message.
  void handle_leader_activity() {
    leader_detector_.record_stall();
    leader_detector_.record_activity();
    restart_timer();
  }
  bool has_recent_leader_activity() const { return leader_detector_.has_recent_activity(); }
  void cancel_campaign() { campaign_.reset(); }
  // Skips the pre-vote, as the leader's chosen successor does.
  void start_election();
  // Whether the log, the membership and the disk let this node lead.
  bool is_eligible() const;
  // Whether a quorum, this node included, has durably voted for it in the present term.
  bool has_won() const;
  // Returns the required voter of `membership` if only it and the suspended one support the
  // campaign, and otherwise zero.
  NodeId select_survivor(const Membership& membership) const;

  // `term` is the sender's. Returns whether the pre-vote was granted.
  bool handle_pre_vote(const ShardPeer& sender, Term term, const VoteRequest& request,
                       bool has_live_leader);
  void handle_vote(const ShardPeer& sender, Term term, const VoteRequest& request);
  void handle_reply(NodeId sender_id, const VoteReply& reply);

  void run_timers();
  void flush_output();
  MonotonicTime get_next_wakeup() const;

 private:
  struct Campaign {
    ExchangeId id;
    bool is_pre_vote = true;
    MonotonicTime deadline;
    RetryBackoff request_backoff;
    MonotonicTime start_time;
    // A grant counts only while its epoch is the voter's latest. A later process may vote again.
    std::map<NodeId, AddressEpoch> granted_epochs;
  };
  // A vote that may be sent once it is durable.
  struct PendingVote {
    ShardPeer candidate;
    Term term;
    ExchangeId campaign_id;
  };

  Duration get_timeout() const { return leader_detector_.get_response_timeout(); }
  void restart_timer() { timer_deadline_ = draw_deadline(leader_detector_.get_timeout()); }
  MonotonicTime draw_deadline(Duration timeout);
  void start_campaign(bool is_pre_vote);
  bool has_granted(NodeId id) const;
  bool has_quorum_of_grants() const;
  void yield_to_candidate(NodeId candidate_id, LogPosition candidate_last);
  void send_vote_reply(const ShardPeer& candidate, ExchangeId campaign_id, bool is_granted);
  void send_to_voters(const ReplicationBody& body);
  bool should_announce() const;

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  const DiskHealthMonitor& disk_health_;
  Random& random_;
  FailureDetector leader_detector_;
  MonotonicTime timer_deadline_ = MonotonicTime::min();
  Term contact_term_;       // Of the last contact with a leader.
  int election_count_ = 0;  // Since the last contact with a leader.
  std::optional<Campaign> campaign_;
  std::optional<PendingVote> pending_vote_;
  MonotonicTime next_announcement_time_ = MonotonicTime::min();
  std::map<NodeId, MonotonicTime> next_yield_times_;  // By candidate.
};

}  // namespace slotkv
