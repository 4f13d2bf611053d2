#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "runtime/socket/tls_context.h"
#include "util/byte_buffer.h"
#include "util/file_descriptor.h"

namespace slotkv {

enum class StreamState : uint8_t { kOpen, kEndOfInput };

// A non-blocking connection, with or without TLS. The TLS handshake advances as a side effect of
// sending and receiving. After an error the stream must be closed.
class SocketStream {
 public:
  SocketStream() = default;
  // `tls_session` may be null. If it is a client session, the first call must be send_bytes.
  SocketStream(FileDescriptor socket, TlsSession tls_session);

  explicit operator bool() const { return static_cast<bool>(socket_); }
  const FileDescriptor& get_socket() const { return socket_; }
  // While this is true, a call may spend milliseconds on public-key operations. An event loop
  // should advance only one such stream in each iteration (journal/networking.md).
  bool is_tls_handshake_pending() const { return tls_session_ && !has_finished_tls_handshake(); }

  // Reads at most `max_bytes` from the socket with one system call, and appends the data to
  // `input`. TLS holds back only an incomplete record, so the socket's readiness stays meaningful.
  // Data may be appended whatever the result.
  Result<StreamState> receive_bytes(ByteBuffer& input, size_t max_bytes);
  // Returns zero with TLS, at the end of the input and after an error, which receive_bytes handles.
  size_t try_receive_into(std::span<char> destination);

  // Returns how many bytes were accepted. The next call must start with the remaining ones.
  Result<size_t> send_bytes(std::string_view bytes);
  // Sends a prefix of the concatenation of `parts` with at most one system call, and returns its
  // size. That is zero with TLS and after an error, which the next send_bytes reports.
  size_t try_send_parts(std::span<const std::string_view> parts);
  // True if sending can continue only after receive_bytes, rather than when the socket is writable.
  bool is_send_waiting_for_input() const { return is_send_waiting_for_input_; }

  // Signals the end of the output, after the bytes that were accepted.
  void shut_down_output();

 private:
  class RecordSender;
  struct RecordSenderDeleter {
    void operator()(RecordSender* sender) const;
  };

  bool has_finished_tls_handshake() const;
  Result<StreamState> decrypt_records(std::string_view ciphertext, ByteBuffer& input);
  Result<size_t> send_records(std::string_view bytes);
  Error describe_tls_failure() const;

  FileDescriptor socket_;
  bool is_send_waiting_for_input_ = false;
  size_t encrypted_bytes_ = 0;  // Of the caller's bytes, but not yet reported as accepted.
  std::unique_ptr<RecordSender, RecordSenderDeleter> record_sender_;  // Only with TLS.
  TlsSession tls_session_;
};

}  // namespace slotkv
