#include "node/suspension_arbiter.h"

#include <algorithm>
#include <set>

#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kRunInterval = 40ms;
constexpr Duration kPollInterval = 200ms;
constexpr int kMaxUnansweredCount = 5;
constexpr size_t kCandidatesPerQuery = 3;
constexpr int kMaxLateCount = 3;
constexpr Duration kLateCountTimeout = 1s;
constexpr Duration kHoldoffDuration = 10s;

}  // namespace

void SuspensionArbiter::send_body(const Endpoint& recipient, GossipMessage::Body body) {
  ByteBuffer message;
  append_versioned_value(message, GossipMessage{map_.get_cluster_id(), std::move(body)},
                         kSilentVotersFeature.min_version);
  peers_.send_message(recipient, PeerChannel::kGossip, message.get_view());
}

void SuspensionArbiter::answer_query(const Endpoint& sender,
                                     const GossipMessage::SurvivorQuery& query) {
  GossipMessage::SurvivorReply reply{query, incarnation_};
  if (query.witness_incarnation == incarnation_) {
    const std::tuple key{query.shard_id, query.suspension_term, query.suspension_index};
    const auto decision = query.proposed_id
                              ? survivor_ids_.try_emplace(key, query.proposed_id).first
                              : survivor_ids_.find(key);
    reply.survivor_id = decision != survivor_ids_.end() ? decision->second : NodeId{};
  }
  send_body(sender, reply);
}

void SuspensionArbiter::record_reply(const Endpoint& sender,
                                     const GossipMessage::SurvivorReply& reply) {
  const GossipMessage::SurvivorQuery& query = reply.query;
  if (query.shard_id != log_.get_shard_id()) {
    return;
  }
  if (!query.witness_incarnation) {
    return record_candidate({sender, reply.sender_incarnation});
  }
  const LogPosition suspension_id{Term{query.suspension_term}, LogIndex{query.suspension_index}};
  for (const auto& [suspension, proposed_id] : log_.list_survivor_proposals()) {
    const std::vector<SuspensionWitness>& witnesses = suspension.witnesses;
    const size_t index =
        std::ranges::find(witnesses, SuspensionWitness{sender, query.witness_incarnation}) -
        witnesses.begin();
    if (suspension.id != suspension_id || index == witnesses.size()) {
      continue;
    }
    if (suspension_id == polled_id_) {
      unanswered_counts_[index] =
          query.witness_incarnation == reply.sender_incarnation ? 0 : kMaxUnansweredCount;
    }
    SurvivorDecisions decisions{suspension_id, std::vector<NodeId>(witnesses.size())};
    decisions.survivor_ids[index] = reply.survivor_id;
    log_.merge_survivor_decisions(suspension, decisions);
  }
}

void SuspensionArbiter::record_candidate(const SuspensionWitness& candidate) {
  for (const auto& [rank, endpoints] : search_.groups) {
    if (std::ranges::count(endpoints, candidate.endpoint) > 0) {
      search_.first_responders.try_emplace(rank, candidate);
      next_run_time_ = MonotonicTime::min();
    }
  }
}

bool SuspensionArbiter::WitnessSearch::is_complete() const {
  return first_responders.contains(ZoneRank::kNone) ||
         (!groups.empty() && first_responders.size() == groups.size());
}

// A witness is needed after the loss of a required voter, so one must outlast that voter's zone.
std::vector<SuspensionWitness> SuspensionArbiter::WitnessSearch::select_witnesses() const {
  std::vector<SuspensionWitness> witnesses;
  for (const auto& [rank, witness] : first_responders) {
    witnesses.push_back(witness);
    if (rank == ZoneRank::kNone) {
      break;
    }
  }
  return witnesses;
}

void SuspensionArbiter::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* query = std::get_if<GossipMessage::SurvivorQuery>(&body)) {
    answer_query(sender, *query);
  } else if (const auto* reply = std::get_if<GossipMessage::SurvivorReply>(&body)) {
    record_reply(sender, *reply);
  }
}

std::vector<const NodeRecord*> SuspensionArbiter::list_nodes_of_other_hosts() const {
  std::vector<const NodeRecord*> nodes;
  const ShardRecord* own_shard = map_.find_shard(log_.get_shard_id());
  const auto add_node = [&](const NodeRecord& node) {
    const auto shares_host = [&](const NodeRecord& member) {
      return member.is_voter && member.get_host() == node.get_host();
    };
    if (own_shard != nullptr && std::ranges::none_of(own_shard->nodes, shares_host)) {
      nodes.push_back(&node);
    }
  };
  for (const auto& [id, shard] : map_.get_shards()) {
    std::ranges::for_each(shard.nodes, add_node);
  }
  for (const auto& [id, spare] : map_.get_spares()) {
    add_node(spare.node);
  }
  return nodes;
}

