#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "clients/client_table.h"
#include "unit/clients/recording_client_io.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ClientId kClientId{1};
constexpr size_t kBacklogBytes = kSmallBufferBytes;

// One ready connection with kBacklogBytes of input.
class ReplyCoalescingTest : public testing::Test {
 protected:
  ClientConnection& open_connection() {
    clients.open_connection(kClientId, "client");
    clients.receive_input(kClientId, std::string(kBacklogBytes, '\n'));
    return clients.get_ready_connections().front();
  }

  void release_replies(size_t byte_count) {
    connection.held_replies.append(std::string(byte_count, 'r'));
    clients.charge_output(connection);
    clients.release_replies(connection, byte_count);
    clients.flush_connections();
  }

  void update_connection() {
    clients.schedule_update(connection);
    clients.flush_connections();
  }

  NodeSettings settings;
  NodeStatistics statistics;
  RecordingClientIo io;
  ClientTable clients{settings, statistics, io};
  ClientConnection& connection = open_connection();
};

TEST_F(ReplyCoalescingTest, SendsAtTheSizeLimit) {
  release_replies(16 * kKiB - 1);
  EXPECT_THAT(io.send_sizes, IsEmpty());
  release_replies(1);
  EXPECT_THAT(io.send_sizes, ElementsAre(16 * kKiB));
}

TEST_F(ReplyCoalescingTest, SendsAtTheTimeLimit) {
  clients.set_time(MonotonicTime(99ms));
  release_replies(5);
  EXPECT_THAT(io.send_sizes, IsEmpty());
  clients.set_time(MonotonicTime(100ms));
  update_connection();
  EXPECT_THAT(io.send_sizes, ElementsAre(5));
}

TEST_F(ReplyCoalescingTest, SendsWhenTheBacklogShrinksWhileLaterRepliesAreHeld) {
  release_replies(5);
  connection.input.consume_front(1);
  connection.held_replies.append("+OK\r\n");
  update_connection();
  EXPECT_THAT(io.send_sizes, ElementsAre(5));
}

TEST_F(ReplyCoalescingTest, SendsWhenTheNextRequestWaits) {
  release_replies(5);
  connection.wait.reason = WaitReason::kHandler;
  update_connection();
  EXPECT_THAT(io.send_sizes, ElementsAre(5));
}

TEST_F(ReplyCoalescingTest, SendsWhenTheNextRequestIsIncomplete) {
  release_replies(5);
  clients.get_ready_connections().pop_front();
  update_connection();
  EXPECT_THAT(io.send_sizes, ElementsAre(5));
}

TEST_F(ReplyCoalescingTest, SendsBeforeClosing) {
  release_replies(5);
  connection.session.is_closing = true;
  update_connection();
  EXPECT_THAT(io.send_sizes, ElementsAre(5));
  EXPECT_EQ(clients.get_totals().client_count, 0);
}

}  // namespace
}  // namespace slotkv
