#pragma once

#include <map>

#include "unit/replication/test_node.h"

namespace slotkv {

// Takes the part of a SuspensionArbiter and of the witness that it reaches.
class TestWitness {
 public:
  // Without `is_present`, suspensions have no witness.
  explicit TestWitness(bool is_present) : is_present_(is_present) {}

  // Runs one iteration of `node`, in which it suspends a voter or asks for a survivor if it needs
  // to.
  void serve_node(TestNode& node) {
    if (!node.is_running() || node.is_paused()) {
      return;
    }
    node.run_iteration([this](ReplicatedLog& log) {
      log.suspend_voter(is_present_ ? std::optional(SuspensionWitness{{"witness", 1}, {1}})
                                    : std::nullopt);
      const Suspension* suspension = log.find_suspension();
      if (suspension != nullptr && suspension->witness) {
        NodeId& survivor_id = survivor_ids_[suspension->id];
        survivor_id = survivor_id ? survivor_id : log.select_survivor();
        log.set_survivor({suspension->id, survivor_id});
      }
    });
  }

 private:
  bool is_present_;
  std::map<LogPosition, NodeId> survivor_ids_;  // By suspension.
};

}  // namespace slotkv
