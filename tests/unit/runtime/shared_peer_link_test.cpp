#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>
#include <ranges>

#include "unit/runtime/peer_test_node.h"
#include "util/random.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

struct TestServer : PeerTestServer {
  using PeerTestServer::PeerTestServer;

  RecordingPeer& add_node(uint16_t port = 0) {
    return nodes.emplace_back(transport, bind_loopback(port));
  }
  void remove_node(const RecordingPeer& node) {
    transport.remove_node(node.port);
    nodes.remove_if([&](const RecordingPeer& other) { return &other == &node; });
  }

  std::list<RecordingPeer> nodes;
};

// The sockets are real, but the transports' clock advances only when a test changes `now`.
class SharedPeerLinkTest : public testing::Test {
 protected:
  TestServer& add_server(FormatVersion version = kLatestFormatVersion) {
    TestServer& server =
        servers.emplace_back(PeerTransportOptions{.credentials = {"secret", version}});
    server.run_iteration(now);
    return server;
  }

  bool run_until(const std::function<bool()>& condition) {
    const MonotonicTime deadline = read_monotonic_clock() + 30s;
    while (!condition() && read_monotonic_clock() < deadline) {
      for (TestServer& server : servers) {
        server.run_iteration(now);
      }
    }
    return condition();
  }

  bool deliver_message(RecordingPeer& sender, RecordingPeer& recipient) {
    const std::string message = std::to_string(++message_count);
    sender.send_to(recipient, message);
    return run_until([&] { return std::ranges::count(recipient.messages, message) == 1; }) &&
           recipient.last_source.first == sender.endpoint;
  }

  MonotonicTime now{1h};
  size_t message_count = 0;
  std::list<TestServer> servers;
  TestServer& left = add_server();
  TestServer& right = add_server();
  RecordingPeer& left_a = left.add_node();
  RecordingPeer& left_b = left.add_node();
  RecordingPeer& right_a = right.add_node();
  RecordingPeer& right_b = right.add_node();
};

TEST_F(SharedPeerLinkTest, GossipAndTransferMessagesEndNoUrgentPoll) {
  for (const PeerChannel channel :
       {PeerChannel::kReplication, PeerChannel::kGossip, PeerChannel::kTransfer}) {
    left_a.send_to(right_a, "first", channel);
    ASSERT_TRUE(run_until([&] { return right_a.messages.size() == 1; }));
    left_a.send_to(right_a, "second", channel);
    left.transport.flush_messages();
    ASSERT_THAT(right.poller.wait_for_events(30s), testing::SizeIs(1));
    EXPECT_EQ(right.poller.wait_for_events(0s, PollScope::kUrgent).size(),
              channel == PeerChannel::kReplication ? 1 : 0);
    ASSERT_TRUE(run_until([&] { return right_a.messages.size() == 2; }));
    right_a.messages.clear();
  }
}

TEST_F(SharedPeerLinkTest, FortyNodesOnEachSideDialOneLinkEachAndKeepOne) {
  constexpr size_t kNodeCount = 40;
  while (left.nodes.size() < kNodeCount) {
    left.add_node();
    right.add_node();
  }
  const auto exchange_messages = [&] {
    for (RecordingPeer& first : left.nodes) {
      for (RecordingPeer& second : right.nodes) {
        first.messages.clear();
        second.messages.clear();
        first.send_to(second, format_endpoint(second.endpoint));
        second.send_to(first, format_endpoint(first.endpoint));
      }
    }
    const auto has_all_messages = [&](const RecordingPeer& node) {
      return node.disconnects.empty() &&
             node.messages == std::vector(kNodeCount, format_endpoint(node.endpoint));
    };
    return run_until([&] {
      return std::ranges::all_of(left.nodes, has_all_messages) &&
             std::ranges::all_of(right.nodes, has_all_messages);
    });
  };
  ASSERT_TRUE(exchange_messages());
  EXPECT_LE(left.transport.count_links(), 2);
  for (int round = 0; round < 3; ++round) {
    now += 4s;
    ASSERT_TRUE(exchange_messages());
  }
  EXPECT_EQ(left.transport.count_links(), 1);
  EXPECT_EQ(right.transport.count_links(), 1);
}

