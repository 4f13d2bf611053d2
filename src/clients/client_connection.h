#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <list>
#include <optional>

#include "clients/lockstep_detector.h"
#include "clients/write_meter.h"
#include "commands/session.h"
#include "execution/admission.h"
#include "protocol/request_parser.h"
#include "util/byte_buffer.h"
#include "util/byte_charge.h"
#include "util/retry_backoff.h"

namespace slotkv {

// A barrier that was requested after a connection's input through `offset` had arrived.
struct InputBarrier {
  BarrierId id;
  uint64_t offset = 0;
  BarrierKind kind = BarrierKind::kReadIndex;
};

// A quantity whose growth can end a wait.
enum class WaitEvent : uint8_t {
  kRouting,           // Counts the changes of slot states and of the cluster map.
  kProgress,          // Counts those, commits and the ends of background work.
  kReadIndexBarrier,  // The last completed barrier of that kind.
  kLogEntryBarrier,
  kLogCapacity,  // One while the log accepts proposals.
  kImportCapacity,
  kCopierCapacity,  // One unless a copier is behind.
  kUnpause,         // One unless clients are paused.
  kReplication,     // The log index that `replica_count` replicas hold.
  kFreeOutput,      // The bytes that are left below the output limit.
  kOwnOutput,       // Has no level. The connection's next send wakes it.
  kKey,             // Has no level. The signal of a key's queue wakes the connection.
};

// Holds once the level of `event` is at least `threshold`.
struct WaitCondition {
  WaitEvent event = WaitEvent::kRouting;
  uint8_t replica_count = 0;
  uint64_t threshold = 0;

  friend auto operator<=>(const WaitCondition&, const WaitCondition&) = default;
};

// The time that a connection or a background job has used. See WorkScheduler.
struct TimeAccount {
  Duration used_time{};
};

// The input before `end_offset` had arrived at `time`. See LoadShedder.
struct QueuedInput {
  uint64_t end_offset = 0;
  MonotonicTime time;
};

// Why a connection's next request has not run yet. Offsets count the connection's input bytes.
struct RequestWait {
  // A wait for kOutput is caused by the client, and its socket fails if the client has left.
  bool is_waiting_for_server() const {
    return reason != WaitReason::kNone && reason != WaitReason::kOutput;
  }

  WaitReason reason = WaitReason::kNone;
  bool ends_at_hangup = false;  // The request must not run for a client that has left.
  WaitCondition condition;
  MonotonicTime retry_time;
  // A wait without a timeout of its own may also end by a timer of another module.
  RetryBackoff fallback{10ms, 160ms};
  std::optional<Term> retry_term;
  uint64_t effect_bytes = 0;  // See RequestProgress.

  // Requests that end at or before `timed_offset` have waited since `start_time`.
  MonotonicTime start_time;
  uint64_t timed_offset = 0;
  bool is_timeout_shared = false;  // `timed_offset` was extended past the request that waited.
  // Requests that end at or before `received_offset` had arrived by `received_time`.
  MonotonicTime received_time;
  uint64_t received_offset = 0;

  InputBarrier barrier;
  InputBarrier next_barrier;  // Requested in advance. It completes while earlier requests run.
};

enum class ConfirmationKind : uint8_t { kSubscription, kBroadcast };

// In a proxy, the output from `offset` on waits for the confirmation of a request.
struct UnconfirmedReply {
  uint64_t offset = 0;
  ConfirmationKind kind = ConfirmationKind::kSubscription;
};

// A client connection inside the node. Bytes flow from `input` through `held_replies` to `output`.
struct ClientConnection {
  using ListHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using SetHook =
      boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>,
                                        boost::intrusive::optimize_size<true>>;

  // Whether it is ready, deferred or waiting, and so may have a complete request.
  bool has_backlog() const { return schedule_hook.is_linked() || order_hook.is_linked(); }
  void leave_queues() {
    schedule_hook.unlink();
    if (order_hook.is_linked()) [[unlikely]] {
      order_hook.unlink();
      timer_hook.unlink();
    }
  }

  ByteBuffer input;
  uint64_t input_offset = 0;  // Of the first byte of `input`.
  RequestParser parser;
  ByteBuffer held_replies;  // Waiting for a commit. The connection is not destroyed until empty.
  ByteBuffer output;
  uint64_t output_offset = 0;                       // Of the first byte of `output`.
  std::list<UnconfirmedReply> unconfirmed_replies;  // Ascending.
  SharedValueQueue shared_values;                   // Of `output`, and then of `held_replies`.
  size_t forwarded_bytes = 0;  // In a proxy: the unanswered requests and their replies so far.
  ByteCharge input_charge;
  ByteCharge output_charge;
  ByteCharge unauthenticated_charge;
  ByteCharge source_charge;
  ByteCharge shared_source_count_charge;  // Like the next, for the whole server.
  ByteCharge source_count_charge;         // One while it is an import source.
  ByteCharge drained_count_charge;        // One while it is an import source that has hung up.

  ListHook schedule_hook;  // Among the ready connections.
  SetHook order_hook;      // Among the deferred or the waiting connections.
  SetHook timer_hook;      // Among the waiting connections that have a timeout.
  ListHook update_hook;
  ListHook throttle_hook;

  bool is_import_source = false;     // See ImportFlowController.
  bool is_preferred_source = false;  // Continues to read while the other sources are paused.
  bool may_start_request = false;    // Is read once although the other sources are paused.
  bool is_reading = true;
  bool is_socket_full = false;
  bool is_slow_reader = false;         // Its socket stayed full for long the last time.
  bool is_postponed = false;           // Its next request has already yielded to others.
  bool has_released_replies = false;   // Since the last send.
  bool has_hung_up = false;            // Its input has an end, which may be unread.
  bool forbids_blocking_pops = false;  // See ClientTable::admit_request.
  bool has_ended_input = false;
  bool is_aborted = false;  // Its replies are discarded.
  bool is_closed = false;
  LockstepDetector lockstep;
  WriteMeter write_meter;
  TimeAccount account;
  Duration enqueue_round_end{};  // Identifies the round in which it became runnable.
  MonotonicTime last_input_time;
  MonotonicTime last_send_time;
  std::optional<MonotonicTime> blocked_since;  // A send has left output, which remains.
  std::optional<MonotonicTime> unauthenticated_since;

  QueuedInput queued_input;
  RequestWait wait;
  Session session;
};

template <ClientConnection::ListHook ClientConnection::* kHook>
using ConnectionList = boost::intrusive::list<
    ClientConnection,
    boost::intrusive::member_hook<ClientConnection, ClientConnection::ListHook, kHook>,
    boost::intrusive::constant_time_size<false>>;

// Connections with equal keys keep the order of their insertion.
template <ClientConnection::SetHook ClientConnection::* kHook, typename KeyOf>
using ConnectionSet = boost::intrusive::multiset<
    ClientConnection,
    boost::intrusive::member_hook<ClientConnection, ClientConnection::SetHook, kHook>,
    boost::intrusive::key_of_value<KeyOf>, boost::intrusive::constant_time_size<false>>;

using ScheduleList = ConnectionList<&ClientConnection::schedule_hook>;

}  // namespace slotkv
