// The inputs of the host agent and of a node's side of it: a node's ring, bundles from other
// agents, announcements from other nodes, and the files of the shared log.

#include "agent/shared_link_client.h"
#include "fuzz/fuzz_target.h"
#include "support/test_agent.h"
#include "support/test_disk.h"
#include "util/serialization.h"

namespace slotkv::fuzz {
namespace {

constexpr uint16_t kFaultyPort = 10;
constexpr uint16_t kNeighborPort = 11;
constexpr SharedPartitionId kPartitionId{5};
constexpr SharedPartitionId kNeighborPartitionId{7};

std::string encode_record(const PartitionRecord& record) {
  ByteBuffer buffer;
  append_value(buffer, record, kFormatVersion2);
  return std::string(buffer.get_view());
}

std::vector<std::string> list_valid_records(SharedPartitionId id) {
  ByteBuffer write;
  append_partition_write(write, Term{}, make_write(1, {"first", "second"}).entries);
  return {encode_record({PartitionOperation::kOpen, id, 0,
                         encode_value(PartitionOwner{NodeId{id.value}, {NodeId{99}}})}),
          encode_record({PartitionOperation::kAppend, id, 0, "xy"}),
          encode_record({PartitionOperation::kRelease, id, 2}),
          encode_record({PartitionOperation::kAppend, id, 0, write.get_view()})};
}

void write_request(RingWriter& ring, NodeRequest kind, std::string_view body) {
  const auto kind_byte = static_cast<char>(kind);
  SLOTKV_CHECK(ring.write_message({{{&kind_byte, 1}, body}}));
}

std::string make_routed_message(std::string_view message) {
  ByteBuffer buffer;
  append_fixed(buffer, kNeighborPort);
  append_sized_bytes(buffer, encode_value(Endpoint{"peer", 1}));
  buffer.append(message);
  return std::string(buffer.get_view());
}

// A ticking agent with one correct node, which has a durable partition.
struct FuzzedHost {
  FuzzedHost() {
    while (!agent.get_agent().is_ticking()) {
      run_iterations(1);
    }
    RingWriter ring(neighbor->memory.to_agent);
    for (const std::string& record : list_valid_records(kNeighborPartitionId)) {
      write_request(ring, NodeRequest::kLogRecord, record);
    }
    run_iterations(8);
    neighbor_bytes = agent.get_partitions().find_partition(kNeighborPartitionId)->bytes.get_view();
  }

  void run_iterations(int count) {
    for (; count > 0; --count) {
      now = agent.run_iteration(now, /*has_load=*/true);
      agent.get_device().finish_write();
    }
  }

  void check_neighbor() {
    run_iterations(8);
    const Result<SharedLogContents> contents = load_shared_log(file_system, marker_store);
    const SharedPartition* partition = contents->partitions.find_partition(kNeighborPartitionId);
    SLOTKV_CHECK(neighbor->is_connected && partition != nullptr &&
                 partition->bytes.get_view() == neighbor_bytes);
  }

