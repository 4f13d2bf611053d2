// Peer messages of every channel, passed to Node. Both targets take their corpus from one scenario.
//
// peer_message     A channel byte and a message, for a new node. It is fast, and covers the
// decoders. cluster_message  A 16-bit index and a message, which replaces that message of the
// scenario. It
//                  covers the handlers, in the states in which they expect such a message.

#include <map>
#include <set>

#include "fuzz/fuzz_target.h"
#include "simulation/cluster.h"

namespace slotkv::fuzz {
namespace {

using namespace simulation;

struct SentMessage {
  uint16_t index = 0;
  PeerChannel channel{};
  std::string bytes;
};

// A message, writes, a replica read, a migration, a failover and a snapshot for an empty disk.
void run_scenario(const std::function<void(SentMessage&)>& edit_message) {
  Cluster cluster({.shard_count = 2, .settings = {.replication = {.max_backlog_bytes = 256}}});
  Network& network = cluster.get_network();
  uint16_t message_count = 0;
  network.set_message_filter(
      [&](const Endpoint& recipient, PeerChannel channel, std::string& bytes) {
        SentMessage message = {message_count++, channel, std::move(bytes)};
        edit_message(message);
        bytes = std::move(message.bytes);
        return network.has_machine_at(recipient);
      });

  Machine& source = *cluster.get_shards()[0].machines[0];
  const Machine& target = *cluster.get_shards()[1].machines[0];
  BlockingClient primary = cluster.connect_to(source);
  BlockingClient replica = cluster.connect_to(*cluster.get_shards()[0].machines[1]);
  BlockingClient subscriber = cluster.connect_to(*cluster.get_shards()[1].machines[1]);
  subscriber.send_command({"PSUBSCRIBE", "news*"});
  primary.send_command({"CONFIG", "SET", "notify-keyspace-events", "KEA"});
  primary.send_command({"PUBLISH", "news", "message"});
  primary.send_command({"SET", get_hash_tag(Slot{0}), "value", "EX", "100"});
  primary.send_command({"HSET", get_hash_tag(Slot{1}), "field", "value"});
  primary.send_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "0", "0", "NODE",
                        format_identifier(target.get_services().log.get_node_id())});
  replica.send_command({"DBSIZE"});
  cluster.get_world().run_for(100ms);

  source.kill_process();
  source.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  cluster.get_world().run_for(100ms);
  source.start_process();
  cluster.get_world().run_for(500ms);
}

// Returns one message for each channel and size, which approximates one of each shape.
std::vector<SentMessage> sample_messages() {
  std::vector<SentMessage> messages;
  std::map<PeerChannel, std::set<size_t>> sizes;
  run_scenario([&](const SentMessage& message) {
    if (sizes[message.channel].insert(message.bytes.size()).second) {
      messages.push_back(message);
    }
  });
  SLOTKV_CHECK(sizes.size() == kPeerChannelCount);
  return messages;
}

void run_peer_message(std::string_view input) {
  World world(/*seed=*/1);
  Network network(world);
  network.set_message_filter([](const auto&...) { return false; });
  Machine machine(world, network, /*index=*/0, {});
  machine.start_process();
  machine.post_input([input](Node& node) {
    ByteReader reader(input);
    const auto channel = static_cast<PeerChannel>(reader.read_fixed<uint8_t>() % kPeerChannelCount);
    node.handle_peer_message({"sender", 1}, channel, reader.get_remaining());
  });
  world.run_for(10ms);
}

std::vector<std::string> make_peer_message_corpus() {
  std::vector<std::string> corpus;
  for (const SentMessage& message : sample_messages()) {
    corpus.push_back(static_cast<char>(message.channel) + message.bytes);
  }
  return corpus;
}

void run_cluster_message(std::string_view input) {
  ByteReader reader(input);
  const auto index = reader.read_fixed<uint16_t>();
  run_scenario([&](SentMessage& message) {
    if (message.index == index) {
      message.bytes = reader.get_remaining();
    }
  });
}

std::vector<std::string> make_cluster_message_corpus() {
  std::vector<std::string> corpus;
  for (const SentMessage& message : sample_messages()) {
    corpus.push_back(std::string(sizeof(message.index), '\0') + message.bytes);
    store_fixed(corpus.back().data(), message.index);
  }
  return corpus;
}

}  // namespace

FuzzTarget get_peer_message_target() {
  return {"peer_message", run_peer_message, make_peer_message_corpus};
}

FuzzTarget get_cluster_message_target() {
  return {"cluster_message", run_cluster_message, make_cluster_message_corpus,
          /*test_input_count=*/100};
}

}  // namespace slotkv::fuzz
