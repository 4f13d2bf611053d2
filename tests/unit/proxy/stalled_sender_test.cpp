#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class StalledSenderTest : public ProxyTest {
 protected:
  static constexpr size_t kMaxInputBytes = 32 * kMiB;

  StalledSenderTest() : ProxyTest(make_settings()) {}

  static ProxySettings make_settings() {
    ProxySettings settings;
    settings.common.clients.max_input_bytes = kMaxInputBytes;
    return settings;
  }

  size_t get_buffer_bytes() const { return proxy.get_services().clients.get_totals().buffer_bytes; }

  // Sends a SET up to the start of its value.
  BlockingClient& start_request(size_t value_bytes) {
    BlockingClient& sender = senders.emplace_back(proxy.connect());
    sender.send_bytes(
        format_text("*3\r\n$3\r\nSET\r\n${}\r\n{}\r\n${}\r\n", key.size(), key, value_bytes), 1);
    return sender;
  }

  void stall_senders(size_t unread_bytes) {
    while (get_buffer_bytes() < kMaxInputBytes / 8 * 7) {
      start_request(kMiB).send_bytes(std::string(64 * kKiB, 'x'), 0);
      world.run_for(1ms);
    }
    for (BlockingClient& sender : senders) {
      sender.send_bytes(std::string(unread_bytes, 'x'), 0);
    }
  }

  void expect_large_request_to_succeed() {
    application.send_command({"SET", key, std::string(200 * kKiB, 'x')});
    ASSERT_TRUE(world.run_until([&] { return application.has_reply(); }, 3s));
    EXPECT_EQ(application.receive_text(), "OK");
  }

  void send_one_byte_per_second(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      for (BlockingClient& sender : senders) {
        sender.send_bytes("x", 0);
      }
      world.run_for(1s);
    }
  }

  std::vector<BlockingClient> senders;
};

TEST_F(StalledSenderTest, PausedSendersTimeOutTogether) {
  stall_senders(/*unread_bytes=*/0);
  const Duration deadline = world.get_elapsed() + 3s;
  // It usually waits for the first timeout, but not if its first read makes it the largest.
  expect_large_request_to_succeed();
  const auto is_closed = [](BlockingClient& sender) { return !sender.get_socket().is_open(); };
  ASSERT_TRUE(world.run_until([&] { return std::ranges::any_of(senders, is_closed); },
                              deadline - world.get_elapsed()));
  EXPECT_TRUE(world.run_until([&] { return get_buffer_bytes() < kMaxInputBytes / 2; }, 100ms));
}

TEST_F(StalledSenderTest, NoTimedOutSenderRemainsWhenThePressureEnds) {
  stall_senders(/*unread_bytes=*/0);
  world.run_for(3s);
  // The first half of the limit was paused at once, and times out in one check.
  EXPECT_LT(get_buffer_bytes(), kMaxInputBytes / 16 * 7);
}

TEST_F(StalledSenderTest, SendersWithUnreadInputTimeOutConcurrently) {
  stall_senders(/*unread_bytes=*/100 * kKiB);
  expect_large_request_to_succeed();
  world.run_for(1500ms);  // The unread input has filled the buffers by now.
  expect_large_request_to_succeed();
  EXPECT_TRUE(world.run_until([&] { return get_buffer_bytes() < kMaxInputBytes / 2; }, 15s));
}

TEST_F(StalledSenderTest, EvictionOfABrieflyIdleSenderDoesNotExtendTheStallSearch) {
  start_request(20 * kMiB).send_bytes(std::string(17 * kMiB, 'x'), 0);
  ASSERT_TRUE(world.run_until([&] { return !senders.front().get_socket().is_open(); }, 5s));
  const auto start_senders = [&] {
    for (int count = 0; count < 10; ++count) {
      start_request(5 * kMiB).send_bytes(std::string(4 * kMiB, 'x'), 0);
      world.run_for(60ms);
    }
  };
  world.run_for(1200ms);
  start_senders();  // They exceed the limit just before the search ends.
  for (BlockingClient& sender : senders) {
    sender.send_bytes(std::string(kMiB, 'x') + "\r\n", 0);
  }
  world.run_for(600ms);
  const size_t first_index = senders.size();

  start_senders();

  for (BlockingClient& sender : std::span(senders).subspan(first_index)) {
    EXPECT_TRUE(sender.get_socket().is_open());
  }
}

