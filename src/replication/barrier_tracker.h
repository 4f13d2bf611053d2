#pragma once

#include <algorithm>
#include <deque>

#include "replication/replication_types.h"

namespace slotkv {

// A replica's barriers of one kind. It reports the latest one, and the leader answers with a grant:
// the position that the replica must apply. Completing a barrier completes all earlier ones.
class BarrierTracker {
 public:
  void request_barrier(BarrierId barrier) { requested_ = std::max(requested_, barrier); }
  BarrierId get_requested() const { return requested_; }
  BarrierId get_completed() const { return completed_; }

  bool is_awaiting_grant() const { return reported_ > get_granted(); }
  // Whether a barrier justifies a message of its own. Those that are requested while an earlier one
  // awaits its grant share the next message.
  bool needs_message() const { return requested_ > reported_ && !is_awaiting_grant(); }
  // Returns the barrier for an outgoing message, or zero if all are complete.
  BarrierId report_barrier();

  void record_grant(BarrierId barrier, LogPosition position);
  // A former leader's entries may be replaced, so its grants are void.
  void discard_grants() { grants_.clear(); }
  void complete_through(LogPosition commit);
  // Completes `barrier` without a grant, because a barrier of a stronger kind has completed.
  void complete_barrier(BarrierId barrier);

 private:
  struct Grant {
    BarrierId barrier;
    LogPosition position;
  };

  BarrierId get_granted() const { return grants_.empty() ? completed_ : grants_.back().barrier; }

  BarrierId requested_;
  BarrierId reported_;
  BarrierId completed_;
  std::deque<Grant> grants_;
};

}  // namespace slotkv
