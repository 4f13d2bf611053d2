#pragma once

#include <openssl/types.h>

#include <atomic>
#include <memory>
#include <string>

#include "util/result.h"
#include "util/tls_files.h"

namespace slotkv {

struct TlsSessionDeleter {
  void operator()(SSL* session) const;
};
using TlsSession = std::unique_ptr<SSL, TlsSessionDeleter>;

// The groups for the key exchange.
enum class TlsGroups : uint8_t {
  kSystem,      // Those of the system's OpenSSL configuration.
  kPreferFast,  // X25519 or P-256 if the other side supports one, and otherwise P-384 or P-521.
};

// The certificates and policy of one side of TLS 1.2 or 1.3 connections. Copies share them, and may
// be used on any thread. A default-constructed context means no TLS, and creates null sessions.
class TlsContext {
 public:
  TlsContext() = default;
  static Result<TlsContext> create_for_server(const TlsFiles& files, TlsGroups groups,
                                              bool requires_client_certificate);
  static Result<TlsContext> create_for_client(const TlsFiles& files,
                                              TlsGroups groups = TlsGroups::kSystem);

  bool is_enabled() const { return context_ != nullptr; }

  TlsSession create_server_session() const;
  // The server's certificate must be valid for `host`, which is a name or an IP address.
  TlsSession create_client_session(const std::string& host) const;

  // Makes all copies of this context create their future sessions as `source` does. Both must be
  // enabled.
  void replace_configuration(const TlsContext& source) const {
    context_->store(source.context_->load());
  }

 private:
  static Result<TlsContext> create_context(const TlsFiles& files, TlsGroups groups);
  TlsSession create_session() const;

  std::shared_ptr<std::atomic<std::shared_ptr<SSL_CTX>>> context_;
};

// Describes the oldest error in this thread's OpenSSL error queue, and empties the queue.
Error make_tls_error(std::string_view operation);

}  // namespace slotkv