SuspensionArbiter::CandidateGroups SuspensionArbiter::group_candidates() const {
  CandidateGroups groups;
  const ShardRecord* own_shard = map_.find_shard(log_.get_shard_id());
  if (own_shard == nullptr) {
    return groups;
  }
  std::map<std::string_view, ZoneRank> ranks;
  for (const MemberProgress& progress : log_.list_member_progress()) {
    const NodeRecord* voter = own_shard->find_node(progress.member.id);
    if (voter != nullptr && progress.member.is_voter && progress.is_serving) {
      ZoneRank& rank = ranks[voter->get_zone()];
      rank =
          std::max(rank, voter->id == log_.get_node_id() ? ZoneRank::kPrimary : ZoneRank::kReplica);
    }
  }
  CandidateGroups down_groups;
  for (const NodeRecord* node : list_nodes_of_other_hosts()) {
    (node->is_down ? down_groups : groups)[ranks[node->get_zone()]].push_back(
        node->address.get_peer_endpoint());
  }
  // A node in a required voter's zone may be down only for a primary behind a broken link.
  down_groups.erase(ZoneRank::kNone);
  groups.merge(down_groups);
  return groups;
}

// Each search asks other candidates, because the map does not show that a spare or a whole shard is
// down.
void SuspensionArbiter::start_search(CandidateGroups groups, MonotonicTime now) {
  search_ = {.groups = std::move(groups), .end_time = now + kPollInterval};
  const uint64_t first_index = log_.get_shard_id().value + search_count_++ * kCandidatesPerQuery;
  for (const auto& [rank, candidates] : search_.groups) {
    for (size_t offset = 0; offset < std::min(candidates.size(), kCandidatesPerQuery); ++offset) {
      send_body(candidates[(first_index + offset) % candidates.size()],
                GossipMessage::SurvivorQuery{.shard_id = log_.get_shard_id()});
    }
  }
}

bool SuspensionArbiter::are_all_voters_acknowledging() const {
  return std::ranges::all_of(log_.list_member_progress(), [&](const MemberProgress& progress) {
    return !progress.member.is_voter ||
           (progress.is_serving && progress.match_index >= previous_commit_index_);
  });
}

// A witness in the primary's zone suffices, because a voter with a directory fault cannot vote for
// a successor. That voter serves, so its zone has ZoneRank::kReplica too.
bool SuspensionArbiter::are_only_in_replica_zones(
    const std::vector<SuspensionWitness>& witnesses) const {
  const std::vector<Endpoint> endpoints = group_candidates()[ZoneRank::kReplica];
  return settings_.needs_suspension_witness && !witnesses.empty() &&
         std::ranges::all_of(witnesses, [&](const SuspensionWitness& witness) {
           return std::ranges::count(endpoints, witness.endpoint) > 0;
         });
}

// Only an acknowledgement that arrives counts: a replica that has reset needs the suspension.
bool SuspensionArbiter::ReplicaDelay::record_sample(LogIndex suspended_index,
                                                    LogIndex replica_index, MonotonicTime now) {
  if (replica_index < awaited_index) {
    is_overdue = true;
    return false;
  }
  awaited_index = suspended_index;
  if (!std::exchange(is_overdue, false)) {
    return false;
  }
  late_count = now < reset_time ? std::min(late_count + 1, kMaxLateCount) : 1;
  reset_time = now + kLateCountTimeout;
  return late_count == kMaxLateCount;
}

void SuspensionArbiter::lift_harmful_suspension(const Suspension& suspension, MonotonicTime now) {
  if (!are_all_voters_acknowledging()) {
    replica_delay_ = {};
    return;
  }
  LogIndex suspended_index;
  LogIndex replica_index;
  for (const MemberProgress& progress : log_.list_member_progress()) {
    if (progress.member.is_voter && progress.member.id != log_.get_node_id()) {
      (progress.member.id == suspension.voter_id ? suspended_index : replica_index) =
          progress.match_index;
    }
  }
  if (replica_delay_.record_sample(suspended_index, replica_index, now) ||
      are_only_in_replica_zones(suspension.witnesses)) {
    holdoff_end_time_ = now + kHoldoffDuration;
    log_.renew_suspension();
  }
}

