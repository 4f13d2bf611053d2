#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "config/node_settings.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// Both sides of the exchange with the witnesses of a Suspension. A primary finds them on hosts that
// its shard does not use, and replaces them if one is lost. A member asks them for a survivor. As a
// witness of another shard, this process names the first survivor that is proposed.
class SuspensionArbiter {
 public:
  // `incarnation` must differ between processes.
  SuspensionArbiter(const RepairSettings& settings, ReplicatedLog& log, const ClusterMap& map,
                    PeerSender& peers, IncarnationId incarnation)
      : settings_(settings), log_(log), map_(map), peers_(peers), incarnation_(incarnation) {}

  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  // Runs between the log's timers and its flush_output. The log's wake-ups suffice for it.
  void run_timers();

 private:
  // The required voter that shares a candidate's zone, in order of preference.
  enum class ZoneRank : uint8_t { kNone, kReplica, kPrimary };
  using CandidateGroups = std::map<ZoneRank, std::vector<Endpoint>>;
  // One round of queries to each group of candidates.
  struct WitnessSearch {
    CandidateGroups groups;
    std::map<ZoneRank, SuspensionWitness> first_responders;
    MonotonicTime end_time = MonotonicTime::min();

    // Whether no further reply can improve select_witnesses.
    bool is_complete() const;
    std::vector<SuspensionWitness> select_witnesses() const;
  };
  // Compares the acknowledgements of the required replica with those of the suspended voter.
  struct ReplicaDelay {
    LogIndex awaited_index;  // The suspended voter's match index at an earlier run.
    bool is_overdue = false;
    int late_count = 0;
    MonotonicTime reset_time = MonotonicTime::min();  // Of `late_count`.

    // Returns whether the replica has just sent another of several late acknowledgements.
    bool record_sample(LogIndex suspended_index, LogIndex replica_index, MonotonicTime now);
  };

  void answer_query(const Endpoint& sender, const GossipMessage::SurvivorQuery& query);
  void record_reply(const Endpoint& sender, const GossipMessage::SurvivorReply& reply);
  void record_candidate(const SuspensionWitness& candidate);
  // The members and spares on hosts without a voter of this shard.
  std::vector<const NodeRecord*> list_nodes_of_other_hosts() const;
  CandidateGroups group_candidates() const;
  void start_search(CandidateGroups groups, MonotonicTime now);
  // Whether all voters serve and store entries, as one with only a directory fault does.
  bool are_all_voters_acknowledging() const;
  // Whether `witnesses` are required, and the loss of a replica's zone could include all of them.
  bool are_only_in_replica_zones(const std::vector<SuspensionWitness>& witnesses) const;
  // Lifts `suspension` if its voter acknowledges entries, and a plain majority would serve better.
  void lift_harmful_suspension(const Suspension& suspension, MonotonicTime now);
  void suspend_voter(MonotonicTime now);
  void improve_witnesses(const Suspension& suspension, MonotonicTime now);
  void query_witnesses(const Suspension& suspension, NodeId proposed_id);
  void poll_witnesses(const Suspension& suspension, MonotonicTime now);
  void send_body(const Endpoint& recipient, GossipMessage::Body body);

  const RepairSettings& settings_;
  ReplicatedLog& log_;
  const ClusterMap& map_;
  PeerSender& peers_;
  IncarnationId incarnation_;

  // By shard and suspension. Only a second fault in a shard adds one.
  std::map<std::tuple<ShardId, uint64_t, uint64_t>, NodeId> survivor_ids_;
  WitnessSearch search_;
  size_t search_count_ = 0;
  int attempt_count_ = 0;                // The searches for the voter that is suspendable now.
  LogPosition searched_id_;              // Of the suspension whose witnesses `search_` may replace.
  bool has_unsuitable_witness_ = false;  // Each of its witnesses is on the host of a voter.
  LogPosition polled_id_;                // Of the suspension that `unanswered_counts_` describes.
  std::vector<int> unanswered_counts_;   // By witness index: the polls since its last reply.
  // The last two samples of the commit index.
  LogIndex latest_commit_index_;
  LogIndex previous_commit_index_;
  ReplicaDelay replica_delay_;
  // Until then, a voter that acknowledges entries is not suspended.
  MonotonicTime holdoff_end_time_ = MonotonicTime::min();
  MonotonicTime next_sample_time_ = MonotonicTime::min();
  MonotonicTime next_run_time_ = MonotonicTime::min();
  MonotonicTime next_improvement_time_ = MonotonicTime::min();
  MonotonicTime next_poll_time_ = MonotonicTime::min();
};

}  // namespace slotkv
