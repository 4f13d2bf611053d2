#pragma once

#include <deque>

#include "replication/replication_types.h"

namespace slotkv {

// A replica's barriers. It reports the latest one in each reply, and the leader answers with a
// grant: the position of an entry that it appended after it first saw that barrier.
class BarrierTracker {
 public:
  BarrierId request_barrier();
  BarrierId get_completed() const { return completed_; }

  // Whether a barrier justifies a message of its own. While an earlier one awaits its grant, the
  // reply to that grant can carry it.
  bool needs_message() const { return requested_ > reported_ && get_granted() >= reported_; }
  // Returns the barrier for an outgoing reply, or zero if all are complete.
  BarrierId report_barrier();

  void record_grant(BarrierId barrier, LogPosition position);
  // A former leader's entries may be replaced, so its grants are void.
  void discard_grants() { grants_.clear(); }
  void complete_through(LogPosition commit);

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
