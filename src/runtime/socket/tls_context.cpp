#include "runtime/socket/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <span>

#include "util/clock.h"
#include "util/file_descriptor.h"

namespace slotkv {
namespace {

constexpr Duration kSessionLifetime = 2h;

// Returns the body of an extension of the ClientHello, or nothing if it is absent.
std::span<const uint8_t> find_hello_extension(SSL* session, unsigned type) {
  const uint8_t* data = nullptr;
  size_t size = 0;
  SSL_client_hello_get0_ext(session, type, &data, &size);
  return {data, size};
}

bool supports_fast_group(SSL* session) {
  constexpr int kP256GroupId = 23;
  constexpr int kX25519GroupId = 29;
  // A length and then the IDs, each of 16 bits in big-endian order (RFC 8446, section 4.2.7).
  const std::span groups = find_hello_extension(session, TLSEXT_TYPE_supported_groups);
  for (size_t offset = 2; offset + 1 < groups.size(); offset += 2) {
    const int group_id = groups[offset] << 8 | groups[offset + 1];
    if (group_id == kP256GroupId || group_id == kX25519GroupId) {
      return true;
    }
  }
  return false;
}

// In TLS 1.3, OpenSSL 3.0 accepts the client's first usable key share whatever the server prefers.
// Removing the slow groups makes it request another share instead (journal/tls-handshake.md).
int exclude_slow_groups(SSL* session, int* /*alert*/, void* /*argument*/) {
  if (!find_hello_extension(session, TLSEXT_TYPE_key_share).empty() &&
      supports_fast_group(session)) {
    SSL_set1_groups_list(session, "X25519:P-256");
  }
  return SSL_CLIENT_HELLO_SUCCESS;
}

Status load_files(SSL_CTX* context, const TlsFiles& files) {
  // An encrypted key must fail instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  if (!files.ca_file.empty() && SSL_CTX_load_verify_file(context, files.ca_file.c_str()) != 1) {
    return make_tls_error("cannot load the certificate authority " + files.ca_file);
  }
  if (files.certificate_file.empty() != files.key_file.empty()) {
    return make_error("a TLS certificate file and its key file must be given together");
  }
  if (files.certificate_file.empty()) {
    return {};
  }
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1) {
    return make_tls_error("cannot load the certificate " + files.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_tls_error("cannot load the unencrypted private key " + files.key_file);
  }
  return {};
}

// Removes protocols before TLS 1.2, and its ciphers without ECDHE and AEAD, from what openssl.cnf
// allows. It enables nothing that the file forbids.
void restrict_system_policy(SSL_CTX* context) {
  std::string cipher_names;
  const STACK_OF(SSL_CIPHER)* ciphers = SSL_CTX_get_ciphers(context);
  for (int index = 0; index < sk_SSL_CIPHER_num(ciphers); ++index) {
    const SSL_CIPHER* cipher = sk_SSL_CIPHER_value(ciphers, index);
    if (SSL_CIPHER_get_kx_nid(cipher) == NID_kx_ecdhe && SSL_CIPHER_is_aead(cipher) == 1) {
      cipher_names += format_text("{}:", SSL_CIPHER_get_name(cipher));
    }
  }
  const bool has_ciphers =
      !cipher_names.empty() && SSL_CTX_set_cipher_list(context, cipher_names.c_str()) == 1;
  SSL_CTX_set_min_proto_version(context,
                                std::max<long>(SSL_CTX_get_min_proto_version(context),
                                               has_ciphers ? TLS1_2_VERSION : TLS1_3_VERSION));
}

}  // namespace

void TlsSessionDeleter::operator()(SSL* session) const { SSL_free(session); }

Result<TlsContext> TlsContext::create_for_server(const TlsFiles& files, TlsGroups groups,
                                                 bool requires_client_certificate) {
  SLOTKV_ASSIGN_OR_RETURN(TlsContext result, create_context(files, groups));
  SSL_CTX* context = result.context_->load().get();
  if (groups == TlsGroups::kPreferFast) {
    SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE);  // Covers groups in TLS 1.2.
    SSL_CTX_set_client_hello_cb(context, exclude_slow_groups, nullptr);
  }
  // Sessions resume from tickets, which only the clients store.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_timeout(context, kSessionLifetime / 1s);
  SSL_CTX_set_num_tickets(context, requires_client_certificate ? 0 : 1);
  if (requires_client_certificate) {
    // Resumption verifies no certificate, so a chain of tickets would outlast an expired one.
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return result;
}

Result<TlsContext> TlsContext::create_for_client(const TlsFiles& files, TlsGroups groups) {
  SLOTKV_ASSIGN_OR_RETURN(TlsContext result, create_context(files, groups));
  SSL_CTX* context = result.context_->load().get();
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  if (files.ca_file.empty() && SSL_CTX_set_default_verify_paths(context) != 1) {
    return make_tls_error("cannot load the system's certificate authorities");
  }
  return result;
}

TlsSession TlsContext::create_server_session() const {
  TlsSession session = create_session();
  if (session) {
    SSL_set_accept_state(session.get());
  }
  return session;
}

TlsSession TlsContext::create_client_session(const std::string& host) const {
  TlsSession session = create_session();
  if (!session) {
    return session;
  }
  SSL_set_connect_state(session.get());
  X509_VERIFY_PARAM* parameters = SSL_get0_param(session.get());
  if (X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) != 1) {
    SLOTKV_CHECK(X509_VERIFY_PARAM_set1_host(parameters, host.c_str(), 0) == 1);
    SSL_set_tlsext_host_name(session.get(), host.c_str());
  }
  return session;
}

Result<TlsContext> TlsContext::create_context(const TlsFiles& files, TlsGroups groups) {
  ERR_clear_error();
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  if (context == nullptr) {
    return make_tls_error("cannot initialize TLS");
  }
  TlsContext result;
  result.context_ = std::make_shared<std::atomic<std::shared_ptr<SSL_CTX>>>(
      std::shared_ptr<SSL_CTX>(context, SSL_CTX_free));
  restrict_system_policy(context);
  if (groups == TlsGroups::kPreferFast &&
      SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384:P-521") != 1) {
    return make_tls_error("cannot select the TLS groups");
  }
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_RELEASE_BUFFERS);
  SLOTKV_RETURN_IF_ERROR(load_files(context, files));
  return result;
}

TlsSession TlsContext::create_session() const {
  if (!context_) {
    return nullptr;
  }
  TlsSession session(SSL_new(context_->load().get()));
  SLOTKV_CHECK(session);
  return session;
}

Error make_tls_error(std::string_view operation) {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return make_system_error(operation, ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return make_error("{}: {}", operation, reason != nullptr ? reason : "unknown TLS error");
}

}  // namespace slotkv
