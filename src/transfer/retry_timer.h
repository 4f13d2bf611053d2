#pragma once

#include "transfer/transfer_context.h"

namespace slotkv {

inline constexpr Duration kMinTransferRetryInterval = 40ms;
inline constexpr Duration kTransferHeartbeatInterval = 320ms;

// Paces a repeated message, backing off to the heartbeat interval. A new timer is due at once.
class TransferRetryTimer {
 public:
  void restart_timer(MonotonicTime now, Duration interval) {
    interval_ = interval;
    deadline_ = now + interval;
  }

  // Returns whether the message is due, and requests a wakeup for the next time that it is.
  bool poll_timer(TransferContext& context) {
    if (!context.poll_deadline(deadline_)) {
      return false;
    }
    restart_timer(context.environment.now,
                  std::clamp(2 * interval_, kMinTransferRetryInterval, kTransferHeartbeatInterval));
    context.request_wakeup(deadline_);
    return true;
  }

 private:
  MonotonicTime deadline_ = MonotonicTime::min();
  Duration interval_{};
};

}  // namespace slotkv
