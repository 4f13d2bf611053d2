#include "proxy/host_link.h"

namespace slotkv {
namespace {

constexpr Duration kConnectTimeout = 5s;

}  // namespace

bool HostLink::request_use() {
  is_requested_ |= !id_;
  return is_ready_ && !is_socket_full_;
}

void HostLink::flush_output() {
  if (!output_.empty() && !is_socket_full_) {
    ++statistics_.agent_send_count;
    output_.consume_front(io_.send_on_link(id_, output_.get_view()));
    is_socket_full_ = !output_.empty();
  }
}

void HostLink::run_timers(MonotonicTime now) {
  if (id_ && !is_ready_ && now >= connect_deadline_) {
    disconnect(now);
  } else if (!id_ && now >= backoff_.get_retry_time() && std::exchange(is_requested_, false)) {
    id_ = io_.open_link(endpoint_);
    connect_deadline_ = now + kConnectTimeout;
    add_segment(std::string(sizeof(SegmentHeader), '\0'));
    flush_output();
  }
}

void HostLink::resume_sending() {
  is_socket_full_ = false;
  flush_output();
}

void HostLink::disconnect(MonotonicTime now) {
  if (id_) {
    io_.close_link(std::exchange(id_, {}));
  }
  backoff_.record_failure(now);
  is_ready_ = is_socket_full_ = false;
  input_ = {};
  output_ = {};
}

}  // namespace slotkv
