#include "node/suspension_arbiter.h"

#include <algorithm>

#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kRunInterval = 40ms;
constexpr Duration kPollInterval = 200ms;
constexpr int kMaxUnansweredCount = 5;
constexpr size_t kCandidatesPerQuery = 3;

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
    answering_candidate_ = SuspensionWitness{sender, reply.sender_incarnation};
    next_run_time_ = MonotonicTime::min();
  } else if (query.witness_incarnation == reply.sender_incarnation) {
    unanswered_count_ = 0;
    log_.set_survivor(
        {{Term{query.suspension_term}, LogIndex{query.suspension_index}}, reply.survivor_id});
  } else {
    unanswered_count_ = kMaxUnansweredCount;
  }
}

void SuspensionArbiter::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* query = std::get_if<GossipMessage::SurvivorQuery>(&body)) {
    answer_query(sender, *query);
  } else if (const auto* reply = std::get_if<GossipMessage::SurvivorReply>(&body)) {
    record_reply(sender, *reply);
  }
}

// A witness is needed after the loss of a required voter, so it should not be lost with that
// voter's zone. The primary's zone comes last: the silence may be the start of its isolation.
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
  const auto add_candidate = [&](const NodeRecord& node) {
    const auto shares_host = [&](const NodeRecord& member) {
      return member.is_voter && member.get_host() == node.get_host();
    };
    if (!node.is_down && std::ranges::none_of(own_shard->nodes, shares_host)) {
      groups[ranks[node.get_zone()]].push_back(node.address.get_peer_endpoint());
    }
  };
  for (const auto& [id, shard] : map_.get_shards()) {
    std::ranges::for_each(shard.nodes, add_candidate);
  }
  for (const auto& [id, spare] : map_.get_spares()) {
    add_candidate(spare.node);
  }
  return groups;
}

// Each round asks the next rank, because groups appear and disappear with the gossip. The map does
// not show that a spare or a whole shard is down.
void SuspensionArbiter::find_witness(MonotonicTime now) {
  const CandidateGroups groups = group_candidates();
  if (!settings_.needs_suspension_witness &&
      (groups.empty() || search_.round_count >= kMaxUnansweredCount)) {
    return log_.suspend_voter(std::nullopt);
  }
  next_run_time_ = now + kPollInterval;
  if (groups.empty()) {
    return;
  }
  auto group = groups.upper_bound(search_.last_rank);
  if (group == groups.end()) {
    group = groups.begin();
    ++search_.cycle_count;
  }
  const auto& [rank, candidates] = *group;
  search_.last_rank = rank;
  ++search_.round_count;
  const uint64_t first_index =
      log_.get_shard_id().value + search_.cycle_count * kCandidatesPerQuery;
  for (size_t offset = 0; offset < std::min(candidates.size(), kCandidatesPerQuery); ++offset) {
    send_body(candidates[(first_index + offset) % candidates.size()],
              GossipMessage::SurvivorQuery{.shard_id = log_.get_shard_id()});
  }
}

// A primary also polls, to learn of another member's proposal and of the witness's loss.
void SuspensionArbiter::query_witness(const Suspension& suspension,
                                      const SuspensionWitness& witness, MonotonicTime now) {
  const NodeId proposed_id = log_.select_survivor();
  if (log_.get_serving_role() == ServingRole::kPrimary && now >= next_poll_time_) {
    next_poll_time_ = now + kPollInterval;
    if (unanswered_count_ == kMaxUnansweredCount) {
      log_.renew_suspension();
    }
    unanswered_count_ = std::min(unanswered_count_ + 1, kMaxUnansweredCount);
  } else if (!proposed_id) {
    return;
  }
  send_body(witness.endpoint, GossipMessage::SurvivorQuery{
                                  log_.get_shard_id(), suspension.id.term.value,
                                  suspension.id.index.value, witness.incarnation, proposed_id});
}

void SuspensionArbiter::run_timers() {
  const MonotonicTime now = log_.get_running_time();
  if (now < next_run_time_) [[likely]] {
    return;
  }
  next_run_time_ = now + kRunInterval;
  std::optional<SuspensionWitness> candidate = std::exchange(answering_candidate_, std::nullopt);
  if (const Suspension* suspension = log_.find_suspension()) {
    if (suspension->witness) {
      query_witness(*suspension, *suspension->witness, now);
    } else if (settings_.needs_suspension_witness) {
      log_.renew_suspension();
    }
  } else if (candidate) {
    unanswered_count_ = 0;
    log_.suspend_voter(std::move(candidate));
  } else if (log_.has_suspendable_voter()) {
    return find_witness(now);
  }
  search_ = {};
}

}  // namespace slotkv
