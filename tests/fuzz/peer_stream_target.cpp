// The input is the byte stream of a dialing peer: its handshake, then the frames of a shared link.

#include <set>

#include "fuzz/fuzz_target.h"
#include "runtime/network/peer_frames.h"
#include "runtime/network/peer_session.h"

namespace slotkv::fuzz {
namespace {

// The nonce is fixed, so that the proof in the corpus is valid.
PeerSession make_session(std::optional<PeerChannel> dialed_channel) {
  static const PeerCredentials credentials = {"secret"};
  return PeerSession(
      {credentials, {"host", 1}, dialed_channel, std::string(generate_nonce().size(), 'n')});
}

// Checks that the greeting comes first, and that every sender is announced.
class CheckingHandler final : public SharedLinkHandler {
 public:
  void handle_greeting(const ServerGreeting& /*greeting*/) override {
    SLOTKV_CHECK(!std::exchange(has_greeting_, true));
  }
  void handle_node_addition(const AnnouncedNode& node) override {
    SLOTKV_CHECK(has_greeting_);
    endpoints_.insert(node.endpoint);
  }
  void handle_node_removal(const Endpoint& endpoint) override {
    SLOTKV_CHECK(endpoints_.contains(endpoint));
    endpoints_.erase(endpoints_.find(endpoint));
  }
  void handle_message(const Endpoint& sender, PeerIndex /*recipient*/,
                      std::string_view /*message*/) override {
    SLOTKV_CHECK(endpoints_.contains(sender));
  }
  void handle_progress(const Endpoint& sender, PeerIndex /*recipient*/) override {
    SLOTKV_CHECK(endpoints_.contains(sender));
  }

 private:
  bool has_greeting_ = false;
  std::multiset<Endpoint> endpoints_;
};

void run_input(std::string_view input) {
  SharedLinkReader reader;
  CheckingHandler handler;
  PeerSession session = make_session(std::nullopt);
  for (const char byte : input) {
    session.get_input().push_back(byte);
    if (!session.advance_handshake()) {
      return;
    }
    if (!session.get_handshake().is_complete()) {
      SLOTKV_CHECK(session.get_input().size() < sizeof(uint32_t) + kMaxHandshakeMessageBytes);
      continue;
    }
    const Result<std::optional<std::string_view>> frame = session.take_message();
    if (!frame || (*frame && !(*frame)->empty() && !reader.read_frame(**frame, handler))) {
      return;
    }
    reader.report_partial_frame(session.get_partial_message(), handler);
  }
}

std::vector<std::string> make_corpus() {
  PeerSession dialer = make_session(PeerChannel::kTransfer);
  dialer.get_input().append(make_session(std::nullopt).get_output().get_view());
  SLOTKV_CHECK(dialer.advance_handshake());
  const auto make_frame = [](const auto& header, std::string_view payload) {
    return std::string(header.data(), header.size()).append(payload);
  };
  for (const std::string& frame :
       {encode_control_frame(ServerGreeting{1, 1, {{0, {"host", 1}}, {1, {"host", 2}}}}),
        make_frame(encode_message_header({0, 1}), "first message"), std::string(),
        encode_control_frame(AnnouncedNode{2, {"host", 3}}),
        make_frame(encode_fragment_header({2, 0}, 10, 0), "first"),
        encode_control_frame(NodeRemoval{1}),
        make_frame(encode_fragment_header({2, 0}, 10, 5), "final")}) {
    enqueue_frame(dialer.get_output(), {{std::string_view(frame)}});
  }
  return {std::string(dialer.get_output().get_view())};
}

}  // namespace

FuzzTarget get_peer_stream_target() { return {"peer_stream", run_input, make_corpus}; }

}  // namespace slotkv::fuzz
