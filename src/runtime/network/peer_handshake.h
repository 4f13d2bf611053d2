#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "util/peer_sender.h"

namespace slotkv {

inline constexpr size_t kMaxHandshakeMessageBytes = 512;
inline constexpr size_t kProofBytes = 32;
inline constexpr size_t kRenewalBytes = 2 * kProofBytes;

// What the nodes of a server present to their peers.
struct PeerCredentials {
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
//
// Later, each end sends a renewal whenever its secrets change: its proof for each of the two. So a
// link outlasts the secret of its handshake.
class PeerHandshake {
 public:
  // The dialer passes its channel, and the acceptor nullopt. `credentials` must outlive the object.
  PeerHandshake(const PeerCredentials& credentials, const Endpoint& local_endpoint,
                std::optional<PeerChannel> dialed_channel, std::string_view nonce);

  // The first message to send.
  std::string_view get_hello() const { return local_hello_; }
  // Returns the message to send in reply, which is empty if there is none.
  Result<std::string> handle_message(std::string_view message);

  bool is_dialer() const { return is_dialer_; }
  bool has_remote_hello() const { return !remote_hello_.empty(); }
  bool is_complete() const { return is_complete_; }
  // Whether the handshake is complete, but the credentials have no secret that the peer has proven.
  bool is_secret_withdrawn() const;
  // Returns the renewal to send, which is empty if the peer has it.
  std::string take_renewal();
  // The renewal is verified only when needed, because the peer may get a new secret first.
  void store_renewal(std::string_view renewal) { remote_renewal_ = renewal; }

  // These are authentic once the handshake is complete.
  const Endpoint& get_remote_endpoint() const { return remote_endpoint_; }
  PeerChannel get_channel() const { return channel_; }
  FormatVersion get_common_version() const { return common_version_; }

 private:
  Status accept_hello(std::string_view message);
  std::string compute_proof(std::string_view secret, bool is_from_dialer) const;
  bool is_valid_proof(std::string_view secret, std::string_view proof) const;
  bool has_peer_proven(std::string_view secret) const;

  const PeerCredentials& credentials_;
  bool is_dialer_;
  bool is_complete_ = false;
  PeerChannel channel_;
  FormatVersion common_version_ = kFormatVersion1;
  Endpoint remote_endpoint_;
  std::string local_hello_;
  std::string remote_hello_;
  std::string secret_;  // Selected when the first proof is computed.
  std::string local_renewal_;
  std::string remote_renewal_;
};

}  // namespace slotkv
