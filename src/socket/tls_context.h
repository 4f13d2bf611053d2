#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "util/result.h"
#include "util/tls_files.h"

namespace slotkv {

struct TlsSessionDeleter {
  void operator()(SSL* session) const;
};
using TlsSession = std::unique_ptr<SSL, TlsSessionDeleter>;

// The certificates and policy of one side of TLS 1.2 or 1.3 connections. Copies share them, and may
// be used on any thread. A default-constructed context means no TLS, and creates null sessions.
//
// Creating a context makes the process ignore SIGPIPE, since OpenSSL sends without MSG_NOSIGNAL.
class TlsContext {
 public:
  TlsContext() = default;
  static Result<TlsContext> create_for_server(const TlsFiles& files,
                                              bool requires_client_certificate);
  static Result<TlsContext> create_for_client(const TlsFiles& files);

  bool is_enabled() const { return context_ != nullptr; }

  TlsSession create_server_session() const;
  // The server's certificate must be valid for `host`, which is a name or an IP address.
  TlsSession create_client_session(const std::string& host) const;

 private:
  static Result<TlsContext> load_files(const TlsFiles& files);
  TlsSession create_session() const;

  std::shared_ptr<SSL_CTX> context_;
};

// Describes the oldest error in this thread's OpenSSL error queue, and empties the queue.
Error make_tls_error(std::string_view operation);

}  // namespace slotkv
