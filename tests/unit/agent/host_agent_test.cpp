#include "unit/agent/host_fixture.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// Writes the requests of a third node directly to its ring.
class HostAgentTest : public HostTest {
 protected:
  static constexpr SharedPartitionId kPartitionId{2};

  HostAgentTest() {
    send_record({PartitionOperation::kOpen, kPartitionId, 0, encode_value(PartitionOwner{})});
    run_for(10ms);
  }

  void send_request(NodeRequest kind, std::string_view body) {
    ASSERT_TRUE(ring.write_message({{std::string(1, static_cast<char>(kind)), body}}));
  }
  void send_record(const PartitionRecord& record) {
    send_request(NodeRequest::kLogRecord, encode_value(record));
  }

  void append_and_acknowledge(std::string_view text) {
    send_record({PartitionOperation::kAppend, kPartitionId, 0, text});
    ByteBuffer request;
    append_sized_bytes(request, encode_value(Endpoint{"agent", 2}));
    append_fixed<uint16_t>(request, 1);
    request.append(text);
    send_request(NodeRequest::kSendAfterSync, request.get_view());
  }

  // Returns the messages that the agent sends within a few ticks.
  Payloads collect_messages() {
    run_for(10ms);
    Payloads messages;
    for (const TestAgent::Bundle& bundle : agent->take_bundles()) {
      PeerRouter::split_bundle(bundle.bytes, [&](uint16_t /*port*/, std::string_view message) {
        messages.emplace_back(message);
      });
    }
    return messages;
  }

  void expect_only_disconnection() {
    run_for(10ms);
    EXPECT_FALSE(attachment->is_connected);
    EXPECT_TRUE(write_shared_entry(node, 2));
    EXPECT_EQ(restart_node(node), (Payloads{"1", "2"}));
  }

  std::shared_ptr<TestAttachment> attachment = agent->attach_node(12);
  RingWriter ring{attachment->memory.to_agent};
};

TEST_F(HostAgentTest, HoldsEachAcknowledgementUntilItsOwnSync) {
  is_shared_log_stalled = true;
  append_and_acknowledge("first");
  EXPECT_EQ(collect_messages(), Payloads{});
  append_and_acknowledge("second");
  EXPECT_EQ(collect_messages(), Payloads{});
  agent->get_device().finish_write();
  EXPECT_EQ(collect_messages(), Payloads{"first"});
  agent->get_device().finish_write();
  EXPECT_EQ(collect_messages(), Payloads{"second"});
}

TEST_F(HostAgentTest, DropsTheAcknowledgementOfAFailedWrite) {
  file_system.get_faults().error_probability = 1;
  append_and_acknowledge("entry");
  EXPECT_EQ(collect_messages(), Payloads{});
  EXPECT_EQ(attachment->memory.durable_record_count, 1);
  EXPECT_FALSE(attachment->is_connected);
}

TEST_F(HostAgentTest, DropsTheAcknowledgementsOfANodeThatHasRestarted) {
  append_and_acknowledge("entry");
  ASSERT_TRUE(read_partition(kPartitionId));
  EXPECT_EQ(collect_messages(), Payloads{});
}

TEST_F(HostAgentTest, DisconnectsANodeThatClosesAnotherPartition) {
  for (const SharedPartitionId id : agent->get_partitions().list_partition_ids()) {
    send_record({PartitionOperation::kClose, id});
  }
  expect_only_disconnection();
}

TEST_F(HostAgentTest, DisconnectsANodeThatExceedsItsPartition) {
  const std::string bytes(kMaxSharedMessageBytes, 'b');
  for (size_t total = 0; total <= kMaxSharedPartitionBytes; total += bytes.size()) {
    send_record({PartitionOperation::kAppend, kPartitionId, 0, bytes});
    run_for(10ms);
  }
  expect_only_disconnection();
}

TEST_F(HostAgentTest, DisconnectsANodeWithACorruptRing) {
  attachment->memory.to_agent.write_offset += 2 * kRingBytes;
  expect_only_disconnection();
}

TEST_F(HostAgentTest, IgnoresRecordsUntilItsFilesArePrepared) {
  has_load = false;
  start_agent();
  attachment = agent->attach_node(12);
  ring = RingWriter(attachment->memory.to_agent);
  send_record({PartitionOperation::kOpen, SharedPartitionId{4}, 0, encode_value(PartitionOwner{})});
  run_for(10ms);
  EXPECT_EQ(attachment->memory.durable_record_count, 0);
  has_load = true;
  EXPECT_TRUE(run_until([&] { return attachment->memory.durable_record_count == 1; }));
}

TEST_F(HostAgentTest, ServesOtherNodesWhileOneReadsNothingAndCorruptsTheHints) {
  ByteBuffer bundle;
  bundle.push_back('\0');
  append_sized_bytes(bundle, std::string("\x0c\0", 2) + std::string(kMaxSharedMessageBytes, 'm'));
  for (uint64_t index = 2; index < 20; ++index) {
    agent->get_agent().handle_bundle(bundle.get_view(), now);
    attachment->host->running_node_count = 1000;
    const MonotonicTime start_time = now;
    EXPECT_TRUE(write_shared_entry(node, index));
    EXPECT_LE(now - start_time, 2 * TestAgent::kTickInterval);
  }
}

TEST_F(HostAgentTest, CountsTheTransfersOfSharingNodes) {
  const auto exchange_count = [&] { return node.client->exchange_transfer_count(now, 1); };
  exchange_count();
  neighbor.client->exchange_transfer_count(now, 1000);  // A node counts for at most 2.
  run_for(10ms);
  EXPECT_EQ(exchange_count().transfer_count, 3);
  node.request_totals.request_count += 1000;  // An idle node does not wait for ticks.
  EXPECT_TRUE(run_until([&] { return exchange_count().is_between_ticks; }));
  EXPECT_TRUE(run_until([&] { return !exchange_count().is_between_ticks; }));

  node.client->begin_shutdown();
  EXPECT_EQ(exchange_count().transfer_count, 0);
  run_for(10ms);
  EXPECT_EQ(neighbor.client->exchange_transfer_count(now, 2).transfer_count, 2);
}

}  // namespace
}  // namespace slotkv
