#include "health/primary_selection.h"

#include <algorithm>
#include <tuple>

namespace slotkv {
namespace {

PrimaryMoveReason get_move_reason(Impairment impairment) {
  switch (impairment) {
    case Impairment::kSuspected:
    case Impairment::kSlow:
      return PrimaryMoveReason::kSlowHost;
    case Impairment::kDraining:
      return PrimaryMoveReason::kDrain;
    case Impairment::kSlowClock:
      return PrimaryMoveReason::kSlowClock;
    case Impairment::kCriticalDiskSpace:
    case Impairment::kFailedDisk:
      return PrimaryMoveReason::kFailedDisk;
    case Impairment::kNone:
      break;
  }
  return PrimaryMoveReason::kBalance;
}

}  // namespace

const SuccessorCandidate* select_successor(std::span<const SuccessorCandidate> candidates,
                                           const PlacementAdvice& advice) {
  const auto best = std::ranges::min_element(candidates, {}, [&](const auto& candidate) {
    return std::tuple(candidate.impairment, !candidate.is_caught_up,
                      candidate.id != advice.successor_id, UINT64_MAX - candidate.match_index);
  });
  return best == candidates.end() ? nullptr : &*best;
}

std::optional<PrimaryMove> select_primary_move(Impairment impairment,
                                               std::span<const SuccessorCandidate> candidates,
                                               const PlacementAdvice& advice) {
  const SuccessorCandidate* best = select_successor(candidates, advice);
  if (best == nullptr) {
    return std::nullopt;
  }
  const bool improves_balance = advice.should_balance && best->id == advice.successor_id &&
                                best->impairment == Impairment::kNone && best->is_caught_up;
  if (best->impairment >= impairment && !improves_balance) {
    return std::nullopt;
  }
  return PrimaryMove{best->id, get_move_reason(impairment)};
}

}  // namespace slotkv
