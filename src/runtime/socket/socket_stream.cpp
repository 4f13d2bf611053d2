#include "runtime/socket/socket_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <climits>
#include <vector>

#include "util/byte_size.h"

namespace slotkv {
namespace {

Result<size_t> send_to_socket(int socket, std::string_view bytes) {
  const ssize_t byte_count = ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (byte_count < 0) {
    return errno == EAGAIN ? Result<size_t>(0) : make_system_error("send");
  }
  return static_cast<size_t>(byte_count);
}

}  // namespace

// Sends the records that OpenSSL produces, and keeps what the socket does not accept. So OpenSSL
// never reports SSL_ERROR_WANT_WRITE, which in SSL_read would leave input that epoll cannot see.
class SocketStream::RecordSender {
 public:
  explicit RecordSender(int socket) : socket_(socket) {}

  // The BIO refers to this object.
  BIO* create_bio() {
    static const BIO_METHOD* const method = create_bio_method();
    BIO* bio = BIO_new(method);
    SLOTKV_CHECK(bio != nullptr);
    BIO_set_data(bio, this);
    return bio;
  }

  size_t count_unsent_bytes() const { return unsent_.size(); }

  // Returns the first error of any send.
  Status send_unsent_bytes() {
    if (!unsent_.empty()) {
      unsent_.consume_front(try_send(unsent_.get_view()));
      unsent_.shrink_to_fit();
    }
    return status_;
  }

 private:
  static BIO_METHOD* create_bio_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "RecordSender");
    SLOTKV_CHECK(method != nullptr);
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<RecordSender*>(BIO_get_data(bio))->send_records({data, data + size});
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, int64_t, void*) -> int64_t {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }

  void send_records(std::string_view records) {
    unsent_.append(records.substr(unsent_.empty() ? try_send(records) : 0));
  }

  size_t try_send(std::string_view bytes) {
    const Result<size_t> sent_bytes = send_to_socket(socket_, bytes);
    if (!sent_bytes && status_) {
      status_ = sent_bytes.get_error();
    }
    return sent_bytes ? *sent_bytes : 0;
  }

  int socket_;
  ByteBuffer unsent_;
  Status status_;
};

void SocketStream::RecordSenderDeleter::operator()(RecordSender* sender) const { delete sender; }

SocketStream::SocketStream(FileDescriptor socket, TlsSession tls_session)
    : socket_(std::move(socket)), tls_session_(std::move(tls_session)) {
  if (tls_session_) {
    record_sender_.reset(new RecordSender(socket_.get()));
    BIO* input = BIO_new(BIO_s_mem());
    SLOTKV_CHECK(input != nullptr);
    SSL_set_bio(tls_session_.get(), input, record_sender_->create_bio());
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

size_t SocketStream::try_receive_into(std::span<char> destination) {
  if (tls_session_) {
    return 0;
  }
  return std::max<ssize_t>(::recv(socket_.get(), destination.data(), destination.size(), 0), 0);
}

Result<size_t> SocketStream::send_bytes(std::string_view bytes) {
  if (tls_session_) {
    return send_records(bytes);
  }
  return send_to_socket(socket_.get(), bytes);
}

size_t SocketStream::try_send_parts(std::span<const std::string_view> parts) {
  if (tls_session_) {
    return 0;
  }
  std::vector<iovec> vectors;
  for (const std::string_view part : parts.first(std::min<size_t>(parts.size(), IOV_MAX))) {
    vectors.push_back({const_cast<char*>(part.data()), part.size()});
  }
  const msghdr message = {.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return std::max<ssize_t>(::sendmsg(socket_.get(), &message, MSG_NOSIGNAL), 0);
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
  constexpr size_t kMaxUnsentBytes = 64 * kKiB;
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
    if (error_code != SSL_ERROR_WANT_READ) {
      return describe_tls_failure();
    }
  }
  // Each refused renegotiation adds an alert, also if the remote side reads none.
  if (record_sender_->count_unsent_bytes() > kMaxUnsentBytes) {
    return make_error("TLS: the unsent records exceed {} bytes", kMaxUnsentBytes);
  }
  return StreamState::kOpen;
}

// Bytes count as accepted only once the socket has their whole record, so that the caller calls
// again until then, and a connection never closes with an unsent reply.
Result<size_t> SocketStream::send_records(std::string_view bytes) {
  SSL* session = tls_session_.get();
  size_t accepted_bytes = 0;
  for (bool needs_input = false;;) {
    SLOTKV_RETURN_IF_ERROR(record_sender_->send_unsent_bytes());
    const bool is_socket_full = record_sender_->count_unsent_bytes() > 0;
    is_send_waiting_for_input_ = needs_input && !is_socket_full;
    if (is_socket_full || needs_input) {
      return accepted_bytes;
    }
    const size_t sent_bytes = std::min(encrypted_bytes_, bytes.size() - accepted_bytes);
    encrypted_bytes_ -= sent_bytes;
    accepted_bytes += sent_bytes;
    if (accepted_bytes == bytes.size()) {
      return accepted_bytes;
    }
    ERR_clear_error();
    needs_input = SSL_write_ex(session, bytes.data() + accepted_bytes,
                               bytes.size() - accepted_bytes, &encrypted_bytes_) != 1;
    if (needs_input && SSL_get_error(session, 0) != SSL_ERROR_WANT_READ) {
      return describe_tls_failure();
    }
  }
}

Error SocketStream::describe_tls_failure() const {
  if (const auto result = SSL_get_verify_result(tls_session_.get()); result != X509_V_OK) {
    return make_error("TLS certificate verification failed: {}",
                      X509_verify_cert_error_string(result));
  }
  return make_tls_error("TLS");
}

}  // namespace slotkv
