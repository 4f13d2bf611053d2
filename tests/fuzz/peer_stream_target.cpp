// The input is the byte stream of a dialing peer: its handshake, then frames.

#include "fuzz/fuzz_target.h"
#include "runtime/network/peer_session.h"

namespace slotkv::fuzz {
namespace {

// The nonce is fixed, so that the proof in the corpus is valid.
PeerSession make_session(std::optional<PeerChannel> dialed_channel) {
  static const PeerCredentials credentials = {{"host", 1}, "secret"};
  return PeerSession({credentials, dialed_channel, std::string(generate_nonce().size(), 'n')});
}

void run_input(std::string_view input) {
  PeerSession session = make_session(std::nullopt);
  for (const char byte : input) {
    session.get_input().push_back(byte);
    if (!session.advance_handshake()) {
      return;
    }
    if (!session.get_handshake().is_complete()) {
      SLOTKV_CHECK(session.get_input().size() < sizeof(uint32_t) + kMaxHandshakeMessageBytes);
    } else if (!session.take_message()) {
      return;
    }
  }
}

std::vector<std::string> make_corpus() {
  PeerSession dialer = make_session(PeerChannel::kTransfer);
  dialer.get_input().append(make_session(std::nullopt).get_output().get_view());
  SLOTKV_CHECK(dialer.advance_handshake());
  for (const std::string_view message : {"first message", "", "third message"}) {
    enqueue_frame(dialer.get_output(), {&message, 1});
  }
  return {std::string(dialer.get_output().get_view())};
}

}  // namespace

FuzzTarget get_peer_stream_target() { return {"peer_stream", run_input, make_corpus}; }

}  // namespace slotkv::fuzz