TEST_F(SharedPeerLinkTest, AHangingDialDelaysAnotherServerOfTheHostOnlyBriefly) {
  const FileDescriptor silent_socket = bind_loopback(0);
  ASSERT_EQ(::listen(silent_socket.get(), 1), 0);
  left_a.port.send_message(get_local_endpoint(silent_socket), PeerChannel::kReplication, "lost");
  left_b.send_to(right_b, "message");
  left.run_iteration(now);
  EXPECT_EQ(left.transport.get_next_wakeup(), now + 25ms);
  now += 25ms;
  EXPECT_TRUE(run_until([&] { return !right_b.messages.empty(); }));
}

// Each further link would replace the previous one, and announce all nodes again.
TEST_F(SharedPeerLinkTest, LongIterationsDoNotDialEveryNodeOfAServer) {
  while (right.nodes.size() < 40) {
    right.add_node();
  }
  for (RecordingPeer& node : right.nodes) {
    left_a.send_to(node, "message");
  }
  for (int count = 0; count < 3; ++count) {
    now += 500ms;
    left.run_iteration(now);
  }
  EXPECT_LE(left.transport.count_links(), 7);
  EXPECT_TRUE(run_until([&] { return !right.nodes.back().messages.empty(); }));
}

TEST_F(SharedPeerLinkTest, NodesOfOneServerUseNoSocketAndSeeEachOtherLeave) {
  left_a.send_to(left_b, "first");
  left_a.send_to(left_b, "second");
  EXPECT_THAT(left_b.messages, IsEmpty());
  EXPECT_EQ(left.transport.get_next_wakeup(), now);
  left.run_iteration(now);
  EXPECT_THAT(left_b.messages, ElementsAre("first", "second"));
  EXPECT_EQ(left.transport.count_links(), 0);
  EXPECT_EQ(left_a.port.find_peer_version(left_b.endpoint), kLatestFormatVersion);

  const Endpoint endpoint = left_a.endpoint;
  left_a.send_to(left_b, "lost");
  left.remove_node(left_a);
  left.run_iteration(now);
  EXPECT_THAT(left_b.disconnects, ElementsAre(endpoint));
}

TEST_F(SharedPeerLinkTest, AnAliasOfALocalNodeReachesIt) {
  left_a.port.send_message({"127.1", left_b.endpoint.port}, PeerChannel::kGossip, "message");
  ASSERT_TRUE(run_until([&] { return !left_b.messages.empty(); }));
  EXPECT_EQ(left_b.last_source.first, left_a.endpoint);
}

TEST_F(SharedPeerLinkTest, AJoiningNodeUsesTheExistingLink) {
  ASSERT_TRUE(deliver_message(left_a, right_a));
  RecordingPeer& new_node = right.add_node();
  ASSERT_TRUE(deliver_message(new_node, left_a));
  ASSERT_TRUE(deliver_message(left_b, new_node));
  EXPECT_TRUE(left_b.port.is_link_shared(new_node.endpoint));
  EXPECT_EQ(left.transport.count_links(), 1);
}

TEST_F(SharedPeerLinkTest, ALeavingNodeDisconnectsOnlyItsPeersAfterItsLastMessage) {
  ASSERT_TRUE(deliver_message(left_b, right_b));
  const Endpoint endpoint = right_a.endpoint;
  right_a.send_to(left_a, "last");
  left_a.send_to(right_a, "lost");
  right.remove_node(right_a);
  ASSERT_TRUE(run_until([&] { return !left_a.disconnects.empty(); }));
  EXPECT_THAT(left_a.messages, ElementsAre("last"));
  EXPECT_THAT(left_a.disconnects, ElementsAre(endpoint));
  ASSERT_TRUE(deliver_message(left_b, right_b));
  EXPECT_THAT(left_b.disconnects, IsEmpty());

  left_a.port.send_message(endpoint, PeerChannel::kReplication, "refused");
  EXPECT_TRUE(run_until([&] { return left_a.disconnects.size() == 2; }));
}

TEST_F(SharedPeerLinkTest, ABrokenLinkDisconnectsEachPairThatUsedIt) {
  ASSERT_TRUE(deliver_message(left_a, right_a));
  ASSERT_TRUE(deliver_message(right_b, left_a));
  ASSERT_TRUE(deliver_message(right_b, left_b));
  const std::array endpoints = {right_a.endpoint, right_b.endpoint};
  servers.pop_back();
  ASSERT_TRUE(run_until([&] { return !left_a.disconnects.empty(); }));
  EXPECT_THAT(left_a.disconnects, UnorderedElementsAre(endpoints[0], endpoints[1]));
  EXPECT_THAT(left_b.disconnects, ElementsAre(endpoints[1]));
}

