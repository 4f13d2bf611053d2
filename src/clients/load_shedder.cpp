#include "clients/load_shedder.h"

#include "pubsub/tracking_table.h"

namespace slotkv {
namespace {

// Less buffered input means that the last read has emptied the socket, which saves a system call.
constexpr size_t kMinBackloggedInputBytes = kKiB;
// A socket with this much may be full, and hide older requests in the client.
constexpr size_t kMinFullSocketBytes = 32 * kKiB;
// If even shedding cannot empty a socket, plain requests still run for this fraction of the time.
constexpr int kMaxDelayFactor = 10;
// A shorter series of late requests is a burst, or the backlog of a stall.
constexpr Duration kMinOverloadDuration = 100ms;
// A longer gap ends a series, so the stall of a paused process or a slow command adds nothing to
// it.
constexpr Duration kMaxLateRequestGap = 75ms;

// Whether an error can replace the request without changing the meaning of later requests. The next
// one would inherit a `lock_wait`, and then ignore the locks that were taken since its start.
bool is_sheddable(const Session& session, const CommandSpec& command) {
  if (command.keys.first == 0 || session.transaction.is_open() || session.lock_wait ||
      session.transaction.count_watches() > 0 || session.reply_mode != ReplyMode::kOn ||
      (session.tracking && session.tracking->has_caching_flag)) {
    return false;
  }
  return (std::holds_alternative<ReadHandler>(command.handler) ||
          std::holds_alternative<WriteHandler>(command.handler)) &&
         !command.flags.is_admin && !command.flags.is_blocking && session.is_permitted(command);
}

}  // namespace

void LoadShedder::record_queued_input(ClientConnection& connection) {
  const size_t unread_bytes = connection.input.size() >= kMinBackloggedInputBytes
                                  ? control_.count_unread_bytes(connection)
                                  : 0;
  QueuedInput& queued = connection.queued_input;
  const Duration delay = now_ - queued.time;
  const bool is_still_late = unread_bytes >= kMinFullSocketBytes && is_late(delay) &&
                             delay < kMaxDelayFactor * limits_.shed_delay;
  queued = {connection.input_offset + connection.input.size() + unread_bytes,
            is_still_late ? queued.time : now_};
}

void LoadShedder::record_wait(ClientConnection& connection, WaitReason reason) {
  if (!is_barrier_wait(reason) && reason != WaitReason::kOutput && reason != WaitReason::kLog) {
    connection.queued_input = {};
  }
}

// With TLS, a socket has more bytes than requests, so the input may never reach `end_offset`.
void LoadShedder::record_empty_queue(ClientConnection& connection, uint64_t offset) {
  if (connection.queued_input.end_offset > offset && control_.count_unread_bytes(connection) == 0) {
    connection.queued_input = {};
  }
}

bool LoadShedder::should_shed(const Session& session, const CommandSpec* command, Duration delay) {
  if (!is_late(delay) || command == nullptr || !is_sheddable(session, *command)) {
    return false;
  }
  return record_late_request(session.id) &&
         (!command->is_write() || delay >= limits_.shed_delay * 3 / 2);
}

// The backlog of a single connection delays nobody else, because the others have their own turns.
bool LoadShedder::record_late_request(ClientId id) {
  if (now_ - std::exchange(last_late_time_, now_) > kMaxLateRequestGap) {
    first_late_time_ = now_;
    last_late_client_id_ = id;
  }
  if (std::exchange(last_late_client_id_, id) != id) {
    last_client_switch_time_ = now_;
  }
  return now_ - first_late_time_ >= kMinOverloadDuration &&
         now_ - last_client_switch_time_ <= kMaxLateRequestGap;
}

}  // namespace slotkv
