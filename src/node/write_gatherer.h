#pragma once

#include "node/tick_grid.h"

namespace slotkv {

// Decides when a ticking event loop starts its log writes, so that all entries of a tick share one:
// those of its own primaries, and those from its peers. An entry that misses that write waits for a
// whole further one, and so do all later replies of its connection. See journal/commit-path.md.
//
// The write starts once each node that appended in the previous tick has done so again. Such a node
// may have no entry, so it is awaited only until the phase by which most ticks are complete.
class WriteGatherer {
 public:
  explicit WriteGatherer(const TickGrid& ticks) : ticks_(ticks) {}

  // Before TickGrid::record_tick, report when each node last appended, and then finish the tick.
  void record_append(MonotonicTime append_time);
  void finish_tick();

  // Whether the present tick's write awaits a node that last appended at `append_time`.
  bool is_append_expected(MonotonicTime append_time) const;
  // Returns the time from which a write may start.
  MonotonicTime get_write_time(MonotonicTime now, bool is_append_expected) const;
  // Reports that no entry waits for a write, at a time that get_write_time has allowed.
  void record_write(MonotonicTime now, bool is_append_expected);

 private:
  // An append at most this long before a tick belongs to it.
  Duration get_early_margin() const { return ticks_.get_interval() / 8; }
  MonotonicTime get_gather_end(MonotonicTime now, bool is_append_expected) const;

  const TickGrid& ticks_;
  Duration deadline_phase_{};
  bool has_late_append_ = false;
  bool is_tick_written_ = true;
  bool is_earlier_tick_written_ = true;
};

}  // namespace slotkv
