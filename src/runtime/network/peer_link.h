#pragma once

#include <memory>
#include <mutex>

#include "runtime/network/peer_session.h"
#include "runtime/poller.h"
#include "runtime/socket/socket_stream.h"
#include "runtime/socket/tcp_socket.h"

namespace slotkv {

// A PeerSession on a socket. After an error it must be destroyed.
//
// Once another thread may call try_send_empty_frame, the session's output must be accessed only
// through this class.
class PeerLink {
 public:
  PeerLink(Poller& poller, uint64_t id, SocketStream stream, PeerHandshake handshake)
      : poller_(poller), id_(id), stream_(std::move(stream)), session_(std::move(handshake)) {}

  uint64_t get_id() const { return id_; }
  PeerSession& get_session() { return session_; }
  const PeerHandshake& get_handshake() const { return session_.get_handshake(); }
  bool is_tls_handshake_pending() const { return stream_.is_tls_handshake_pending(); }

  // Sets the socket options and starts polling.
  Status start_polling();
  // From now on, the link does not end a poll of PollScope::kUrgent.
  void defer_events();
  // A busy peer reads nothing, and the kernel applies the acknowledgement timeout to its closed
  // receive window too. So the timeout is suspended meanwhile.
  void set_peer_busy(bool is_busy);
  // Bounds the unsent bytes in the kernel, which a later urgent frame cannot overtake.
  void limit_unsent_bytes() { set_unsent_byte_limit(stream_.get_socket(), kMiB); }
  // Appends a bounded number of bytes to the session's input. The end of the stream is an error.
  Status receive_input();
  // Requires a complete handshake. Like enqueue_frame for `header` and `parts`, but a large message
  // is copied only as far as the socket does not accept it at once. It also returns false if the
  // output has `max_queued_bytes`.
  bool send_message(std::string_view header, std::span<const std::string_view> parts,
                    size_t max_queued_bytes = SIZE_MAX);
  // Appends complete frames to the output.
  void enqueue_frames(std::string_view frames);
  // See PeerSession::enqueue_renewal.
  bool enqueue_renewal();
  // Sends as much of the session's output as the socket accepts. Once the socket is full, it does
  // nothing until mark_writable.
  Status send_output();
  void mark_writable();
  // The only function that another thread may call. It sends nothing while the link is in use,
  // because the thread that uses it may be descheduled or waiting for memory.
  void try_send_empty_frame();
  size_t count_queued_bytes();
  // Frees the empty buffers, which have grown to the size of the largest burst.
  void release_memory();

 private:
  Status send_output_locked();

  Poller& poller_;
  uint64_t id_;
  // Guards the stream, the session's output and the poll interest against try_send_empty_frame.
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();
  SocketStream stream_;
  PeerSession session_;
  size_t receive_bytes_ = 2 * kMaxHandshakeMessageBytes;  // Grows while reads fill it.
  bool is_socket_full_ = false;
  bool is_deferrable_ = false;
  uint32_t interest_ = EPOLLIN;
};

}  // namespace slotkv
