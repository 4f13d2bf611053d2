#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "bench/operation.h"
#include "bench/report/statistics.h"

namespace slotkv::bench {

// Bounds a number that only one worker changes and that never decreases: a counter, or the version
// of a cart. A write whose outcome is unknown is neither acknowledged nor cancelled, so it stays
// within the bounds whenever it takes effect.
class MonotonicRegister {
 public:
  // A linearizable read that is sent now returns at least this.
  uint32_t get_committed() const { return committed_; }
  // No reply that has arrived by now exceeds this.
  uint32_t get_issued() const { return issued_; }
  bool has_unresolved_writes() const { return issued_ != acknowledged_; }

  // Each write adds one.
  void begin_write(LogicalTime now);
  void finish_write(Outcome outcome, LogicalTime now);

  // Checks a `value` that arrived on the connection with `history`, and updates that history.
  std::optional<Violation> observe_value(uint64_t value, uint32_t minimum,
                                         ConnectionHistory& history, LogicalTime now);

  std::string describe_state(uint32_t minimum) const;

 private:
  void raise_committed(uint32_t value, LogicalTime now);

  LogicalTime issued_at_ = 0;     // The value `issued_` includes a write that began at this time.
  LogicalTime committed_at_ = 0;  // The value had reached `committed_` by this time.
  uint32_t issued_ = 0;
  uint32_t acknowledged_ = 0;
  uint32_t committed_ = 0;
  uint32_t last_value_ = 0;
  uint32_t last_connection_id_ = 0;
};

}  // namespace slotkv::bench
