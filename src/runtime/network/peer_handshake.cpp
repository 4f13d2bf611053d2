#include "runtime/network/peer_handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <utility>

#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kNonceBytes = 32;
constexpr std::string_view kHelloMagic = "SLOTKVPR";
constexpr uint32_t kHandshakeVersion = 1;
// From format version 2, a nonce starts with this marker and the sender's version. The proofs cover
// both, which excludes a forced downgrade.
constexpr std::string_view kVersionMarker = "SLOTKVF";

FormatVersion read_announced_version(std::string_view nonce) {
  return nonce.starts_with(kVersionMarker)
             ? std::max(static_cast<FormatVersion>(nonce[kVersionMarker.size()]), kFormatVersion1)
             : kFormatVersion1;
}

struct Hello {
  Endpoint endpoint;
  std::optional<PeerChannel> dialed_channel;
  std::string_view nonce;

  bool is_valid() const {
    return !endpoint.host.empty() && nonce.size() == kNonceBytes &&
           (!dialed_channel || static_cast<size_t>(*dialed_channel) < kPeerChannelCount);
  }
};

struct Transcript {
  bool is_from_dialer = false;
  std::string_view dialer_hello;
  std::string_view acceptor_hello;
};

}  // namespace

std::string generate_nonce() {
  std::string nonce(kNonceBytes - kVersionMarker.size() - sizeof(FormatVersion), '\0');
  SLOTKV_CHECK(::getentropy(nonce.data(), nonce.size()) == 0);
  return nonce;
}

PeerHandshake::PeerHandshake(const PeerCredentials& credentials, const Endpoint& local_endpoint,
                             std::optional<PeerChannel> dialed_channel, std::string_view nonce)
    : credentials_(credentials),
      is_dialer_(dialed_channel.has_value()),
      channel_(dialed_channel.value_or(PeerChannel{})) {
  ByteBuffer hello;
  hello.append(kHelloMagic);
  append_fixed(hello, kHandshakeVersion);
  std::string marked_nonce(kVersionMarker);
  marked_nonce += static_cast<char>(credentials.format_version);
  marked_nonce += nonce;
  append_value(hello, Hello{local_endpoint, dialed_channel, marked_nonce}, kFormatVersion1);
  local_hello_ = hello.get_view();
}

Result<std::string> PeerHandshake::handle_message(std::string_view message) {
  SLOTKV_CHECK(!is_complete_);
  if (!has_remote_hello()) {
    SLOTKV_RETURN_IF_ERROR(accept_hello(message));
    secret_ = credentials_.cluster_secret;
    return is_dialer_ ? compute_proof(secret_, /*is_from_dialer=*/true) : std::string();
  }
  if (!is_dialer_ && !credentials_.accepted_secret.empty() && !is_valid_proof(secret_, message)) {
    secret_ = credentials_.accepted_secret;
  }
  if (!is_valid_proof(secret_, message)) {
    return make_error("the peer has a different cluster secret");
  }
  is_complete_ = true;
  return is_dialer_ ? std::string() : compute_proof(secret_, /*is_from_dialer=*/false);
}

bool PeerHandshake::is_secret_withdrawn() const {
  return is_complete_ && !has_peer_proven(credentials_.cluster_secret) &&
         (credentials_.accepted_secret.empty() || !has_peer_proven(credentials_.accepted_secret));
}

bool PeerHandshake::has_peer_proven(std::string_view secret) const {
  const std::string_view renewal = remote_renewal_;
  return secret == secret_ ||
         (!renewal.empty() && (is_valid_proof(secret, renewal.substr(0, kProofBytes)) ||
                               is_valid_proof(secret, renewal.substr(kProofBytes))));
}

std::string PeerHandshake::take_renewal() {
  const std::string& first_secret = credentials_.cluster_secret;
  const std::string& second_secret =
      credentials_.accepted_secret.empty() ? first_secret : credentials_.accepted_secret;
  if (!is_complete_ ||
      (local_renewal_.empty() && first_secret == secret_ && second_secret == secret_)) {
    return {};
  }
  const std::string renewal =
      compute_proof(first_secret, is_dialer_) + compute_proof(second_secret, is_dialer_);
  return std::exchange(local_renewal_, renewal) == renewal ? std::string() : renewal;
}

bool PeerHandshake::is_valid_proof(std::string_view secret, std::string_view proof) const {
  const std::string expected_proof = compute_proof(secret, /*is_from_dialer=*/!is_dialer_);
  return proof.size() == expected_proof.size() &&
         CRYPTO_memcmp(proof.data(), expected_proof.data(), proof.size()) == 0;
}

Status PeerHandshake::accept_hello(std::string_view message) {
  ByteReader reader(message);
  if (reader.read_bytes(kHelloMagic.size()) != kHelloMagic) {
    return make_error("the peer does not speak the slotkv peer protocol");
  }
  if (const auto version = reader.read_fixed<uint32_t>(); version != kHandshakeVersion) {
    return make_error("the peer has handshake version {}, but this node has version {}", version,
                      kHandshakeVersion);
  }
  const std::optional<Hello> hello = decode_value<Hello>(reader.get_remaining());
  if (!hello || hello->dialed_channel.has_value() == is_dialer_) {
    return make_error("the peer sent an invalid hello message");
  }
  const FormatVersion remote_version = read_announced_version(hello->nonce);
  if (remote_version < kMinPeerFormatVersion) {
    return make_error(
        "the peer has format_version={}, but this node links only to version {} and later; upgrade "
        "to 0.3.0 first, or stop every node and start the new program on all of them",
        int{remote_version}, int{kMinPeerFormatVersion});
  }
  remote_hello_ = message;
  common_version_ = std::min(credentials_.format_version, remote_version);
  remote_endpoint_ = hello->endpoint;
  channel_ = hello->dialed_channel.value_or(channel_);
  return {};
}

std::string PeerHandshake::compute_proof(std::string_view secret, bool is_from_dialer) const {
  static_assert(kProofBytes == SHA256_DIGEST_LENGTH);
  const std::string transcript =
      encode_value(is_dialer_ ? Transcript{is_from_dialer, local_hello_, remote_hello_}
                              : Transcript{is_from_dialer, remote_hello_, local_hello_});
  std::string proof(SHA256_DIGEST_LENGTH, '\0');
  SLOTKV_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                    reinterpret_cast<const unsigned char*>(transcript.data()), transcript.size(),
                    reinterpret_cast<unsigned char*>(proof.data()), nullptr) != nullptr);
  return proof;
}

}  // namespace slotkv