TEST_F(SharedPeerLinkTest, FindsAMovedNodeBeforeItsOldServerReportsTheRemoval) {
  TestServer& third = add_server();
  ASSERT_TRUE(deliver_message(left_a, right_a));
  ASSERT_TRUE(deliver_message(left_a, third.add_node()));
  const Endpoint endpoint = right_a.endpoint;
  right.remove_node(right_a);
  std::list<TestServer> stalled_servers;
  stalled_servers.splice(stalled_servers.end(), servers, std::next(servers.begin()));

  RecordingPeer& moved_node = third.add_node(endpoint.port);
  ASSERT_TRUE(deliver_message(moved_node, left_a));
  EXPECT_THAT(left_a.disconnects, ElementsAre(endpoint));
  servers.splice(servers.end(), stalled_servers);
  ASSERT_TRUE(deliver_message(right_b, left_b));
  ASSERT_TRUE(deliver_message(left_a, moved_node));
  EXPECT_THAT(left_a.disconnects, ElementsAre(endpoint));
  EXPECT_EQ(left.transport.count_links(), 2);
}

TEST_F(SharedPeerLinkTest, OneBusySignalCoversEveryNode) {
  ASSERT_TRUE(deliver_message(left_a, right_a));
  ASSERT_TRUE(deliver_message(left_b, right_b));
  left.transport.send_busy_signals();
  ASSERT_TRUE(run_until([&] { return !right_a.busy_peers.empty(); }));
  EXPECT_THAT(right_a.busy_peers, ElementsAre(left_a.endpoint));
  EXPECT_THAT(right_b.busy_peers, ElementsAre(left_b.endpoint));
}

TEST_F(SharedPeerLinkTest, ASmallMessageOvertakesAnotherNodesLargeOne) {
  ASSERT_TRUE(deliver_message(left_a, right_a));
  const std::string large_message(48 * kMiB, 'x');
  left_a.send_to(right_a, large_message);
  left.transport.flush_messages();
  ASSERT_TRUE(deliver_message(left_b, right_b));
  EXPECT_EQ(right_a.messages.size(), 1);
  EXPECT_GT(right_a.progress_count, 0);
  ASSERT_TRUE(run_until([&] { return right_a.messages.size() == 2; }));
  EXPECT_TRUE(right_a.messages.back() == large_message);
}

TEST_F(SharedPeerLinkTest, OneNodesBacklogDropsNoMessageOfAnother) {
  ASSERT_TRUE(deliver_message(left_a, right_a));
  const std::string message(kMiB, 'x');
  for (int count = 0; count < 90; ++count) {
    left_a.send_to(right_a, message);
  }
  for (int count = 0; count < 4; ++count) {
    left_b.send_to(right_b, message);
  }
  ASSERT_TRUE(run_until([&] { return right_b.messages.size() == 4; }));
  EXPECT_LT(right_a.messages.size(), 32);
  ASSERT_TRUE(deliver_message(left_a, right_a));
  EXPECT_LT(right_a.messages.size(), 90);
}

TEST_F(SharedPeerLinkTest, AFragmentedMessageSurvivesTheReplacementOfItsLink) {
  constexpr PeerChannel kChannel = PeerChannel::kGossip;  // It permits an alias.
  left_a.send_to(right_a, "first", kChannel);
  ASSERT_TRUE(run_until([&] { return !right_a.messages.empty(); }));
  const std::string large_message(48 * kMiB, 'x');
  left_a.send_to(right_a, large_message, kChannel);
  left_b.port.send_message({"127.1", right_b.endpoint.port}, kChannel, "alias");
  ASSERT_TRUE(run_until([&] { return right_a.messages.size() == 2; }));
  EXPECT_TRUE(right_a.messages.back() == large_message);
  EXPECT_THAT(right_b.messages, ElementsAre("alias"));
  EXPECT_THAT(left_a.disconnects, IsEmpty());
}

