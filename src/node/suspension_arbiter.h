#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "config/node_settings.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// Both sides of the exchange with the witness of a Suspension. A primary finds a witness on a host
// that its shard does not use, and replaces one that is lost. A member asks it for a Survivor. As
// the witness of another shard, this process names the first survivor that is proposed.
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
  struct WitnessSearch {
    ZoneRank last_rank = ZoneRank::kPrimary;  // Of the group that the last round has asked.
    size_t round_count = 0;
    size_t cycle_count = 0;  // Of passes over all groups.
  };

  void answer_query(const Endpoint& sender, const GossipMessage::SurvivorQuery& query);
  void record_reply(const Endpoint& sender, const GossipMessage::SurvivorReply& reply);
  CandidateGroups group_candidates() const;
  void find_witness(MonotonicTime now);
  void query_witness(const Suspension& suspension, const SuspensionWitness& witness,
                     MonotonicTime now);
  void send_body(const Endpoint& recipient, GossipMessage::Body body);

  const RepairSettings& settings_;
  ReplicatedLog& log_;
  const ClusterMap& map_;
  PeerSender& peers_;
  IncarnationId incarnation_;

  // By shard and suspension. Only a second fault in a shard adds one.
  std::map<std::tuple<ShardId, uint64_t, uint64_t>, NodeId> survivor_ids_;
  std::optional<SuspensionWitness> answering_candidate_;
  WitnessSearch search_;
  int unanswered_count_ = 0;  // Queries since the witness last answered.
  MonotonicTime next_run_time_ = MonotonicTime::min();
  MonotonicTime next_poll_time_ = MonotonicTime::min();
};

}  // namespace slotkv
