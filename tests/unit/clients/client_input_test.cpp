#include <gtest/gtest.h>

#include "clients/client_table.h"
#include "unit/clients/adjacent_allocations.h"
#include "unit/clients/recording_client_io.h"

namespace slotkv {
namespace {

constexpr ClientId kClientId{1};

// One connection that has received the start of a large request.
class ClientInputTest : public testing::Test {
 protected:
  ClientConnection& open_connection() {
    clients.open_connection(kClientId, "client");
    clients.receive_input(kClientId, request_start);
    ClientConnection& opened = clients.get_ready_connections().front();
    std::vector<std::string_view> arguments;
    opened.parser.parse_request(opened.input.get_view(), settings.requests, arguments);
    return opened;
  }

  const std::string request_start = "*2\r\n$4\r\nECHO\r\n$20000\r\n" + std::string(1000, 'a');
  NodeSettings settings;
  NodeStatistics statistics;
  RecordingClientIo io;
  ClientTable clients{settings, statistics, io};
  ClientConnection& connection = open_connection();
};

TEST_F(ClientInputTest, CommitsBytesThatWereReceivedInPlace) {
  const std::span<char> room = clients.prepare_input(kClientId);
  ASSERT_GE(room.size(), 19000);
  std::ranges::fill(room.first(3), 'b');
  clients.commit_input(kClientId, 3);
  EXPECT_EQ(connection.input.get_view(), request_start + "bbb");
}

// The transport's read buffer can start at the address where a full input buffer ends. Its bytes
// must be copied, and not be committed beyond the capacity.
TEST_F(ClientInputTest, CopiesBytesThatAdjoinAFullBuffer) {
  constexpr size_t kBufferBytes = 4096;
  connection.parser.reset();
  const AdjacentAllocations allocations;
  connection.input = {};
  connection.input.append(std::string(kBufferBytes, 'a'));
  ByteBuffer read_buffer;
  read_buffer.append("bbb");
  ASSERT_EQ(read_buffer.data(), connection.input.data() + kBufferBytes);

  clients.receive_input(kClientId, read_buffer.get_view());
  read_buffer.clear();
  read_buffer.append("ccc");

  EXPECT_EQ(connection.input.get_view().substr(kBufferBytes), "bbb");
}

}  // namespace
}  // namespace slotkv
