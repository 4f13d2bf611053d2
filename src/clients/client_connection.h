#pragma once

#include <boost/intrusive/list.hpp>
#include <optional>

#include "clients/lockstep_detector.h"
#include "commands/session.h"
#include "execution/admission.h"
#include "protocol/request_parser.h"
#include "util/byte_buffer.h"
#include "util/byte_charge.h"

namespace slotkv {

// A barrier that was requested after a connection's input through `offset` had arrived.
struct InputBarrier {
  BarrierId id;
  uint64_t offset = 0;
  BarrierKind kind = BarrierKind::kReadIndex;
};

// Why a connection's next request has not run yet. Offsets count the connection's input bytes.
struct RequestWait {
  WaitReason reason = WaitReason::kNone;
  MonotonicTime retry_time;
  std::optional<Term> retry_term;

  // Requests that end at or before `timed_offset` have waited since `start_time`.
  MonotonicTime start_time;
  uint64_t timed_offset = 0;
  bool is_timeout_shared = false;  // `timed_offset` was extended past the request that waited.

  InputBarrier barrier;
  InputBarrier next_barrier;  // Requested in advance. It completes while earlier requests run.
};

// A client connection inside the node. Bytes flow from `input` through `held_replies` to `output`.
struct ClientConnection {
  using ListHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  ByteBuffer input;
  uint64_t input_offset = 0;  // Of the first byte of `input`.
  RequestParser parser;
  ByteBuffer held_replies;  // Waiting for a commit. The connection is not destroyed until empty.
  ByteBuffer output;
  SharedValueQueue shared_values;  // Of `output`, and then of `held_replies`.
  ByteCharge input_charge;
  ByteCharge output_charge;
  ByteCharge source_charge;

  ListHook schedule_hook;  // In the list of ready or of waiting connections.
  ListHook update_hook;
  ListHook throttle_hook;

  bool is_import_source = false;
  bool is_preferred_source = false;  // Continues to read while the other sources are paused.
  bool is_reading = true;
  bool is_socket_full = false;
  bool has_released_replies = false;  // Since the last send.
  bool has_ended_input = false;
  bool is_aborted = false;  // Its replies are discarded.
  bool is_closed = false;
  LockstepDetector lockstep;
  MonotonicTime last_input_time;
  MonotonicTime last_send_time;
  std::optional<MonotonicTime> unauthenticated_since;

  RequestWait wait;
  Session session;
};

template <ClientConnection::ListHook ClientConnection::* kHook>
using ConnectionList = boost::intrusive::list<
    ClientConnection,
    boost::intrusive::member_hook<ClientConnection, ClientConnection::ListHook, kHook>,
    boost::intrusive::constant_time_size<false>>;

using ScheduleList = ConnectionList<&ClientConnection::schedule_hook>;

}  // namespace slotkv
