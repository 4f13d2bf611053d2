#include "runtime/poller.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr int kSourceBits = 8;
constexpr Duration kMaxTimeout = 1h;

}  // namespace

Result<Poller> Poller::create(EventSource deferrable_source) {
  Poller poller;
  poller.deferrable_source_ = deferrable_source;
  for (FileDescriptor& instance : poller.instances_) {
    instance = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
    if (!instance) {
      return make_system_error("epoll_create1");
    }
  }
  return poller;
}

Status Poller::add_descriptor(const FileDescriptor& descriptor, PollToken token,
                              uint32_t interest) {
  if (control_descriptor(EPOLL_CTL_ADD, descriptor, token, interest) != 0) {
    return make_system_error("epoll_ctl");
  }
  return {};
}

void Poller::change_interest(const FileDescriptor& descriptor, PollToken token, uint32_t interest) {
  SLOTKV_CHECK(control_descriptor(EPOLL_CTL_MOD, descriptor, token, interest) == 0);
}

void Poller::defer_descriptor(const FileDescriptor& descriptor) {
  SLOTKV_CHECK(
      ::epoll_ctl(get_instance(PollScope::kUrgent), EPOLL_CTL_DEL, descriptor.get(), nullptr) == 0);
}

void Poller::remove_descriptor(const FileDescriptor& descriptor, EventSource source) {
  SLOTKV_CHECK(control_descriptor(EPOLL_CTL_DEL, descriptor, {source}, 0) == 0);
}

std::span<const PollEvent> Poller::wait_for_events(Duration timeout, PollScope scope) {
  const bool has_timeout = timeout != Duration::max();
  timeout = std::clamp(timeout, Duration::zero(), kMaxTimeout);
  std::array<epoll_event, kMaxEventCount> ready;
  int result = 0;
  if (has_precise_timeout_) {
    const timespec time = {.tv_sec = timeout / 1s, .tv_nsec = timeout % 1s / 1ns};
    result = ::epoll_pwait2(get_instance(scope), ready.data(), ready.size(),
                            has_timeout ? &time : nullptr, nullptr);
    has_precise_timeout_ = result >= 0 || errno == EINTR;
  } else {
    result = ::epoll_wait(get_instance(scope), ready.data(), ready.size(),
                          static_cast<int>(std::chrono::ceil<Milliseconds>(timeout).count()));
    SLOTKV_CHECK(result >= 0 || errno == EINTR);
  }

  const size_t event_count = std::max(result, 0);
  for (size_t index = 0; index < event_count; ++index) {
    const uint64_t data = ready[index].data.u64;
    events_[index] = {.token = {static_cast<EventSource>(data), data >> kSourceBits},
                      .flags = ready[index].events};
  }
  return {events_.data(), event_count};
}

int Poller::control_descriptor(int operation, const FileDescriptor& descriptor, PollToken token,
                               uint32_t interest) {
  epoll_event event = {
      .events = interest,
      .data = {.u64 = token.id << kSourceBits | static_cast<uint64_t>(token.source)}};
  const int result =
      ::epoll_ctl(get_instance(PollScope::kAll), operation, descriptor.get(), &event);
  if (result != 0 || token.source == deferrable_source_ || token.is_deferrable) {
    return result;
  }
  return ::epoll_ctl(get_instance(PollScope::kUrgent), operation, descriptor.get(), &event);
}

}  // namespace slotkv
