#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "runtime/network/listener.h"
#include "runtime/socket/socket_stream.h"

namespace slotkv {

// An accepted connection before its receiver knows of it.
struct IncomingConnection {
  uint64_t listener_id = 0;
  SocketAddress remote_address;
  SocketStream stream;
  ByteBuffer input;  // What has followed the TLS handshake in its last read.
  bool has_input_ended = false;
};

// Runs the TLS handshakes of accepted sockets on its own threads, so that their public-key
// operations delay no request. Under overload the newest client goes first: the oldest is the
// likeliest to time out and waste the work. See journal/tls-handshake-threads.md.
//
// The public functions belong to the event loop.
class TlsAcceptor {
 public:
  static constexpr size_t kMaxHandshakeCount = 16'384;
  static constexpr Duration kHandshakeTimeout = 10s;
  // After this time, a begun handshake gives up its memory to one that waits for it.
  static constexpr Duration kEvictionDelay = 2s;

  // `poller` reports `token` when take_connections has a result. Begun handshakes may take 5% of
  // `memory_limit`, which is in bytes for the whole process. The others wait without TLS state.
  TlsAcceptor(Poller& poller, PollToken token, TlsContext tls,
              std::optional<uint64_t> memory_limit = std::nullopt);
  ~TlsAcceptor();

  // A connection whose handshake fails or times out is closed without a report.
  Status start_handshake(uint64_t listener_id, AcceptedSocket accepted);
  // Includes the finished ones that take_connections has not returned.
  size_t count_handshakes() const { return handshake_count_.load(std::memory_order_relaxed); }
  std::vector<IncomingConnection> take_connections();

 private:
  class Worker;

  Status add_worker();
  void publish_connection(IncomingConnection connection);

  Poller& poller_;
  PollToken token_;
  TlsContext tls_;
  FileDescriptor completion_event_;  // Edge-triggered, so it is never read.
  std::atomic<size_t> handshake_count_ = 0;
  std::mutex mutex_;
  std::vector<IncomingConnection> finished_connections_;
  size_t last_worker_index_ = 0;
  const size_t max_worker_count_;                 // Counted before a CoreBinder restricts the loop.
  const size_t max_begun_count_;                  // Of each worker.
  std::vector<std::unique_ptr<Worker>> workers_;  // Started when they are needed.
};

}  // namespace slotkv
