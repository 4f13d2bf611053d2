#pragma once

#include "transfer/transfer_context.h"
#include "util/retry_backoff.h"

namespace slotkv {

inline constexpr Duration kMinTransferRetryInterval = 40ms;
inline constexpr Duration kTransferHeartbeatInterval = 320ms;

// Paces a repeated message, backing off to the heartbeat interval. A new timer is due at once.
class TransferRetryTimer {
 public:
  void restart_timer(MonotonicTime now, Duration interval) { backoff_.set_delay(now, interval); }

  // Returns whether the message is due, and requests a wakeup for the next time that it is.
  bool poll_timer(TransferContext& context) {
    if (!context.poll_deadline(backoff_.get_retry_time())) {
      return false;
    }
    backoff_.record_failure(context.environment.now);
    context.request_wakeup(backoff_.get_retry_time());
    return true;
  }

 private:
  RetryBackoff backoff_{kMinTransferRetryInterval, kTransferHeartbeatInterval};
};

}  // namespace slotkv
