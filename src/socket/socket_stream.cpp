#include "socket/socket_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

namespace slotkv {

SocketStream::SocketStream(FileDescriptor socket, TlsSession tls_session)
    : socket_(std::move(socket)), tls_session_(std::move(tls_session)) {
  if (tls_session_) {
    BIO* input = BIO_new(BIO_s_mem());
    BIO* output = BIO_new_socket(socket_.get(), BIO_NOCLOSE);
    SLOTKV_CHECK(input != nullptr && output != nullptr);
    SSL_set_bio(tls_session_.get(), input, output);
  }
}

Result<StreamState> SocketStream::receive_bytes(ByteBuffer& input, size_t max_bytes) {
  static thread_local ByteBuffer ciphertext;
  char* destination = (tls_session_ ? ciphertext : input).prepare_append(max_bytes);
  const ssize_t byte_count = ::recv(socket_.get(), destination, max_bytes, 0);
  if (byte_count == 0) {
    return StreamState::kEndOfInput;
  }
  if (byte_count < 0) {
    return errno == EAGAIN ? Result(StreamState::kOpen) : make_system_error("receive");
  }
  if (tls_session_) {
    return decrypt_records({destination, static_cast<size_t>(byte_count)}, input);
  }
  input.commit_append(byte_count);
  return StreamState::kOpen;
}

Result<size_t> SocketStream::send_bytes(std::string_view bytes) {
  if (tls_session_) {
    return send_records(bytes);
  }
  const ssize_t byte_count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (byte_count < 0) {
    return errno == EAGAIN ? Result<size_t>(0) : make_system_error("send");
  }
  return static_cast<size_t>(byte_count);
}

void SocketStream::shut_down_output() {
  if (tls_session_) {
    SSL_shutdown(tls_session_.get());
  }
  ::shutdown(socket_.get(), SHUT_WR);
}

bool SocketStream::has_finished_tls_handshake() const {
  return SSL_is_init_finished(tls_session_.get()) == 1;
}

Result<StreamState> SocketStream::decrypt_records(std::string_view ciphertext, ByteBuffer& input) {
  // A memory BIO never shrinks, so small pieces keep the memory of each connection low.
  constexpr size_t kMaxPieceBytes = 4096;
  constexpr int kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
  SSL* session = tls_session_.get();
  is_send_waiting_for_input_ = false;
  while (!ciphertext.empty()) {
    const int piece_bytes = static_cast<int>(std::min(ciphertext.size(), kMaxPieceBytes));
    SLOTKV_CHECK(BIO_write(SSL_get_rbio(session), ciphertext.data(), piece_bytes) == piece_bytes);
    ciphertext.remove_prefix(piece_bytes);

    ERR_clear_error();
    int result = 0;
    do {
      input.commit_append(result);
      result = SSL_read(session, input.prepare_append(kMaxRecordBytes), kMaxRecordBytes);
    } while (result > 0);
    const int error_code = SSL_get_error(session, result);
    if (error_code == SSL_ERROR_ZERO_RETURN) {
      return StreamState::kEndOfInput;
    }
    // SSL_ERROR_WANT_WRITE is a failure too. Without renegotiation, a read sends only the first
    // handshake, which fits into an empty socket buffer.
    if (error_code != SSL_ERROR_WANT_READ) {
      return describe_tls_failure(error_code);
    }
  }
  return StreamState::kOpen;
}

Result<size_t> SocketStream::send_records(std::string_view bytes) {
  SSL* session = tls_session_.get();
  size_t sent_bytes = 0;
  while (sent_bytes < bytes.size()) {
    ERR_clear_error();
    size_t record_bytes = 0;
    if (SSL_write_ex(session, bytes.data() + sent_bytes, bytes.size() - sent_bytes,
                     &record_bytes) != 1) {
      const int error_code = SSL_get_error(session, 0);
      if (error_code != SSL_ERROR_WANT_READ && error_code != SSL_ERROR_WANT_WRITE) {
        return describe_tls_failure(error_code);
      }
      is_send_waiting_for_input_ = error_code == SSL_ERROR_WANT_READ;
      break;
    }
    sent_bytes += record_bytes;
  }
  return sent_bytes;
}

Error SocketStream::describe_tls_failure(int error_code) const {
  if (error_code == SSL_ERROR_SYSCALL) {
    return make_system_error("TLS");
  }
  if (const auto result = SSL_get_verify_result(tls_session_.get()); result != X509_V_OK) {
    return make_error("TLS certificate verification failed: {}",
                      X509_verify_cert_error_string(result));
  }
  return make_tls_error("TLS");
}

}  // namespace slotkv
