#include "replication/stop_witness.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr size_t kMaxProcessCount = 64;

}  // namespace

void StopWitness::record_process(NodeId id, IncarnationId incarnation) {
  const std::pair process(id, incarnation);
  if (std::find(processes_.rbegin(), processes_.rend(), process) != processes_.rend()) [[likely]] {
    return;
  }
  if (processes_.size() == kMaxProcessCount) {
    processes_.erase(processes_.begin());
  }
  processes_.push_back(process);
}

bool StopWitness::is_direct_successor(NodeId id, IncarnationId stopped,
                                      IncarnationId successor) const {
  std::pair<IncarnationId, IncarnationId> last_two;
  for (const auto& [member_id, incarnation] : processes_) {
    if (member_id == id) {
      last_two = {last_two.second, incarnation};
    }
  }
  return stopped && last_two == std::pair(stopped, successor);
}

bool forms_blocking_pair(const LocalLog& log, NodeId peer_id) {
  const auto includes_pair = [&](const Membership& membership) {
    return membership.count_voters() == 3 && membership.has_voter(log.get_node_id()) &&
           membership.has_voter(peer_id);
  };
  return includes_pair(log.get_committed_membership()) &&
         includes_pair(log.get_latest_membership());
}

}  // namespace slotkv
