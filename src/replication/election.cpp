#include "replication/election.h"

#include <algorithm>

#include "replication/quorum.h"
#include "util/log.h"

namespace slotkv {
namespace {

// Short, because a voter may refuse only since it has not seen the leader's link reset yet.
constexpr Duration kFirstRetryInterval = 5ms;
// Repeated elections get up to this many timeouts, so that slow disks or links can finish one.
constexpr int kMaxTimeoutMultiplier = 4;

}  // namespace

MonotonicTime RaftElection::draw_deadline(Duration timeout) {
  return clock_.get_time() + timeout + Duration(random_.draw_below(timeout.count() / 6));
}

void RaftElection::handle_leader_contact(Duration timeout) {
  if (std::exchange(contact_term_, log_.get_term()) == log_.get_term()) {
    leader_detector_.record_stall();
  }
  leader_detector_.record_message();
  leader_detector_.set_peer_timeout(timeout);
  restart_timer();
  election_count_ = 0;
  next_yield_times_.clear();
  campaign_.reset();
}

bool RaftElection::is_eligible() const {
  const Membership& committed = log_.get_committed_membership();
  const Membership& latest = log_.get_latest_membership();
  const NodeId id = log_.get_node_id();
  // A recovering voter probes the possible leaders that it can learn of, so it could miss its own
  // lost vote for any other node. A sole voter has nobody to probe in any case.
  const bool is_probed = (committed.has_possible_leader(id) || committed.count_voters() == 1) &&
                         latest.has_possible_leader(id);
  return is_probed && (committed.has_voter(id) || latest.has_voter(id)) && log_.has_state() &&
         disk_health_.is_healthy() && log_.get_writer().is_hard_state_durable() &&
         log_.get_writer().get_durable_index() >= committed.position.index;
}

void RaftElection::start_campaign(bool is_pre_vote) {
  const int multiplier = std::clamp(election_count_, 1, kMaxTimeoutMultiplier);
  // A vote needs a sync on each node, and may wait behind another.
  const Duration sync_time = election_count_ > 1 ? 2 * disk_health_.get_sync_delay() : Duration{};
  const Duration max_interval = config_.heartbeat_interval;
  campaign_ =
      Campaign{.id = messenger_.allocate_exchange_id(),
               .is_pre_vote = is_pre_vote,
               .deadline = draw_deadline(get_timeout() * multiplier + sync_time),
               .request_backoff = {std::min(kFirstRetryInterval, max_interval), max_interval},
               .start_time = clock_.get_time(),
               .granted_epochs = {{log_.get_node_id(), log_.get_address_epoch()}}};
}

void RaftElection::start_election() {
  ++election_count_;
  log_.set_term(log_.get_term() + 1, log_.get_node_id());
  log_info("starting an election in term {}", log_.get_term().value);
  start_campaign(/*is_pre_vote=*/false);
}

bool RaftElection::has_granted(NodeId id) const {
  const auto grant = campaign_->granted_epochs.find(id);
  return grant != campaign_->granted_epochs.end() &&
         grant->second == log_.get_addresses().get_epoch(id);
}

NodeId RaftElection::select_survivor(const Membership& membership) const {
  if (!campaign_ || !has_granted(membership.suspension->voter_id) || has_quorum_of_grants() ||
      clock_.get_time() - campaign_->start_time < config_.heartbeat_interval) {
    return {};
  }
  return membership.find_sole_required_voter([&](NodeId id) { return has_granted(id); });
}

bool RaftElection::has_quorum_of_grants() const {
  return has_quorum(log_, [&](NodeId id) { return has_granted(id); });
}

bool RaftElection::has_won() const {
  return campaign_ && !campaign_->is_pre_vote && log_.has_state() &&
         log_.get_writer().is_hard_state_durable() && has_quorum_of_grants();
}

bool RaftElection::handle_pre_vote(const ShardPeer& sender, Term term, const VoteRequest& request,
                                   bool has_live_leader) {
  // An election that needs a vote which cannot be stored only lengthens the candidate's timeouts.
  const bool can_store_vote =
      disk_health_.is_healthy() || log_.get_writer().is_hard_state_durable();
  const bool is_granted = can_store_vote && !has_live_leader && term >= log_.get_term() &&
                          request.last >= log_.get_last();
  send_vote_reply(sender, request.campaign_id, is_granted);
  if (is_granted) {
    yield_to_candidate(sender.id, request.last);
  }
  return is_granted;
}

// When a leader dies, its followers start their pre-votes at the same instant. All but the one with
// the newest log, or else the highest ID, withdraw, so the vote is not split. Yielding is rate
// limited, because a candidate that cannot receive would otherwise suppress every campaign. The
// limit is per candidate, so that such a candidate cannot disable the tie-break between the others.
void RaftElection::yield_to_candidate(NodeId candidate_id, LogPosition candidate_last) {
  const bool has_priority = campaign_ && campaign_->is_pre_vote &&
                            candidate_last == log_.get_last() && log_.get_node_id() > candidate_id;
  MonotonicTime& next_yield_time =
      next_yield_times_.try_emplace(candidate_id, MonotonicTime::min()).first->second;
  if (has_priority || clock_.get_time() < next_yield_time) {
    return;
  }
  campaign_.reset();
  timer_deadline_ = std::max(timer_deadline_, draw_deadline(get_timeout() / 3));
  next_yield_time = clock_.get_time() + 2 * get_timeout();
}

void RaftElection::handle_vote(const ShardPeer& sender, Term term, const VoteRequest& request) {
  const NodeId voted_for = log_.get_hard_state().voted_for;
  if (term != log_.get_term() || (voted_for && voted_for != sender.id) ||
      request.last < log_.get_last()) {
    send_vote_reply(sender, request.campaign_id, /*is_granted=*/false);
    return;
  }
  if (!voted_for) {
    log_.set_term(term, sender.id);
  }
  campaign_.reset();
  timer_deadline_ = draw_deadline(get_timeout());
  pending_vote_ = PendingVote{sender, term, request.campaign_id};
}

void RaftElection::send_vote_reply(const ShardPeer& candidate, ExchangeId campaign_id,
                                   bool is_granted) {
  messenger_.send_message(
      candidate, VoteReply{campaign_id, is_granted, log_.get_committed_membership().position,
                           log_.get_addresses().get_members()});
}

void RaftElection::handle_reply(NodeId sender_id, const VoteReply& reply) {
  if (campaign_) {
    const LogPosition former_position = log_.get_committed_membership().position;
    log_.adopt_commit(reply.committed_membership_position);
    // A voter can have lost its vote in a restart that only a former quorum would have reported.
    if (log_.get_committed_membership().position != former_position) {
      start_campaign(campaign_->is_pre_vote);
    }
  }
  // A node that lacks a committed entry cannot win, and a removed one campaigns indefinitely.
  if (campaign_ && reply.committed_membership_position > log_.get_last()) {
    campaign_->request_backoff = {get_timeout(), get_timeout()};
    campaign_->request_backoff.record_failure(clock_.get_time());
  }
  if (campaign_ && campaign_->id == reply.campaign_id && reply.is_granted &&
      log_.find_member(sender_id) != nullptr) {
    campaign_->granted_epochs[sender_id] = log_.get_addresses().get_epoch(sender_id);
  }
}

void RaftElection::run_timers() {
  // Each request postpones the voters' own campaigns, so a node that cannot store its vote
  // withdraws, and lets the others go first even if its next write succeeds.
  if (campaign_ && disk_health_.has_failed_write()) {
    campaign_.reset();
    timer_deadline_ = draw_deadline(2 * get_timeout());
  }
  if (campaign_ && clock_.get_time() >= campaign_->deadline && !has_won()) {
    // A pre-vote without grants has nothing that could be outdated, and replies may be on the way.
    if (campaign_->is_pre_vote && campaign_->granted_epochs.size() == 1 && is_eligible()) {
      campaign_->deadline = draw_deadline(get_timeout());
    } else {
      campaign_.reset();
    }
  }
  if (!campaign_ && is_timer_expired() && is_eligible()) {
    start_campaign(/*is_pre_vote=*/true);
  }
  if (campaign_ && campaign_->is_pre_vote && has_quorum_of_grants() && is_eligible()) {
    start_election();
  }
}

void RaftElection::send_to_voters(const ReplicationBody& body) {
  for (const Member& member : log_.list_members()) {
    if (member.is_voter && member.id != log_.get_node_id()) {
      messenger_.send_message({member.id, member.address.get_peer_endpoint()}, body);
    }
  }
}

// A voter with an empty disk recovers only once it is addressed. If no other member can campaign,
// nothing else would address it.
bool RaftElection::should_announce() const {
  return !campaign_ && is_timer_expired() && clock_.get_time() >= next_announcement_time_ &&
         log_.find_member(log_.get_node_id()) != nullptr;
}

void RaftElection::flush_output() {
  if (pending_vote_ && log_.get_writer().is_hard_state_durable()) {
    if (pending_vote_->term == log_.get_term()) {
      send_vote_reply(pending_vote_->candidate, pending_vote_->campaign_id, /*is_granted=*/true);
    }
    pending_vote_.reset();
  }
  // Requests leave while this node's own vote is being synced. If it crashes first, the replies
  // name a former incarnation and are dropped.
  if (campaign_ && clock_.get_time() >= campaign_->request_backoff.get_retry_time()) {
    // Further requests of a candidate that waits only for its stalled disk would suppress the
    // others.
    if (disk_health_.is_healthy() || !has_quorum_of_grants()) {
      send_to_voters(VoteRequest{campaign_->id, campaign_->is_pre_vote, log_.get_last()});
    }
    campaign_->request_backoff.record_failure(clock_.get_time());
  } else if (should_announce()) {
    send_to_voters(ProbeRequest{});
    next_announcement_time_ = clock_.get_time() + get_timeout();
  }
}

MonotonicTime RaftElection::get_next_wakeup() const {
  if (campaign_) {
    return std::min(campaign_->request_backoff.get_retry_time(), campaign_->deadline);
  }
  return is_timer_expired() ? MonotonicTime::max() : timer_deadline_;
}

}  // namespace slotkv