TEST_F(StalledSenderTest, CompleteRequestPassesTheTurnAtOnce) {
  constexpr size_t kValueBytes = 80 * kKiB;
  while (get_buffer_bytes() < kMaxInputBytes / 8 * 7) {
    start_request(kValueBytes).send_bytes(std::string(kValueBytes, 'x'), 0);
    world.run_for(1ms);
  }
  for (BlockingClient& sender : senders) {
    sender.send_bytes("\r\n", 0);
  }
  EXPECT_TRUE(world.run_until([&] { return get_buffer_bytes() == 0; }, 2s));
  for (BlockingClient& sender : senders) {
    ASSERT_EQ(sender.receive_text(), "OK");
  }
}

TEST_F(StalledSenderTest, SlowSendersDoNotBlockALargeRequest) {
  stall_senders(/*unread_bytes=*/0);
  application.send_command({"SET", key, std::string(200 * kKiB, 'x')});
  send_one_byte_per_second(20s);
  ASSERT_TRUE(application.has_reply());
  EXPECT_EQ(application.receive_text(), "OK");
  for (BlockingClient& sender : senders) {
    ASSERT_TRUE(sender.get_socket().is_open());
  }
}

TEST_F(StalledSenderTest, RequestsBesideASlowSenderReuseTheirShare) {
  constexpr int kRequestCount = 10;
  start_request(20 * kMiB).send_bytes(std::string(17 * kMiB, 'x'), 0);
  world.run_for(500ms);
  for (int index = 0; index < kRequestCount; ++index) {
    application.send_command({"SET", key, std::string(kMiB, 'x')});
  }
  send_one_byte_per_second(3s);
  for (int index = 0; index < kRequestCount; ++index) {
    ASSERT_TRUE(application.has_reply());
    EXPECT_EQ(application.receive_text(), "OK");
  }
  EXPECT_TRUE(senders.front().get_socket().is_open());
}

TEST_F(StalledSenderTest, SlowSenderDoesNotBlockARequestBeyondTheExtraShare) {
  start_request(20 * kMiB).send_bytes(std::string(17 * kMiB, 'x'), 0);
  world.run_for(500ms);
  application.send_command({"SET", key, std::string(kMaxInputBytes / 8, 'x')});
  send_one_byte_per_second(20s);
  ASSERT_TRUE(application.has_reply());
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_FALSE(senders.front().get_socket().is_open());
}

TEST_F(StalledSenderTest, SenderAtTheMinimumRateKeepsItsTurn) {
  BlockingClient& sender = start_request(20 * kMiB);
  sender.send_bytes(std::string(17 * kMiB, 'x'), 0);
  world.run_for(500ms);
  application.send_command({"SET", key, std::string(kMaxInputBytes / 8, 'x')});
  for (int index = 0; index < 24; ++index) {
    sender.send_bytes(std::string(128 * kKiB, 'x'), 0);
    world.run_for(400ms);
  }
  sender.send_bytes("\r\n", 0);
  EXPECT_EQ(sender.receive_text(), "OK");
  EXPECT_EQ(application.receive_text(), "OK");
}

TEST_F(StalledSenderTest, SlowSendersTakeTurnsAndAreNotClosed) {
  constexpr size_t kPartCount = 10;
  for (int count = 0; count < 4; ++count) {
    start_request(kPartCount * kMiB);
  }
  for (size_t index = 0; index <= kPartCount; ++index) {
    for (BlockingClient& sender : senders) {
      sender.send_bytes(index < kPartCount ? std::string(kMiB, 'x') : "\r\n", 0);
    }
    world.run_for(1s);
  }
  for (BlockingClient& sender : senders) {
    EXPECT_EQ(sender.receive_text(), "OK");
  }
}

}  // namespace
}  // namespace slotkv::simulation
