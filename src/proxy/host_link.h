#pragma once

#include "proxy/link_io.h"
#include "proxy/proxy_statistics.h"
#include "util/partial_input.h"
#include "util/retry_backoff.h"
#include "util/segment_relay.h"

namespace slotkv {

// The connection to one agent's ProxyRelay, which carries the segments of all its nodes. It is
// opened on demand.
class HostLink {
 public:
  HostLink(LinkIo& io, ProxyStatistics& statistics, Endpoint endpoint)
      : io_(io), statistics_(statistics), endpoint_(std::move(endpoint)) {}

  const Endpoint& get_endpoint() const { return endpoint_; }
  LinkId get_id() const { return id_; }
  MonotonicTime get_last_input_time() const { return last_input_time_; }
  // If it returns false, a connection is opened for a later call.
  bool request_use();
  void add_segment(std::string_view segment) { output_.append(segment); }
  void flush_output();

  void run_timers(MonotonicTime now);
  template <typename Handler>
  void receive_input(std::string_view bytes, MonotonicTime now, Handler handle_segment) {
    last_input_time_ = now;
    is_ready_ = true;
    backoff_.clear_failures();
    consume_input(input_, bytes, [&](std::string_view& input) {
      while (const std::optional<Segment> segment = take_segment(input)) {
        handle_segment(*segment);
      }
      return true;
    });
  }
  void resume_sending();
  void disconnect(MonotonicTime now);

 private:
  LinkIo& io_;
  ProxyStatistics& statistics_;
  LinkId id_;
  bool is_ready_ = false;  // The agent has answered.
  bool is_requested_ = false;
  bool is_socket_full_ = false;
  ByteBuffer output_;
  ByteBuffer input_;  // An incomplete segment.
  Endpoint endpoint_;
  MonotonicTime last_input_time_;
  MonotonicTime connect_deadline_;
  RetryBackoff backoff_{100ms, 10s};
};

}  // namespace slotkv