void SuspensionArbiter::suspend_voter(MonotonicTime now) {
  if (now < search_.end_time && !search_.is_complete()) {
    return;
  }
  std::vector<SuspensionWitness> witnesses = search_.select_witnesses();
  if (are_all_voters_acknowledging() &&
      (now < holdoff_end_time_ || are_only_in_replica_zones(witnesses))) {
    return;
  }
  if (witnesses.empty()) {
    CandidateGroups groups = group_candidates();
    if (settings_.needs_suspension_witness ||
        (!groups.empty() && attempt_count_ < kMaxUnansweredCount)) {
      attempt_count_ = std::min(attempt_count_ + 1, kMaxUnansweredCount);
      return start_search(std::move(groups), now);
    }
  }
  search_ = {};
  attempt_count_ = 0;
  log_.suspend_voter(std::move(witnesses));
}

// Replaces the witnesses once a better selection has replied. One is enough outside the zones of
// the required voters. A replacement of a voter can also leave one on the new voter's host.
void SuspensionArbiter::improve_witnesses(const Suspension& suspension, MonotonicTime now) {
  const bool has_better_selection =
      search_.first_responders.contains(ZoneRank::kNone) || search_.first_responders.size() > 1;
  if (searched_id_ == suspension.id &&
      (has_better_selection || (has_unsuitable_witness_ && now >= search_.end_time))) {
    searched_id_ = {};
    return log_.renew_suspension(search_.select_witnesses());
  }
  if (now < next_improvement_time_) {
    return;
  }
  next_improvement_time_ = now + kPollInterval;
  CandidateGroups groups = group_candidates();
  std::set<ZoneRank> ranks;
  for (const auto& [rank, endpoints] : groups) {
    for (const SuspensionWitness& witness : suspension.witnesses) {
      if (std::ranges::count(endpoints, witness.endpoint) > 0) {
        ranks.insert(rank);
      }
    }
  }
  const auto is_witness = [&](const NodeRecord* node) {
    return std::ranges::count(suspension.witnesses, node->address.get_peer_endpoint(),
                              &SuspensionWitness::endpoint) > 0;
  };
  has_unsuitable_witness_ =
      ranks.empty() && std::ranges::none_of(list_nodes_of_other_hosts(), is_witness);
  if (has_unsuitable_witness_ ||
      (!ranks.contains(ZoneRank::kNone) && ranks.size() < 2 && groups.size() > 1)) {
    searched_id_ = suspension.id;
    start_search(std::move(groups), now);
  }
}

void SuspensionArbiter::query_witnesses(const Suspension& suspension, NodeId proposed_id) {
  for (const SuspensionWitness& witness : suspension.witnesses) {
    send_body(witness.endpoint, GossipMessage::SurvivorQuery{
                                    log_.get_shard_id(), suspension.id.term.value,
                                    suspension.id.index.value, witness.incarnation, proposed_id});
  }
}

// A primary polls to learn of another member's proposal and of a witness's loss.
void SuspensionArbiter::poll_witnesses(const Suspension& suspension, MonotonicTime now) {
  if (now < next_poll_time_) {
    return;
  }
  next_poll_time_ = now + kPollInterval;
  query_witnesses(suspension, /*proposed_id=*/{});
  if (std::exchange(polled_id_, suspension.id) != suspension.id) {
    unanswered_counts_.assign(suspension.witnesses.size(), 0);
  }
  for (int& unanswered_count : unanswered_counts_) {
    if (unanswered_count == kMaxUnansweredCount) {
      log_.renew_suspension();
    }
    unanswered_count = std::min(unanswered_count + 1, kMaxUnansweredCount);
  }
}

void SuspensionArbiter::run_timers() {
  const MonotonicTime now = log_.get_running_time();
  if (now < next_run_time_) [[likely]] {
    return;
  }
  next_run_time_ = now + kRunInterval;
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kPollInterval;
    previous_commit_index_ = std::exchange(latest_commit_index_, log_.get_commit_index());
  }
  if (now >= search_.end_time + kPollInterval) {
    search_ = {};  // Its responders may have failed since.
    searched_id_ = {};
  }
  for (const auto& [suspension, proposed_id] : log_.list_survivor_proposals()) {
    if (proposed_id) {
      query_witnesses(suspension, proposed_id);
    }
  }
  if (const Suspension* current = log_.find_suspension()) {
    if (log_.get_serving_role() != ServingRole::kPrimary) {
      return;
    }
    const Suspension suspension = *current;  // A renewal can replace the membership.
    lift_harmful_suspension(suspension, now);
    poll_witnesses(suspension, now);
    if (!suspension.witnesses.empty()) {
      improve_witnesses(suspension, now);
    } else if (settings_.needs_suspension_witness) {
      log_.renew_suspension();
    }
  } else if (log_.has_suspendable_voter()) {
    suspend_voter(now);
  } else {
    attempt_count_ = 0;
  }
}

}  // namespace slotkv
