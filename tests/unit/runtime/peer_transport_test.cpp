#include "runtime/network/peer_transport.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>
#include <thread>

#include "unit/runtime/peer_test_node.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr PeerChannel kChannel = PeerChannel::kReplication;

// A server with one node.
struct TestPeer final : PeerTestServer, RecordingPeer {
  TestPeer(FileDescriptor socket, PeerCredentials credentials)
      : PeerTestServer({.credentials = std::move(credentials), .max_link_count = 16}),
        RecordingPeer(transport, std::move(socket)) {}
};

// The sockets are real, but the transports' clock advances only when a test changes `now`.
class PeerPairTest : public testing::Test {
 protected:
  explicit PeerPairTest(FormatVersion version) : format_version(version) {}

  TestPeer& add_peer(uint16_t port = 0, const std::string& secret = "secret") {
    return peers.emplace_back(bind_loopback(port), PeerCredentials{secret, format_version});
  }

  bool run_until(const std::function<bool()>& condition) {
    const MonotonicTime deadline = read_monotonic_clock() + 30s;
    while (!condition() && read_monotonic_clock() < deadline) {
      for (TestPeer& peer : peers) {
        peer.run_iteration(now);
      }
    }
    return condition();
  }

  bool deliver_message(TestPeer& sender, const TestPeer& recipient, const std::string& message) {
    sender.send_to(recipient, message);
    return run_until(
        [&] { return !recipient.messages.empty() && recipient.messages.back() == message; });
  }

  bool wait_for_link_count(size_t count) {
    return run_until([&] {
      return first.transport.count_links() == count && second.transport.count_links() == count;
    });
  }

  bool wait_for_disconnect_from(const Endpoint& peer) {
    return run_until([&] { return !first.disconnects.empty(); }) &&
           std::exchange(first.disconnects, {}) == std::vector{peer};
  }

  FormatVersion format_version;
  MonotonicTime now{1h};
  std::list<TestPeer> peers;
  TestPeer& first = add_peer();
  TestPeer& second = add_peer();
};

// Format 3 has plain links, and format 4 shared ones.
const auto format_versions = testing::Values(kFormatVersion3, kFormatVersion4);

class PeerTransportTest : public testing::WithParamInterface<FormatVersion>, public PeerPairTest {
 protected:
  PeerTransportTest() : PeerPairTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Formats, PeerTransportTest, format_versions);

TEST_P(PeerTransportTest, DeliversQueuedMessagesInOrderAndRepliesOnSameLink) {
  const std::string large_message(8 * kMiB, 'x');
  first.send_to(second, "first");
  first.send_to(second, large_message);
  ASSERT_TRUE(deliver_message(first, second, "last"));
  EXPECT_TRUE(second.messages == (std::vector<std::string>{"first", large_message, "last"}));
  ASSERT_TRUE(deliver_message(second, first, "reply"));
  EXPECT_EQ(first.last_source, std::pair(second.endpoint, kChannel));
  EXPECT_EQ(first.transport.count_links(), 1);
}

TEST_P(PeerTransportTest, DialsANameAgainThatHasLedToAnotherNode) {
  const Endpoint name{"127.1", second.endpoint.port};  // Another spelling of its address.
  TestPeer& third = add_peer();
  for (const size_t count : {1, 2}) {
    first.port.send_message(name, PeerChannel::kGossip, "message");
    ASSERT_TRUE(run_until([&] { return second.messages.size() == count; }));
    first.send_to(third, "message", PeerChannel::kGossip);
    ASSERT_TRUE(run_until([&] { return third.messages.size() == count; }));
    EXPECT_EQ(second.transport.count_links(), count);
    EXPECT_EQ(third.transport.count_links(), 1);
    now += 3s;
    first.run_iteration(now);
  }
  EXPECT_THAT(first.disconnects, IsEmpty());
  EXPECT_THAT(second.disconnects, IsEmpty());
}

