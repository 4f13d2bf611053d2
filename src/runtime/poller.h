#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <span>

#include "util/clock.h"
#include "util/file_descriptor.h"

namespace slotkv {

enum class EventSource : uint8_t {
  kClient,
  kClientListener,
  kPeerLink,
  kPeerListener,
  kWakeup,  // Only interrupts the poll.
  kTimer,
  kSignal,
  kMonitoring,
  kHttp,
  kHttpListener,
};

// kUrgent omits the descriptors of the poller's deferrable source, and those with a deferrable
// token.
enum class PollScope : uint8_t { kAll, kUrgent };

// Names the owner of a descriptor. IDs are never reused, so a stale event finds no owner.
struct PollToken {
  EventSource source = EventSource::kClient;
  uint64_t id = 0;             // Below 2^56.
  bool is_deferrable = false;  // Not reported in events.
};

struct PollEvent {
  PollToken token;
  uint32_t flags = 0;

  bool is_readable() const { return (flags & EPOLLIN) != 0; }
  bool is_writable() const { return (flags & EPOLLOUT) != 0; }
  // Reported whatever the interest.
  bool is_broken() const { return (flags & (EPOLLERR | EPOLLHUP)) != 0; }
};

// Waits for descriptors with epoll. An interest is a set of EPOLL flags. Closing a descriptor
// removes it.
class Poller {
 public:
  // Bounds the work of one iteration. The kernel reports the remaining descriptors first next time.
  static constexpr size_t kMaxEventCount = 1024;

  static Result<Poller> create(EventSource deferrable_source = EventSource::kClient);

  Status add_descriptor(const FileDescriptor& descriptor, PollToken token, uint32_t interest);
  void change_interest(const FileDescriptor& descriptor, PollToken token, uint32_t interest);
  // Later calls for `descriptor`, which must not be deferrable yet, need a deferrable token.
  void defer_descriptor(const FileDescriptor& descriptor);
  void remove_descriptor(const FileDescriptor& descriptor, EventSource source);

  // The result is valid until the next call.
  std::span<const PollEvent> wait_for_events(Duration timeout, PollScope scope = PollScope::kAll);

 private:
  Poller() = default;

  int get_instance(PollScope scope) const { return instances_[static_cast<size_t>(scope)].get(); }

  int control_descriptor(int operation, const FileDescriptor& descriptor, PollToken token,
                         uint32_t interest);

  std::array<FileDescriptor, 2> instances_;  // Indexed by PollScope.
  EventSource deferrable_source_{};
  bool has_precise_timeout_ = true;  // epoll_pwait2 needs Linux 5.11.
  std::array<PollEvent, kMaxEventCount> events_;
};

}  // namespace slotkv
