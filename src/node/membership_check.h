#pragma once

#include <set>
#include <string>
#include <vector>

#include "replication/replicated_log.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// Keeps a new process from serving until it has proof that no repair discarded its node while it
// was stopped. Its own log cannot show that, and the discarded nodes are a quorum of their own.
// No repair discards a running member, so either of these is proof (models/discard.pml):
//
//   - A member whose own process has such proof lists this node.
//   - Every other member lists it, which excludes `slotkv shard recover`, and enough other
//     shards have not fenced its shard, which excludes `recreate` (topology/witness_count.h).
//
// A shard that has always owned every slot needs no other, because `recreate` refuses to replace
// it.
//
// A substitute that has never served needs fresh answers from all shards that its `recreate` has
// fenced. So any one of them can abandon it.
//
// The log of a discarded node can hold handoffs and removals that the cluster has never heard of.
// So those of the stored map enter the cluster map only with the proof.
class MembershipCheck {
 public:
  // `nonce` must differ between processes.
  MembershipCheck(Keyspace& keyspace, const ReplicatedLog& log, ClusterMap& map, PeerSender& peers,
                  uint64_t nonce)
      : keyspace_(keyspace), log_(log), map_(map), peers_(peers), nonce_(nonce) {}

  // Takes each message of PeerChannel::kGossip after Gossip has merged it.
  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  void run_timers(MonotonicTime now);
  MonotonicTime get_next_wakeup() const {
    return is_pending() && map_.get_cluster_id() ? next_query_time_ : MonotonicTime::max();
  }

  // On a primary: adds to the open batch. This shard and a fenced one are no witnesses for each
  // other. `recreate` fences a shard in all others before it discards it.
  void set_shard_fence(ShardId shard_id, bool is_fenced);
  // On a primary: adds the shards of `encoded_map` to the substitutes that `recreate` has planned
  // for `shard_id`. Returns a map of those that were registered before.
  Result<std::string> register_substitutes(ShardId shard_id, std::string_view encoded_map);
  // On a confirmed primary: removes the substitutes that have started although their `recreate` was
  // abandoned.
  void remove_abandoned_substitutes(MonotonicTime now);
  // Merges the map that the shard's log holds.
  Status merge_stored_map(std::string_view encoded_map);
  // Accepts an operator's decision in place of the proof.
  void confirm_membership();
  bool is_confirmed() const { return stage_ == Stage::kConfirmed; }
  // Whether `shard recover` cannot have discarded this node, although `recreate` still may have.
  bool is_confirmed_by_members() const { return stage_ != Stage::kAskingMembers; }
  bool is_pending() const { return stage_ != Stage::kConfirmed && is_in_live_shard(); }
  // Whether `recreate` has founded this shard, and the other shards have not confirmed it yet.
  bool is_new_substitute() const;
  // Says whose answer a pending check lacks.
  std::string describe_missing_answers() const;

 private:
  enum class Stage : uint8_t { kAskingMembers, kAskingOtherShards, kConfirmed };

  bool is_in_live_shard() const;
  bool is_shard_fenced(ShardId shard_id) const;
  // Whether the shard is another one, and neither removed nor fenced.
  bool is_witness_shard(ShardId shard_id) const;
  ClusterMap read_substitutes(ShardId shard_id) const;
  // Whether the membership and the stored map include all that the shard has committed.
  bool has_current_state() const;
  void answer_query(const Endpoint& sender, const GossipMessage::MembershipQuery& query);
  bool can_witness(const GossipMessage::MembershipQuery& query) const;
  void record_reply(const GossipMessage::MembershipReply& reply);
  void expire_replies(MonotonicTime now);
  std::vector<Member> list_silent_members() const;
  bool is_sole_owner() const;
  std::vector<const ShardRecord*> list_witness_shards() const;
  size_t count_required_witnesses() const;
  bool has_witness_majority() const;
  void advance_stage();
  void select_next_witnesses();
  void send_queries();

  Keyspace& keyspace_;
  const ReplicatedLog& log_;
  ClusterMap& map_;
  PeerSender& peers_;
  uint64_t nonce_;

  Stage stage_ = Stage::kAskingMembers;
  ClusterMap stored_map_;  // Empty once the node is confirmed.
  std::set<NodeId> attesting_ids_;
  MonotonicTime reply_expiry_time_;
  std::vector<Endpoint> witnesses_;  // The nodes of the other shards that are being asked.
  ShardId last_witness_shard_id_;
  uint64_t query_count_ = 0;
  MonotonicTime next_query_time_;
  std::vector<ShardId> abandoned_ids_;
  MonotonicTime removal_time_;  // Of those shards.
};

}  // namespace slotkv