TEST_P(PeerTransportTest, SendsNoMemberMessageToANodeThatAnnouncesAnotherName) {
  const Endpoint name{"127.1", second.endpoint.port};
  for (const PeerChannel channel : {PeerChannel::kReplication, PeerChannel::kSnapshot}) {
    for (int attempt = 0; attempt < 2; ++attempt) {
      first.port.send_message(name, channel, "misdirected");
      ASSERT_TRUE(wait_for_disconnect_from(name));
      now += 3s;
    }
  }
  ASSERT_TRUE(deliver_message(first, second, "direct"));
  EXPECT_THAT(second.messages, ElementsAre("direct"));
}

TEST_P(PeerTransportTest, KeepsOrderWhenSocketAcceptsPartOfLargeMessage) {
  ASSERT_TRUE(deliver_message(first, second, "connected"));
  std::vector<std::string> expected = {"connected"};
  for (const size_t part_count : {1, 3, 70, 2000}) {  // The last exceeds IOV_MAX.
    for (const size_t message_bytes : {100 * kKiB, 6 * kMiB}) {
      first.send_to(second, expected.emplace_back("queued"));
      std::vector<std::string> parts;
      std::string& message = expected.emplace_back();
      for (size_t index = 0; index < part_count; ++index) {
        message += parts.emplace_back(message_bytes / part_count, static_cast<char>(index));
      }
      first.port.send_parts(second.endpoint, kChannel,
                            std::vector<std::string_view>(parts.begin(), parts.end()));
    }
    ASSERT_TRUE(deliver_message(first, second, expected.emplace_back(std::to_string(part_count))));
  }
  EXPECT_TRUE(second.messages == expected);
}

TEST_P(PeerTransportTest, KeepsSendingWhileItCopiesALargeMessage) {
  ASSERT_TRUE(deliver_message(first, second, "connected"));
  const std::string message(16 * kMiB, 'x');
  const auto count_reads = [&] {
    for (int iteration = 0; iteration < 1000; ++iteration) {
      second.run_iteration(now);
    }
    return std::exchange(second.progress_count, 0);
  };
  first.send_to(second, message);
  first.transport.flush_messages();  // The socket is now full.
  count_reads();
  // A shared link is not locked during the copy, so the watchdog's signals resume the output.
  first.send_to(second, message);
  if (GetParam() == kFormatVersion4) {
    first.transport.send_busy_signals();
  }
  EXPECT_GT(count_reads(), 0);
}

TEST_P(PeerTransportTest, DeliversBusySignalAsNoMessage) {
  ASSERT_TRUE(deliver_message(first, second, "before"));
  first.transport.send_busy_signals();
  ASSERT_TRUE(deliver_message(first, second, "after"));
  EXPECT_THAT(second.messages, ElementsAre("before", "after"));
  EXPECT_THAT(second.busy_peers, ElementsAre(first.endpoint));
}

TEST_P(PeerTransportTest, ConcurrentBusySignalsCorruptNoMessageWhileLinksOpenAndClose) {
  const std::jthread signal_thread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      first.transport.send_busy_signals();
      std::this_thread::sleep_for(20us);
    }
  });
  const std::vector<std::string> expected = {"first", std::string(kMiB, 'x'), "last"};
  for (int count = 0; count < 20; ++count) {
    const TestPeer& recipient = add_peer();
    for (const std::string& message : expected) {
      ASSERT_TRUE(deliver_message(first, recipient, message));
    }
    ASSERT_TRUE(run_until([&] { return !recipient.busy_peers.empty(); }));
    ASSERT_TRUE(recipient.messages == expected);
    peers.pop_back();
    ASSERT_TRUE(wait_for_link_count(0));
  }
}

TEST_P(PeerTransportTest, UsesOneLinkForEachChannelAndResolvesHostNames) {
  if (!resolve_endpoint({"localhost", second.endpoint.port})) {
    GTEST_SKIP() << "this system cannot resolve localhost, as in a root without /etc/hosts";
  }
  ASSERT_TRUE(deliver_message(first, second, "replication"));
  first.port.send_message({"localhost", second.endpoint.port}, PeerChannel::kGossip, "gossip");
  ASSERT_TRUE(run_until([&] {
    now += 20us;  // A timer polls the lookup.
    return second.messages.size() == 2;
  }));
  EXPECT_EQ(second.last_source, std::pair(first.endpoint, PeerChannel::kGossip));
  EXPECT_EQ(second.transport.count_links(), 2);
}