  MemoryFileSystem file_system{1};
  MemoryMarkerStore marker_store;
  TestAgent agent{{}, file_system, marker_store, 2 * kKiB, 1};
  std::shared_ptr<TestAttachment> neighbor = agent.attach_node(kNeighborPort);
  std::string neighbor_bytes;
  MonotonicTime now{1s};
};

// The input is a node's ring: an error of its write offset, then its bytes.
void run_ring_input(std::string_view input) {
  FuzzedHost host;
  const std::shared_ptr<TestAttachment> node = host.agent.attach_node(kFaultyPort);
  ByteReader reader(input);
  const auto offset_error = reader.read_fixed<int32_t>();
  RingMemory& ring = node->memory.to_agent;
  ring.write_offset = reader.get_remaining().copy(ring.bytes.data(), kRingBytes) + offset_error;
  host.check_neighbor();
}

std::vector<std::string> make_ring_corpus() {
  const auto memory = std::make_unique<RingMemory>();
  RingWriter ring(*memory);
  for (const std::string& record : list_valid_records(kPartitionId)) {
    write_request(ring, NodeRequest::kLogRecord, record);
  }
  ByteBuffer send_request;
  append_sized_bytes(send_request, encode_value(Endpoint{"agent", 1}));
  send_request.append(make_routed_message("message"));
  write_request(ring, NodeRequest::kSend, send_request.get_view());
  write_request(ring, NodeRequest::kSendAfterSync, send_request.get_view());
  write_request(ring, NodeRequest::kLogRecord,
                encode_record({PartitionOperation::kClose, kPartitionId}));
  return {std::string(sizeof(int32_t), '\0') +
          std::string(memory->bytes.data(), memory->write_offset)};
}

struct NullLinks final : PeerSender, PeerReceiver {
  void send_parts(const Endpoint& /*recipient*/, PeerChannel /*channel*/,
                  std::span<const std::string_view> /*parts*/) override {}
  void handle_peer_message(const Endpoint& /*sender*/, PeerChannel /*channel*/,
                           std::string_view message) override {
    SLOTKV_CHECK(!message.empty());
  }
  void handle_peer_disconnect(const Endpoint& /*peer*/, PeerChannel /*channel*/) override {}
};

// The input is a sized announcement, then a bundle. The node answers on the announced route.
void run_link_input(std::string_view input) {
  FuzzedHost host;
  host.neighbor = host.agent.attach_node(kNeighborPort);
  AgentChannel channel{AgentAttachment{*host.neighbor->host, host.neighbor->memory, {"agent", 2}},
                       1, /*is_sharing=*/true};
  NullLinks links;
  SharedLinkClient client(channel, links, {"node", kNeighborPort});
  ByteReader reader(input);
  client.run_timers(host.now);
  client.handle_announcement({"peer", 1}, PeerChannel::kReplication, reader.read_sized_bytes());
  host.agent.get_agent().handle_bundle(reader.get_remaining(), host.now);
  client.deliver_messages(links);
  client.run_timers(host.now);
  client.send_message({"peer", 1}, PeerChannel::kReplication, "reply");
  host.check_neighbor();
}

std::vector<std::string> make_link_corpus() {
  ByteBuffer input;
  append_sized_bytes(input,
                     std::string(8, '\0') + '\1' + encode_value(Endpoint{"agent", 1}) + '\1');
  input.push_back('\1');
  for (const std::string_view message : {"first message", "", "third message"}) {
    append_sized_bytes(input, make_routed_message(message));
  }
  return {std::string(input.get_view())};
}

std::string encode_batch(uint64_t sequence, std::string_view records) {
  ByteBuffer batch;
  encode_shared_batch(1, sequence, records, kMinSharedBlockBytes, batch);
  return std::string(batch.get_view());
}

// The input's first byte selects whether the rest is a file, or records that get a valid checksum.
void run_file_input(std::string_view input) {
  ByteReader reader(input);
  const bool is_file = reader.read_fixed<uint8_t>() % 2 == 0;
  MemoryFileSystem file_system(1);
  MemoryMarkerStore marker_store;
  file_system.set_contents(
      format_shared_log_name(0),
      is_file ? std::string(reader.get_remaining()) : encode_batch(1, reader.get_remaining()));
  const Result<SharedLogContents> contents = load_shared_log(file_system, marker_store);
  if (!contents) {
    return;
  }
  for (const SharedPartitionId id : contents->partitions.list_partition_ids()) {
    const SharedPartition& partition = *contents->partitions.find_partition(id);
    SLOTKV_CHECK(!partition.is_verified && partition.bytes.size() <= kMaxSharedPartitionBytes);
    SLOTKV_CHECK(are_consecutive(read_partition_continuation(partition.bytes.get_view(), {})));
  }
}

std::vector<std::string> make_file_corpus() {
  std::string file(1, '\0');
  std::string records(1, '\1');
  uint64_t sequence = 0;
  for (const std::string& record : list_valid_records(kPartitionId)) {
    file += encode_batch(++sequence, record);
    records += record;
  }
  return {file, records};
}

}  // namespace

FuzzTarget get_agent_ring_target() {
  return {"agent_ring", run_ring_input, make_ring_corpus, 1000};
}
FuzzTarget get_agent_link_target() {
  return {"agent_link", run_link_input, make_link_corpus, 1000};
}
FuzzTarget get_shared_log_target() { return {"shared_log", run_file_input, make_file_corpus}; }

}  // namespace slotkv::fuzz
