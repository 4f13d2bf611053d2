#include "runtime/network/peer_session.h"

#include <gtest/gtest.h>

#include "util/byte_codec.h"

namespace slotkv {
namespace {

const Endpoint dialer_endpoint = {"dialer", 1};
const Endpoint acceptor_endpoint = {"acceptor", 2};
const PeerCredentials dialer_credentials = {"s3cr3t"};
const PeerCredentials acceptor_credentials = {"s3cr3t"};

PeerSession make_dialer(const PeerCredentials& credentials = dialer_credentials) {
  return PeerSession({credentials, dialer_endpoint, PeerChannel::kGossip, generate_nonce()});
}

PeerSession make_acceptor() {
  return PeerSession({acceptor_credentials, acceptor_endpoint, std::nullopt, generate_nonce()});
}

std::string take_output(PeerSession& session) {
  return std::string(std::exchange(session.get_output(), {}).get_view());
}

Status deliver_bytes(std::string_view bytes, PeerSession& receiver) {
  receiver.get_input().append(bytes);
  return receiver.advance_handshake();
}

// Returns all that the dialer sent.
Result<std::string> run_handshake(PeerSession& dialer, PeerSession& acceptor) {
  SLOTKV_RETURN_IF_ERROR(deliver_bytes(take_output(acceptor), dialer));
  std::string dialer_bytes = take_output(dialer);
  SLOTKV_RETURN_IF_ERROR(deliver_bytes(dialer_bytes, acceptor));
  SLOTKV_RETURN_IF_ERROR(deliver_bytes(take_output(acceptor), dialer));
  return dialer_bytes;
}

class PeerSessionTest : public testing::Test {
 protected:
  PeerSession dialer = make_dialer();
  PeerSession acceptor = make_acceptor();
};

TEST_F(PeerSessionTest, ExchangesEndpointsAndChannelWithoutSendingSecret) {
  EXPECT_EQ(run_handshake(dialer, acceptor)->find("s3cr3t"), std::string::npos);
  EXPECT_TRUE(dialer.get_handshake().is_complete());
  EXPECT_TRUE(acceptor.get_handshake().is_complete());
  EXPECT_EQ(dialer.get_handshake().get_remote_endpoint(), acceptor_endpoint);
  EXPECT_EQ(acceptor.get_handshake().get_remote_endpoint(), dialer_endpoint);
  EXPECT_EQ(acceptor.get_handshake().get_channel(), PeerChannel::kGossip);
}

TEST_F(PeerSessionTest, AcceptorSendsNoProofToDialerWithWrongSecret) {
  const PeerCredentials credentials = {""};
  PeerSession other_dialer = make_dialer(credentials);
  EXPECT_EQ(run_handshake(other_dialer, acceptor).get_error().message,
            "the peer has a different cluster secret");
  EXPECT_EQ(take_output(acceptor), "");
}

TEST_F(PeerSessionTest, AgreesOnTheOlderFormatVersion) {
  for (const FormatVersion version :
       {kMinPeerFormatVersion, kLatestFormatVersion, FormatVersion{99}}) {
    const PeerCredentials credentials = {"s3cr3t", version};
    PeerSession other_dialer = make_dialer(credentials);
    PeerSession other_acceptor = make_acceptor();
    ASSERT_TRUE(run_handshake(other_dialer, other_acceptor));
    const FormatVersion expected = std::min(version, kLatestFormatVersion);
    EXPECT_EQ(other_dialer.get_handshake().get_common_version(), expected);
    EXPECT_EQ(other_acceptor.get_handshake().get_common_version(), expected);
  }
}

TEST_F(PeerSessionTest, RefusesAPeerBeforeTheMinimumVersion) {
  for (const FormatVersion version : {kFormatVersion1, kFormatVersion2}) {
    PeerSession old_dialer = make_dialer();
    std::string hello = take_output(old_dialer);
    hello[hello.find("SLOTKVF") + 7] = static_cast<char>(version);
    PeerSession other_acceptor = make_acceptor();
    const std::string message = deliver_bytes(hello, other_acceptor).get_error().message;
    EXPECT_TRUE(message.starts_with(format_text("the peer has format_version={}", int{version})));
  }
}

TEST_F(PeerSessionTest, RefusesAlteredFormatVersion) {
  std::string hello = take_output(acceptor);
  hello[hello.find("SLOTKVF") + 7] = kMinPeerFormatVersion;
  ASSERT_TRUE(deliver_bytes(hello, dialer));
  EXPECT_FALSE(deliver_bytes(take_output(dialer), acceptor));
}

TEST_F(PeerSessionTest, RefusesOtherHandshakeVersion) {
  std::string hello = take_output(acceptor);
  hello[hello.find("SLOTKVPR") + 8] = 99;
  EXPECT_EQ(deliver_bytes(hello, dialer).get_error().message,
            "the peer has handshake version 99, but this node has version 1");
}

TEST_F(PeerSessionTest, RefusesReplayedHandshake) {
  PeerSession second_acceptor = make_acceptor();
  EXPECT_FALSE(deliver_bytes(*run_handshake(dialer, acceptor), second_acceptor));
}

TEST_F(PeerSessionTest, DialerRefusesItsOwnProof) {
  take_output(dialer);
  ASSERT_TRUE(deliver_bytes(take_output(acceptor), dialer));
  EXPECT_FALSE(deliver_bytes(take_output(dialer), dialer));
}

TEST_F(PeerSessionTest, RefusesLargeFrameBeforeAuthentication) {
  append_fixed<uint32_t>(acceptor.get_input(), kMaxHandshakeMessageBytes + 1);
  EXPECT_FALSE(acceptor.advance_handshake());
}

TEST_F(PeerSessionTest, SendsARenewalOnce) {
  for (const FormatVersion version : {kMinPeerFormatVersion, kLatestFormatVersion}) {
    const PeerCredentials credentials = {"s3cr3t", version, "new secret"};
    PeerSession other_dialer = make_dialer(credentials);
    PeerSession other_acceptor = make_acceptor();
    ASSERT_TRUE(run_handshake(other_dialer, other_acceptor));
    EXPECT_TRUE(other_dialer.enqueue_renewal());
    EXPECT_FALSE(other_dialer.enqueue_renewal());
    enqueue_frame(other_dialer.get_output(), std::to_array<std::string_view>({"message"}));
    for (const char byte : take_output(other_dialer)) {
      EXPECT_EQ(*other_acceptor.take_message(), std::nullopt);
      other_acceptor.get_input().push_back(byte);
    }
    EXPECT_EQ(*other_acceptor.take_message(), "message");
  }
}

TEST_F(PeerSessionTest, ReturnsMessageOnlyAfterItsLastByte) {
  ASSERT_TRUE(run_handshake(dialer, acceptor));
  enqueue_frame(dialer.get_output(), std::to_array<std::string_view>({"head", "", "tail"}));
  for (const char byte : take_output(dialer)) {
    EXPECT_EQ(*acceptor.take_message(), std::nullopt);
    acceptor.get_input().push_back(byte);
  }
  EXPECT_EQ(*acceptor.take_message(), "headtail");
}

}  // namespace
}  // namespace slotkv