TEST_P(PeerTransportTest, SimultaneousDialsLoseNothingAndConvergeOnOneLink) {
  // Each bit of `schedule` selects the peer that runs next.
  for (unsigned schedule = 0; schedule < 128; ++schedule) {
    SCOPED_TRACE(schedule);
    first.send_to(second, "early");
    second.send_to(first, "early");
    for (unsigned step = 0; step < 7; ++step) {
      ((schedule >> step) % 2 == 0 ? first : second).run_iteration(now);
    }
    ASSERT_TRUE(run_until([&] { return first.messages.size() + second.messages.size() == 2; }));
    now += 4s;
    ASSERT_TRUE(deliver_message(first, second, "late"));
    ASSERT_TRUE(deliver_message(second, first, "late"));
    now += 10s;
    ASSERT_TRUE(wait_for_link_count(1));
    ASSERT_TRUE(deliver_message(first, second, "last"));
    ASSERT_TRUE(deliver_message(second, first, "last"));

    for (const MonotonicTime end = now + 61s; now < end; now += 1s) {
      first.run_iteration(now);
      second.run_iteration(now);
    }
    ASSERT_TRUE(wait_for_link_count(0));
    for (TestPeer& peer : peers) {
      EXPECT_THAT(std::exchange(peer.messages, {}), ElementsAre("early", "late", "last"));
      EXPECT_THAT(peer.disconnects, IsEmpty());
    }
  }
}

TEST_P(PeerTransportTest, ClockJumpClosesNoActiveLink) {
  ASSERT_TRUE(deliver_message(first, second, "before"));
  now += 1h;
  first.run_iteration(now);
  EXPECT_EQ(first.transport.count_links(), 1);
}

TEST_P(PeerTransportTest, ReportsResetAndRefusalThenReachesRestartedPeer) {
  ASSERT_TRUE(deliver_message(first, second, "before"));
  const Endpoint endpoint = second.endpoint;
  peers.pop_back();
  const FileDescriptor port_reservation = bind_loopback(endpoint.port);
  EXPECT_TRUE(wait_for_disconnect_from(endpoint));
  first.port.send_message(endpoint, kChannel, "lost");
  EXPECT_TRUE(wait_for_disconnect_from(endpoint));

  const TestPeer& restarted = add_peer(endpoint.port);
  now += 10ms;
  ASSERT_TRUE(deliver_message(first, restarted, "after"));
  EXPECT_THAT(restarted.messages, ElementsAre("after"));
}

TEST_P(PeerTransportTest, DeliversNothingToPeerWithOtherSecret) {
  const TestPeer& foreign_peer = add_peer(0, "other secret");
  first.send_to(foreign_peer, "message");
  EXPECT_TRUE(wait_for_disconnect_from(foreign_peer.endpoint));
  EXPECT_THAT(foreign_peer.messages, IsEmpty());
}

TEST_P(PeerTransportTest, ClosesAQuarterOfTheLinksOfAWithdrawnSecretAtATime) {
  const std::array<TestPeer*, 4> recipients = {&second, &add_peer(), &add_peer(), &add_peer()};
  for (TestPeer* recipient : recipients) {
    for (const PeerChannel channel : {kChannel, PeerChannel::kGossip, PeerChannel::kPubSub}) {
      first.port.send_message(recipient->endpoint, channel, "message");
    }
    ASSERT_TRUE(run_until([&] { return recipient->messages.size() == 3; }));
  }
  first.transport.replace_secrets("new secret", "");
  first.run_iteration(now);
  for (const size_t link_count : {9, 7, 6, 5, 4}) {
    now += 2s;
    first.run_iteration(now);
    EXPECT_EQ(first.transport.count_links(), link_count);
  }
  for (const TestPeer* recipient : recipients) {
    EXPECT_TRUE(deliver_message(first, *recipient, "the replication link is closed last"));
  }
}

