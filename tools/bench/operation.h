#pragma once

#include <array>
#include <boost/intrusive/slist.hpp>
#include <cstdint>
#include <string_view>

#include "client/reply_parser.h"
#include "util/byte_buffer.h"
#include "util/clock.h"
#include "util/slot.h"

namespace slotkv::bench {

enum class OperationKind : uint8_t {
  kReadCatalog,
  kReadCart,
  kReadHold,
  kReadCounter,
  kReadOrder,
  kSampleKeys,
  kPlaceHold,
  kRenewHold,
  kReleaseHold,
  kWriteCart,
  kIncrementCounter,
  kCheckout,
  // The remaining kinds are not part of the mix.
  kClaimSeat,
  kWriteSeatMap,
  kWriteCatalog,
  kReadImported,
  kReadSeat,
  kReadSeatMap,
  kReadHotCounters,
};

inline constexpr auto kMixNames = std::to_array<std::string_view>(
    {"read-catalog", "read-cart", "read-hold", "read-counter", "read-order", "sample", "hold",
     "renew", "release", "write-cart", "increment", "checkout"});

// Each route has its own connections. Only those of kReplica send READONLY, so a reply on kPrimary
// comes from a primary even if the routing table is stale.
enum class Route : uint8_t { kPrimary, kReplica, kProbe };
inline constexpr size_t kRouteCount = 3;

enum class SampleKind : uint8_t { kNone, kRandomKey, kScan };

// Bit i stands for seat i of a party.
using SeatMask = uint8_t;

using QueueHook =
    boost::intrusive::slist_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;

template <typename Element>
using IntrusiveQueue = boost::intrusive::slist<Element, boost::intrusive::cache_last<true>>;

// One command or transaction, from its scheduled time through all redirects and retries.
struct alignas(64) Operation : QueueHook {
  MonotonicTime scheduled_at;
  OperationKind kind = OperationKind::kReadCatalog;
  Route route = Route::kPrimary;
  Slot slot;

  // Maintained by ClusterClient.
  MonotonicTime deadline;
  MonotonicTime sent_at;  // Not later than the first byte of the current attempt.
  uint32_t retry_count = 0;
  uint8_t reply_count = 0;        // Outstanding for the current attempt.
  bool may_have_applied = false;  // An earlier attempt has an unknown outcome and may yet run.

  // Maintained by the workload's models.
  uint32_t index = 0;            // Of the key, cart, counter, hold or order.
  uint32_t minimum = 0;          // The lowest version or count that the current attempt may return.
  bool was_settled = false;      // The hold was gone, or the order decided, before this attempt.
  bool is_resolving = false;     // The checkout is reading what an earlier attempt bought.
  bool has_other_slots = false;  // The checkout's attempt may use keys outside `slot`.
  uint8_t completed_party_size = 0;  // Nonzero if this hold is the last before a checkout.
  SeatMask remaining_seats = 0;
  SeatMask attempt_seats = 0;
  SampleKind sample_kind = SampleKind::kNone;

  bool is_write() const {
    return kind >= OperationKind::kPlaceHold && kind <= OperationKind::kWriteCatalog;
  }
  bool is_idempotent() const {
    return !is_write() || kind == OperationKind::kCheckout || kind == OperationKind::kWriteCatalog;
  }
  // Whether OVERLOADED ends it. A checkout depends on the other writes, so those are retried.
  bool is_droppable() const { return !is_write() || kind == OperationKind::kClaimSeat; }
  // Whether a successful reply must reflect every write acknowledged before the attempt.
  bool is_linearizable() const { return route == Route::kPrimary || is_write(); }
};

static_assert(sizeof(Operation) == 64, "an operation fills one cache line");

using OperationQueue = IntrusiveQueue<Operation>;

// Orders the events of one worker thread. Zero precedes all events.
using LogicalTime = uint64_t;

// What the replies on one TCP connection have proved about the state behind it.
struct ConnectionHistory {
  uint32_t connection_id = 0;
  LogicalTime observed_time = 0;  // The connection has shown a write that began at this time.
};

// The last reply of an attempt.
struct Response {
  client::ReplyView reply;
  MonotonicTime received_at;  // Not earlier than the last byte of the reply.
  ConnectionHistory& history;

  Response select_element(size_t index) const {
    return {reply.get_element(index), received_at, history};
  }
};

enum class ReplyAction : uint8_t { kComplete, kSendNextRequest, kFail };

// kFailed guarantees that the last request was not applied. kUnknown does not. kShed is a
// failure with OVERLOADED, which only an operation that is_droppable can have.
enum class Outcome : uint8_t { kCompleted, kFailed, kUnknown, kShed };

// Gives operations their meaning. ClusterClient handles routing and retries.
class OperationHandler {
 public:
  virtual ~OperationHandler() = default;

  // Appends the commands of one attempt and returns their number.
  virtual size_t encode_request(Operation& operation, ByteBuffer& output) = 0;
  // Receives every reply except redirects, retryable errors and UNKNOWN.
  virtual ReplyAction handle_response(Operation& operation, const Response& response) = 0;
  // Called exactly once for each operation.
  virtual void finish_operation(const Operation& operation, Outcome outcome, MonotonicTime now) = 0;
};

}  // namespace slotkv::bench