TEST_F(SharedPeerLinkTest, AFragmentedMessageSurvivesTheDialOfARefusedAlias) {
  ASSERT_TRUE(deliver_message(left_a, right_a));
  const std::string large_message(48 * kMiB, 'x');
  left_a.send_to(right_a, large_message);
  left_b.port.send_message({"127.1", right_b.endpoint.port}, PeerChannel::kReplication, "alias");
  ASSERT_TRUE(
      run_until([&] { return right_a.messages.size() == 2 && !left_b.disconnects.empty(); }));
  EXPECT_TRUE(right_a.messages.back() == large_message);
  ASSERT_TRUE(deliver_message(left_b, right_b));
  EXPECT_EQ(right_b.messages.size(), 1);
  EXPECT_THAT(left_a.disconnects, IsEmpty());
}

TEST_F(SharedPeerLinkTest, APeerOfFormat3GetsOneLinkForEachPair) {
  TestServer& old_server = add_server(kFormatVersion3);
  RecordingPeer& old_node = old_server.add_node();
  left_a.send_to(old_node, "first");
  left_b.send_to(old_node, "second");
  ASSERT_TRUE(run_until([&] { return old_node.messages.size() == 2; }));
  ASSERT_TRUE(deliver_message(old_node, left_a));
  ASSERT_TRUE(deliver_message(old_node, left_b));
  EXPECT_EQ(old_server.transport.count_links(), 2);
  EXPECT_EQ(left_a.port.find_peer_version(old_node.endpoint), kFormatVersion3);
  EXPECT_FALSE(left_a.port.is_link_shared(old_node.endpoint));

  const Endpoint endpoint = left_a.endpoint;
  left.remove_node(left_a);
  ASSERT_TRUE(run_until([&] { return !old_node.disconnects.empty(); }));
  EXPECT_THAT(old_node.disconnects, ElementsAre(endpoint));
}

TEST_F(SharedPeerLinkTest, EveryPairCommunicatesAfterRandomMovesRestartsAndAliases) {
  add_server().add_node();
  add_server(kFormatVersion3).add_node();
  Random random(1);
  const auto draw_element = [&](auto& list) -> auto& {
    return *std::next(list.begin(), static_cast<int>(random.draw_below(list.size())));
  };
  const std::string payload(3 * kMiB, 'x');
  for (int step = 0; step < 4000; ++step) {
    TestServer& server = draw_element(servers);
    TestServer& other_server = draw_element(servers);
    RecordingPeer& node = draw_element(server.nodes);
    const Endpoint peer = draw_element(other_server.nodes).endpoint;
    const uint64_t action = random.draw_below(100);
    if (action < 50) {
      node.messages.clear();
      node.port.send_message({action < 3 ? "127.1" : peer.host, peer.port},
                             static_cast<PeerChannel>(random.draw_below(2)),
                             std::string_view(payload).substr(0, action % 25 == 0 ? SIZE_MAX : 9));
    } else if (action < 54 && server.nodes.size() > 1) {
      const uint16_t port = node.endpoint.port;
      server.remove_node(node);
      other_server.add_node(port);
    } else if (action == 54 && &server != &servers.back()) {
      std::vector<uint16_t> ports;
      for (const RecordingPeer& lost_node : server.nodes) {
        ports.push_back(lost_node.endpoint.port);
      }
      servers.remove_if([&](const TestServer& other) { return &other == &server; });
      TestServer& restarted =
          servers.emplace_front(PeerTransportOptions{.credentials = {"secret"}});
      std::ranges::for_each(ports, [&](uint16_t port) { restarted.add_node(port); });
    } else {
      now += Milliseconds(random.draw_below(action < 57 ? 3000 : 20));
      server.run_iteration(now);
      server.transport.send_busy_signals();
    }
  }
  const auto list_nodes = [&] {
    return servers | std::views::transform(&TestServer::nodes) | std::views::join;
  };
  for (RecordingPeer& sender : list_nodes()) {
    for (RecordingPeer& recipient : list_nodes()) {
      // Only a loss that a disconnect has reported is repeated.
      const std::string message = std::to_string(++message_count);
      sender.disconnects.assign(1, recipient.endpoint);
      ASSERT_TRUE(run_until([&] {
        now += 1ms;
        if (std::erase(sender.disconnects, recipient.endpoint) > 0) {
          sender.send_to(recipient, message);
        }
        return std::ranges::count(recipient.messages, message) > 0;
      }));
      EXPECT_TRUE(std::ranges::all_of(recipient.messages, [&](const std::string& received) {
        return received.size() <= 9 || received == payload;
      }));
    }
  }
}

}  // namespace
}  // namespace slotkv