TEST_P(PeerTransportTest, ReplacesAReplicationLinkOfAWithdrawnSecretWithoutADisconnect) {
  std::string secret = "secret";
  for (const bool is_withdrawn_by_both : {false, true}) {
    ASSERT_TRUE(deliver_message(first, second, "before"));
    const std::string old_secret = std::exchange(secret, secret + "2");
    first.transport.replace_secrets(secret, "");
    second.transport.replace_secrets(secret, is_withdrawn_by_both ? "" : old_secret);
    for (int index = 0; index < 12; ++index, now += 1s) {
      first.run_iteration(now);
      second.run_iteration(now);
      ASSERT_THAT(first.disconnects, IsEmpty());
      ASSERT_THAT(second.disconnects, IsEmpty());
      ASSERT_TRUE(deliver_message(first, second, std::to_string(index)));
      ASSERT_TRUE(deliver_message(second, first, std::to_string(index)));
    }
    ASSERT_TRUE(wait_for_link_count(1));
  }
}

TEST_P(PeerTransportTest, ClosesTheReplicationLinkOfAPeerThatLacksTheNewSecret) {
  ASSERT_TRUE(deliver_message(first, second, "message"));
  first.transport.replace_secrets("new secret", "");
  first.run_iteration(now);
  now += 2s;
  ASSERT_TRUE(wait_for_disconnect_from(second.endpoint));
  now += 2s;
  first.run_iteration(now);
  EXPECT_EQ(first.transport.count_links(), 0);
}

TEST_P(PeerTransportTest, RepeatedReloadsDoNotKeepTheLinksOfAWithdrawnSecret) {
  first.port.send_message(second.endpoint, PeerChannel::kGossip, "message");
  ASSERT_TRUE(run_until([&] { return !second.messages.empty(); }));
  for (int index = 0; index < 3; ++index) {
    first.transport.replace_secrets("new secret", "");
    first.run_iteration(now);
    now += 1s;
  }
  EXPECT_EQ(first.transport.count_links(), 0);
}

TEST_P(PeerTransportTest, ClosesALinkWhoseSecretWasWithdrawnDuringItsHandshake) {
  second.port.send_message(first.endpoint, PeerChannel::kGossip, "message");
  for (TestPeer* peer : {&second, &second, &second, &first, &first, &first}) {
    peer->run_iteration(now);
  }
  first.transport.replace_secrets("new secret", "");
  first.run_iteration(now);
  now += 2s;
  first.run_iteration(now);
  ASSERT_TRUE(run_until([&] { return !first.messages.empty() || !second.disconnects.empty(); }));
  now += 2s;
  first.run_iteration(now);
  EXPECT_EQ(first.transport.count_links(), 0);
}

TEST_P(PeerTransportTest, RepeatedReloadsDoNotKeepAReplicationLinkOfAWithdrawnSecret) {
  ASSERT_TRUE(deliver_message(first, second, "message"));
  for (int index = 0; index < 5; ++index) {
    now += 1s;
    first.transport.replace_secrets("new secret", "");
    first.run_iteration(now);
  }
  EXPECT_TRUE(wait_for_link_count(0));
}

TEST_P(PeerTransportTest, ClosesAReplicationLinkWhoseSecretWasWithdrawnDuringItsHandshake) {
  second.send_to(first, "message");
  for (TestPeer* peer : {&second, &second, &second, &first, &first, &first}) {
    peer->run_iteration(now);
  }
  first.transport.replace_secrets("new secret", "");
  first.run_iteration(now);
  for (int round = 0; round < 3; ++round) {
    now += 2s;
    first.run_iteration(now);
    ASSERT_TRUE(run_until([&] { return !first.messages.empty() || !second.disconnects.empty(); }));
  }
  EXPECT_TRUE(wait_for_link_count(0));
}

