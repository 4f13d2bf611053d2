#pragma once

// The restart rule, as pure functions of the probe replies. models/restart.pml verifies it.

#include <span>
#include <vector>

#include "replication/messages.h"

namespace slotkv {

// What one node said about itself after the recovering node started.
struct RecoveryReport {
  NodeId node_id;
  Term term;
  ProbeReply reply;
};

// Bounds everything that the recovering node can have promised before it restarted.
struct RecoveryFloor {
  Term term;  // It has voted and acknowledged in no later term.
  LogPosition
      position;  // A log that reaches it has every entry that its acknowledgements committed.
};

// The members of the newest committed membership in `reports` and of every later one that may be or
// become committed. A member counts as a voter if it is a possible leader in any of them.
std::vector<Member> list_possible_members(std::span<const RecoveryReport> reports);

// The suspensions of those memberships, each with its required voter that has reported a verified
// disk, if there is exactly one.
std::vector<SurvivorProposal> list_possible_suspensions(std::span<const RecoveryReport> reports);

// Whether the voters that have reported a log are a quorum of every possible membership. The others
// then cannot serve. An empty node does not count, because it takes any identity at its address.
bool has_quorum_of_logs(std::span<const RecoveryReport> reports,
                        std::span<const SurvivorDecisions> decisions);

// `reports` begins with the recovering node's own. Fails, with what the node is waiting for, unless
// every possible voter has reported, at most one has lost data, two have a log or one has a
// verified disk, and no node knows of a membership beyond the floor. `is_forced` waives all four.
// The first is also waived after a confirmed clean stop, and if the node and the silent voters
// are no quorum.
Result<RecoveryFloor> compute_recovery_floor(std::span<const RecoveryReport> reports,
                                             std::span<const SurvivorDecisions> decisions,
                                             bool is_forced);

}  // namespace slotkv
