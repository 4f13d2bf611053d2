#include "bench/driver/poller.h"

#include <sys/timerfd.h>

#include <algorithm>

namespace slotkv::bench {
namespace {

constexpr int kMaxEventCount = 1024;

}  // namespace

Poller::Poller(Duration tick_interval)
    : epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)),
      events_(kMaxEventCount) {
  const timespec period{tick_interval / 1s, std::chrono::nanoseconds(tick_interval % 1s).count()};
  const itimerspec schedule{period, period};
  SLOTKV_CHECK(::timerfd_settime(timer_.get(), 0, &schedule, nullptr) == 0);
  SLOTKV_CHECK(add_socket(timer_, nullptr));
}

Status Poller::add_socket(const FileDescriptor& socket, void* owner) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = owner}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get(), &event) != 0) {
    return make_system_error("epoll_ctl");
  }
  return {};
}

Poller::Events Poller::wait_for_events() {
  const int event_count = ::epoll_wait(epoll_.get(), events_.data(), kMaxEventCount, -1);
  const auto end = events_.begin() + std::max(event_count, 0);
  const auto sockets_end = std::remove_if(
      events_.begin(), end, [](const epoll_event& event) { return event.data.ptr == nullptr; });
  uint64_t tick_count = 0;
  const bool has_ticked =
      sockets_end != end && ::read(timer_.get(), &tick_count, sizeof(tick_count)) > 0;
  return {{events_.begin(), sockets_end}, has_ticked};
}

}  // namespace slotkv::bench
