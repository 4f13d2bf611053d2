#include "socket/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <csignal>

#include "util/file_descriptor.h"

namespace slotkv {

void TlsSessionDeleter::operator()(SSL* session) const { SSL_free(session); }

Result<TlsContext> TlsContext::create_for_server(const TlsFiles& files,
                                                 bool requires_client_certificate) {
  SLOTKV_ASSIGN_OR_RETURN(TlsContext result, load_files(files));
  SSL_CTX* context = result.context_.get();
  // Connections are long-lived, so session resumption would only cost memory.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  if (requires_client_certificate) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return result;
}

Result<TlsContext> TlsContext::create_for_client(const TlsFiles& files) {
  SLOTKV_ASSIGN_OR_RETURN(TlsContext result, load_files(files));
  SSL_CTX* context = result.context_.get();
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

Result<TlsContext> TlsContext::load_files(const TlsFiles& files) {
  std::signal(SIGPIPE, SIG_IGN);
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  if (context == nullptr) {
    return make_tls_error("cannot initialize TLS");
  }
  TlsContext result;
  result.context_.reset(context, SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");  // For TLS 1.2.
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_RELEASE_BUFFERS);
  // An encrypted key must fail instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });

  if (!files.ca_file.empty() && SSL_CTX_load_verify_file(context, files.ca_file.c_str()) != 1) {
    return make_tls_error("cannot load the certificate authority " + files.ca_file);
  }
  if (files.certificate_file.empty() != files.key_file.empty()) {
    return make_error("a TLS certificate file and its key file must be given together");
  }
  if (files.certificate_file.empty()) {
    return result;
  }
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1) {
    return make_tls_error("cannot load the certificate " + files.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_tls_error("cannot load the unencrypted private key " + files.key_file);
  }
  return result;
}

TlsSession TlsContext::create_session() const {
  if (!context_) {
    return nullptr;
  }
  TlsSession session(SSL_new(context_.get()));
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
