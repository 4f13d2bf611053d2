#pragma once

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
  // Whether a node has told the waiter's proxy to send the request again.
  enum class Notice : uint8_t {
    kNone,
    kRecent,   // One element of each of its keys is reserved against the waiters behind it.
    kOverdue,  // The proxy has not reacted in time.
  };

  BlockedRequest(MonotonicTime start_time, std::chrono::milliseconds timeout)
      : deadline(timeout.count() == 0 || timeout > std::chrono::years(100) ? MonotonicTime::max()
                                                                           : start_time + timeout) {
  }
  BlockedRequest(const BlockedRequest&) = delete;
  BlockedRequest& operator=(const BlockedRequest&) = delete;
  ~BlockedRequest() {
    if (notice == Notice::kRecent) {
      registration->signal_keys();  // NOLINT(bugprone-unchecked-optional-access)
    }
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
  std::optional<KeyWaitQueues::Registration> registration;
  ByteCharge memory_charge;
  Notice notice = Notice::kNone;
  MonotonicTime notice_deadline;
};

}  // namespace slotkv
