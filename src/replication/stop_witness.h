#pragma once

#include <vector>

#include "replication/local_log.h"
#include "replication/messages.h"

namespace slotkv {

// Confirms that a member's disk is current after a clean stop and a reboot, so that it need not
// wait for a dead third voter (journal/restart-rule.md).
//
// The stopping process names one witness on its disk, after its last vote and acknowledgement. No
// later process of that member, whatever its disk, votes without an answer from the witness. So if
// the witness has heard of none, the member has promised nothing that this disk lacks.
class StopWitness {
 public:
  // `is_reply`: the message names this process as its recipient.
  void record_message(NodeId id, IncarnationId incarnation, bool is_reply);
  // Whether `incarnation` has heard of this process, and so can be its witness.
  bool has_replied(IncarnationId incarnation) const;
  // Whether `stopped` and `successor` are the last two processes of `id` that were recorded.
  bool is_direct_successor(NodeId id, IncarnationId stopped, IncarnationId successor) const;

 private:
  struct Process {
    NodeId id;
    IncarnationId incarnation;
    bool has_replied = false;
  };

  std::vector<Process> processes_;  // By their first message.
};

// Whether every quorum of `log` includes this node or `peer_id`. While one of them is stopped, the
// other then takes part in every membership change.
bool forms_blocking_pair(const LocalLog& log, NodeId peer_id);

}  // namespace slotkv
