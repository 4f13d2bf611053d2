#include "replication/stop_witness.h"

#include <algorithm>
#include <ranges>

namespace slotkv {
namespace {

constexpr size_t kMaxProcessCount = 64;

}  // namespace

void StopWitness::record_message(NodeId id, IncarnationId incarnation, bool is_reply) {
  for (Process& process : std::views::reverse(processes_)) {
    if (process.incarnation == incarnation && process.id == id) {
      process.has_replied = process.has_replied || is_reply;
      return;
    }
  }
  if (processes_.size() == kMaxProcessCount) {
    processes_.erase(processes_.begin());
  }
  processes_.push_back({id, incarnation, is_reply});
}

bool StopWitness::has_replied(IncarnationId incarnation) const {
  const auto process = std::ranges::find(processes_, incarnation, &Process::incarnation);
  return process != processes_.end() && process->has_replied;
}

bool StopWitness::is_direct_successor(NodeId id, IncarnationId stopped,
                                      IncarnationId successor) const {
  std::pair<IncarnationId, IncarnationId> last_two;
  for (const auto& [member_id, incarnation, has_replied] : processes_) {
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
