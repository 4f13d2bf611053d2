#include "proxy/cross_shard/decision_outcome.h"

#include <algorithm>
#include <array>

#include "transaction/part_protocol.h"

namespace slotkv {

DecisionOutcome classify_decision_reply(std::string_view reply) {
  // A node sends these only for a part that it has refused or rolled back.
  constexpr auto kRefusalCodes =
      std::to_array<std::string_view>({kFailedCommandCode, kConflictCode, kStaleVoteCode,
                                       "CROSSSLOT", "NOPERM", "NOREPLICAS", "OOM", "READONLY"});
  if (reply.starts_with("*-") || reply.starts_with('_') ||
      (reply.starts_with('-') && reply.substr(1).starts_with(kOvertakenError))) {
    return DecisionOutcome::kAborted;
  }
  if (reply.starts_with('*')) {
    return DecisionOutcome::kCommitted;
  }
  return reply.starts_with('-') &&
                 std::ranges::count(kRefusalCodes, reply.substr(1, reply.find(' ') - 1)) > 0
             ? DecisionOutcome::kAborted
             : DecisionOutcome::kUnknown;
}

}  // namespace slotkv
