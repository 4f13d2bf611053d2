#include "agent/relay_client.h"

#include <gtest/gtest.h>

#include <memory>

#include "agent/proxy_relay.h"

namespace slotkv {
namespace {

TEST(RelayClientTest, SendsNothingToAConnectionOfAnEarlierAgent) {
  constexpr uint16_t kPeerPort = 17000;
  const auto host_memory = std::make_unique<HostMemory>();
  const auto node_memory = std::make_unique<NodeMemory>();
  AgentChannel channel{.attachment = AgentAttachment{*host_memory, *node_memory, {}},
                       .attachment_number = 1};
  const bool is_ticked = true;
  RelayClient client(channel, is_ticked);
  ProxyRelay relay;
  relay.attach_node(kPeerPort, *node_memory);
  relay.handle_client_connected(ClientId{1}, "proxy:0");
  const SegmentHeader header{.node_port = kPeerPort};
  const std::string_view bytes(reinterpret_cast<const char*>(&header), sizeof(header));
  relay.handle_client_input(ClientId{1}, bytes);
  ClientId connection_id;
  client.deliver_segments([&](ClientId id, const Segment& /*segment*/) { connection_id = id; });
  ASSERT_TRUE(connection_id);
  EXPECT_TRUE(client.send_segment(connection_id, bytes));

  channel.attachment_number += 2;
  EXPECT_FALSE(client.send_segment(connection_id, bytes));
}

}  // namespace
}  // namespace slotkv
