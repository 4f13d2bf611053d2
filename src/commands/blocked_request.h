#pragma once

#include <memory>
#include <optional>

#include "commands/key_wait.h"
#include "protocol/reply_writer.h"
#include "storage/key_wait_queues.h"
#include "util/byte_charge.h"
#include "util/clock.h"

namespace slotkv {

enum class UnblockReason : uint8_t { kTimeout, kError };

// Returns the maximum for a `timeout` of zero, or for one that could overflow the clock.
inline MonotonicTime compute_wait_deadline(MonotonicTime start_time,
                                           std::chrono::milliseconds timeout) {
  return timeout.count() == 0 || timeout > std::chrono::years(100) ? MonotonicTime::max()
                                                                   : start_time + timeout;
}

// A blocking command from its first wait until its reply, on a node or in a proxy. The request
// itself stays in the connection's input.
struct BlockedRequest {
  BlockedRequest(MonotonicTime start_time, std::chrono::milliseconds timeout)
      : deadline(timeout.count() == 0 || timeout > std::chrono::years(100) ? MonotonicTime::max()
                                                                           : start_time + timeout) {
  }

  // Writes the reply of a request that ends without a result.
  void write_empty_reply(ReplyWriter reply) const {
    unblock_reason == UnblockReason::kError
        ? reply.write_error("UNBLOCKED client unblocked via CLIENT UNBLOCK")
        : reply.write_null_array();
  }

  MonotonicTime deadline;
  std::optional<UnblockReason> unblock_reason;  // Set by CLIENT UNBLOCK.

  // Only a node uses the rest.
  KeyWait wait;
  std::unique_ptr<KeyWaitQueues::Registration> registration;
  ByteCharge memory_charge;
  MonotonicTime reservation_deadline;  // Since the last ready notice to its proxy.
};

}  // namespace slotkv