class SecretRotationTest
    : public testing::WithParamInterface<std::tuple<FormatVersion, PeerChannel>>,
      public PeerPairTest {
 protected:
  SecretRotationTest() : PeerPairTest(std::get<FormatVersion>(GetParam())) {}

  bool exchange_messages() {
    const size_t expected_count = first.messages.size() + second.messages.size() + 2;
    first.run_iteration(now);
    second.run_iteration(now);
    second.port.send_message(first.endpoint, channel, "request");
    const auto count_messages = [&] { return first.messages.size() + second.messages.size(); };
    run_until([&] { return count_messages() == expected_count - 1; });
    first.port.send_message(second.endpoint, channel, "reply");
    return run_until([&] { return count_messages() == expected_count; });
  }

  // `second` is busy meanwhile, and has an unsent message.
  void expect_withdrawal_to_keep_link(const std::string& new_secret) {
    second.port.send_message(first.endpoint, channel, "in flight");
    first.transport.replace_secrets(new_secret, "");
    for (int index = 0; index < 8; ++index, now += 1s) {
      first.run_iteration(now);
      ASSERT_EQ(first.transport.count_links(), 1);
    }
    ASSERT_TRUE(run_until([&] { return first.messages.back() == "in flight"; }));
    EXPECT_THAT(first.disconnects, IsEmpty());
    EXPECT_THAT(second.disconnects, IsEmpty());
  }

  PeerChannel channel = std::get<PeerChannel>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Channels, SecretRotationTest,
                         testing::Combine(format_versions,
                                          testing::Values(PeerChannel::kReplication,
                                                          PeerChannel::kPubSub)));

TEST_P(SecretRotationTest, WithdrawalsBreakNoLinkOfABusyPeer) {
  ASSERT_TRUE(exchange_messages());
  for (const std::string old_secret : {"secret", "secret2"}) {
    first.transport.replace_secrets(old_secret, old_secret + "2");
    second.transport.replace_secrets(old_secret, old_secret + "2");
    ASSERT_TRUE(exchange_messages());
    ASSERT_NO_FATAL_FAILURE(expect_withdrawal_to_keep_link(old_secret + "2"));
  }
}

TEST_P(SecretRotationTest, WithdrawalBreaksNoLinkThatWasDialedDuringTheRotation) {
  first.transport.replace_secrets("new secret", "secret");
  second.transport.replace_secrets("secret", "new secret");
  ASSERT_TRUE(exchange_messages());
  expect_withdrawal_to_keep_link("new secret");
}

TEST_P(SecretRotationTest, ProofsOfOtherSecretsKeepNoLink) {
  ASSERT_TRUE(exchange_messages());
  second.transport.replace_secrets("", "secret");
  ASSERT_TRUE(exchange_messages());
  first.transport.replace_secrets("new secret", "");
  for (int index = 0; index < 5; ++index, now += 1s) {
    first.run_iteration(now);
  }
  EXPECT_TRUE(wait_for_link_count(0));
}

TEST_P(PeerTransportTest, SilentConnectionsTimeOutAndDoNotExcludePeers) {
  std::vector<FileDescriptor> sockets(40);
  for (FileDescriptor& socket : sockets) {
    socket = *start_connect(*resolve_numeric_endpoint(second.endpoint));
  }
  ASSERT_TRUE(deliver_message(first, second, "message"));
  now += 5s;
  EXPECT_TRUE(wait_for_link_count(1));
}

TEST_P(PeerTransportTest, DropsWholeMessagesBeyondQueueLimit) {
  const std::string message(kMiB, 'x');
  for (int count = 0; count < 70; ++count) {
    first.send_to(second, message);
  }
  ASSERT_TRUE(run_until([&] { return second.messages.size() >= 64; }));
  ASSERT_TRUE(deliver_message(first, second, "last"));
  EXPECT_EQ(std::ranges::count(second.messages, message), 64);
  EXPECT_EQ(second.messages.size(), 65);
}

}  // namespace
}  // namespace slotkv
