#include "runtime/network/listener.h"

#include <climits>

namespace slotkv {

Status Listener::start_listening() {
  if (::listen(socket_.get(), INT_MAX) != 0) {  // The kernel lowers the backlog to somaxconn.
    return make_system_error("cannot listen");
  }
  return poller_.add_descriptor(socket_, token_, EPOLLIN);
}

void Listener::run_timers(MonotonicTime now) {
  if (now >= resume_time_) {
    resume_time_ = MonotonicTime::max();
    poller_.change_interest(socket_, token_, EPOLLIN);
  }
}

AcceptedSocket Listener::accept_connection(MonotonicTime now) {
  constexpr Duration kPauseTime = 50ms;
  SocketAddress address;
  FileDescriptor socket(
      ::accept4(socket_.get(), address.get_pointer(), &address.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && errno == EAGAIN) {
    empty_backlog_time_ = now;
  }
  // Any other error concerns only the connection that it has removed from the queue.
  if (!socket && (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM)) {
    warnings_.write_warning(now, make_system_error("cannot accept connections").message);
    resume_time_ = now + kPauseTime;
    poller_.change_interest(socket_, token_, 0);
  }
  return {std::move(socket), address};
}

}  // namespace slotkv
