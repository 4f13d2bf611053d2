#pragma once

#include <map>

#include "unit/replication/test_node.h"

namespace slotkv {

// Takes the part of a SuspensionArbiter and of the witnesses that it reaches.
class TestWitness {
 public:
  // Each suspension has `witness_count` witnesses.
  explicit TestWitness(size_t witness_count) : witness_count_(witness_count) {}

  // Runs one iteration of `node`, in which it suspends a voter or asks for a survivor if it needs
  // to. It reaches only the witness at `witness_index`.
  void serve_node(TestNode& node, size_t witness_index = 0) {
    if (!node.is_running() || node.is_paused()) {
      return;
    }
    node.run_iteration([&](ReplicatedLog& log) {
      log.suspend_voter(std::vector(witness_count_, SuspensionWitness{{"witness", 1}, {1}}));
      for (const auto& [suspension, proposed_id] : log.list_survivor_proposals()) {
        if (witness_index < witness_count_) {
          NodeId& survivor_id = survivor_ids_[{suspension.id, witness_index}];
          survivor_id = survivor_id ? survivor_id : proposed_id;
          SurvivorDecisions decisions{suspension.id, std::vector<NodeId>(witness_count_)};
          decisions.survivor_ids[witness_index] = survivor_id;
          log.merge_survivor_decisions(suspension, decisions);
        }
      }
    });
  }

 private:
  size_t witness_count_;
  // By suspension and witness index.
  std::map<std::pair<LogPosition, size_t>, NodeId> survivor_ids_;
};

}  // namespace slotkv
