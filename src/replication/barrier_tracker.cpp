#include "replication/barrier_tracker.h"

namespace slotkv {
namespace {

// Further grants are dropped. The leader repeats its latest kLogEntry grant in every message.
constexpr size_t kMaxGrants = 64;

}  // namespace

BarrierId BarrierTracker::report_barrier() {
  reported_ = requested_;
  return requested_ > completed_ ? requested_ : BarrierId{};
}

void BarrierTracker::record_grant(BarrierId barrier, LogPosition position) {
  if (barrier > get_granted() && barrier <= reported_ && grants_.size() < kMaxGrants) {
    grants_.push_back({barrier, position});
  }
}

void BarrierTracker::complete_through(LogPosition commit) {
  while (!grants_.empty() && grants_.front().position.term == commit.term &&
         grants_.front().position.index <= commit.index) {
    completed_ = grants_.front().barrier;
    grants_.pop_front();
  }
}

void BarrierTracker::complete_barrier(BarrierId barrier) {
  completed_ = std::max(completed_, barrier);
  while (!grants_.empty() && grants_.front().barrier <= completed_) {
    grants_.pop_front();
  }
}

}  // namespace slotkv
