#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster.h"
#include "storage/transaction_table.h"
#include "transaction/outcome_exchange.h"
#include "transaction/part_protocol.h"

namespace slotkv::simulation {

using testing::StartsWith;

// Three shards, to which a test sends the parts of cross-shard transactions in place of a proxy.
class PartTest : public testing::Test {
 protected:
  struct PartReply {
    std::string text;  // The replies of the commands, or the error.
    std::string vote;
  };

  void TearDown() override {
    network.set_message_filter({});
    network.restore_all_links();
    world.run_for(kMaxPrepareTimeout + 4s);
    for (Machine& machine : cluster.get_machines()) {
      if (machine.is_running()) {
        EXPECT_FALSE(get_table(machine).has_prepares()) << machine.get_name();
        EXPECT_EQ(get_table(machine).count_outcomes(), 0) << machine.get_name();
        EXPECT_EQ(get_table(machine).get_reserved_bytes() + get_table(machine).get_outbox_bytes(),
                  0);
        EXPECT_TRUE(machine.get_services().keyspace.verify_invariants());
      }
    }
    EXPECT_THAT(world.get_violations(), testing::IsEmpty());
  }

  static TransactionTable& get_table(const Machine& machine) {
    return machine.get_services().keyspace.get_transactions();
  }
  static std::string make_key(size_t slot_index, std::string_view name) {
    return get_hash_tag(make_slot(slot_index)) + std::string(name);
  }

  // Returns a connection that `machine` takes for a circuit of a proxy.
  BlockingClient open_circuit(Machine& machine) {
    BlockingClient circuit = cluster.connect_to(machine);
    const ClientId id{std::stoull(circuit.run_command({"CLIENT", "ID"}))};
    const_cast<Session*>(machine.get_services().control.find_session(id))->is_proxied = true;
    return circuit;
  }
  BlockingClient open_reader_circuit(Machine& machine) {
    BlockingClient circuit = open_circuit(machine);
    const ClientId id{std::stoull(circuit.run_command({"CLIENT", "ID"}))};
    const_cast<Session*>(machine.get_services().control.find_session(id))
        ->permissions.erase(Permission::kWrite);
    return circuit;
  }
  // A watch keeps the circuit open after a conflict, and its reply a plain error.
  BlockingClient open_decider_circuit() {
    BlockingClient circuit = open_circuit(*Cluster::find_primary(decider_shard));
    EXPECT_EQ(circuit.run_command({"WATCH", make_key(1, "unused")}), "OK");
    return circuit;
  }

  // A lower `number` is an older transaction.
  PartHeader make_header(uint64_t number, PartKind kind = PartKind::kPrepare) const {
    return {.kind = kind,
            .id = {1, number},
            .decider_id = decider_shard.id,
            .start_time_us = number,
            .timeout = prepare_timeout};
  }
  static void send_part(BlockingClient& circuit, const PartHeader& header,
                        const std::vector<Command>& commands = {}) {
    ByteBuffer encoded_commands;
    for (const Command& command : commands) {
      append_part_command(encoded_commands,
                          std::vector<std::string_view>(command.begin(), command.end()));
    }
    ByteBuffer request;
    append_part_request(request, header, encoded_commands.get_view());
    circuit.send_bytes(request.get_view(), 1);
  }
  static PartReply receive_part_reply(BlockingClient& circuit) {
    Reply reply = circuit.receive_reply();
    std::string vote;
    if (!reply.elements.empty()) {
      vote = reply.elements.back().text;
      reply.elements.pop_back();
    }
    return {format_reply(reply), vote};
  }
  static PartReply run_part(BlockingClient& circuit, const PartHeader& header,
                            const std::vector<Command>& commands = {}) {
    send_part(circuit, header, commands);
    return receive_part_reply(circuit);
  }

  // Each runs on the participant, and returns the vote.
  std::string prepare_commands(uint64_t number, const std::vector<Command>& commands,
                               std::vector<ExportedKey> exports = {}) {
    PartHeader header = make_header(number);
    header.exports = std::move(exports);
    BlockingClient circuit = open_circuit(*Cluster::find_primary(participant_shard));
    const PartReply reply = run_part(circuit, header, commands);
    EXPECT_THAT(reply.text, StartsWith("["));
    return reply.vote;
  }
  std::string export_key(uint64_t number, std::string_view name) {
    return prepare_commands(number, {}, {{name, /*is_writable=*/true}});
  }
  std::string decide_transaction(uint64_t number, std::vector<std::string_view> votes,
                                 const std::vector<Command>& commands = {}) {
    PartHeader header = make_header(number, PartKind::kDecide);
    header.votes = std::move(votes);
    BlockingClient circuit = open_decider_circuit();
    return run_part(circuit, header, commands).text;
  }
  std::string run_on_primary(const Shard& shard, const Command& command) {
    return cluster.connect_to(*Cluster::find_primary(shard)).run_command(command);
  }

  void drop_outcome_messages() {
    network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string& bytes) {
      return channel != PeerChannel::kTransfer || !OutcomeExchange::is_own_message(bytes);
    });
  }
  void replace_primary(const Shard& shard) {
    Cluster::find_primary(shard)->kill_process();
    ASSERT_TRUE(world.run_until([&] { return Cluster::find_primary(shard) != nullptr; }, 10s));
  }

  Cluster cluster{{.shard_count = 3}};
  World& world = cluster.get_world();
  Network& network = cluster.get_network();
  const Shard& decider_shard = cluster.get_shards()[0];
  const Shard& participant_shard = cluster.get_shards()[1];
  const Shard& third_shard = cluster.get_shards()[2];
  Machine& decider = *decider_shard.machines[0];
  Machine& participant = *participant_shard.machines[0];
  BlockingClient client = cluster.connect_to(participant);
  Milliseconds prepare_timeout = kMaxPrepareTimeout;
  const std::string counter = make_key(1, "counter");  // On the decider.
  const std::string seat = make_key(8000, "seat");     // On the participant, like the next.
  const std::string cart = make_key(8001, "cart");
};

}  // namespace slotkv::simulation
