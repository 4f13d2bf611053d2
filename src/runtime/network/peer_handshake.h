#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "util/peer_sender.h"

namespace slotkv {

inline constexpr size_t kMaxHandshakeMessageBytes = 512;

// What a node presents to its peers.
struct PeerCredentials {
  Endpoint endpoint;  // The announced peer endpoint.
  std::string cluster_secret;
  FormatVersion format_version = kLatestFormatVersion;  // The latest that the node reads.
  std::string accepted_secret;  // Unless it is empty, a dialer may prove it instead.
};

// Returns unpredictable bytes for one handshake.
std::string generate_nonce();

// Mutual challenge-response authentication:
//
//   both      hello: announced endpoint, format version, nonce, and the dialer's channel
//   dialer    proof: HMAC-SHA256(cluster secret, role and both hellos)
//   acceptor  proof, once it has verified the dialer's
//
// So merely connecting to a node yields nothing that depends on the secret.
class PeerHandshake {
 public:
  // The dialer passes its channel, and the acceptor nullopt. `credentials` must outlive the object.
  PeerHandshake(const PeerCredentials& credentials, std::optional<PeerChannel> dialed_channel,
                std::string_view nonce);

  // The first message to send.
  std::string_view get_hello() const { return local_hello_; }
  // Returns the message to send in reply, which is empty if there is none.
  Result<std::string> handle_message(std::string_view message);

  bool is_dialer() const { return is_dialer_; }
  bool has_remote_hello() const { return !remote_hello_.empty(); }
  bool is_complete() const { return is_complete_; }
  // Whether the credentials no longer include the secret of this complete handshake.
  bool is_secret_withdrawn() const;

  // These are authentic once the handshake is complete.
  const Endpoint& get_remote_endpoint() const { return remote_endpoint_; }
  PeerChannel get_channel() const { return channel_; }
  FormatVersion get_common_version() const { return common_version_; }

 private:
  Status accept_hello(std::string_view message);
  std::string compute_proof(bool is_from_dialer) const;
  bool is_valid_proof(std::string_view proof) const;

  const PeerCredentials& credentials_;
  bool is_dialer_;
  bool is_complete_ = false;
  PeerChannel channel_;
  FormatVersion common_version_ = kFormatVersion1;
  Endpoint remote_endpoint_;
  std::string local_hello_;
  std::string remote_hello_;
  std::string secret_;  // Selected when the first proof is computed.
};

}  // namespace slotkv
