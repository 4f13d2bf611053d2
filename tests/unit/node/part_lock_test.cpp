#include "unit/node/part_fixture.h"

namespace slotkv::simulation {
namespace {

class PartLockTest : public PartTest {
 protected:
  void expect_wait(const BlockingClient& waiter, Duration duration = 30ms) {
    world.run_for(duration);
    EXPECT_FALSE(waiter.has_reply());
  }
  // Expects that `command` waits for a prepare that sets `seat`, and returns its reply.
  std::string run_behind_prepare(BlockingClient& waiter, const Command& command) {
    const uint64_t number = ++last_number;
    const std::string vote = prepare_commands(number, {{"SET", seat, std::to_string(number)}});
    world.run_for(20ms);
    waiter.send_command(command);
    expect_wait(waiter);
    EXPECT_EQ(decide_transaction(number, {vote}), "[]");
    return waiter.receive_text();
  }

  uint64_t last_number = 0;
};

TEST_F(PartLockTest, WriteLockDelaysEveryUseOfItsKey) {
  EXPECT_EQ(run_behind_prepare(client, {"GET", seat}), "1");
  EXPECT_EQ(run_behind_prepare(client, {"APPEND", seat, "0"}), "2");
  EXPECT_EQ(run_behind_prepare(client, {"MGET", cart, seat}), "[nil, 3]");
  EXPECT_EQ(run_behind_prepare(client, {"EVAL", "return redis.call('GET', ARGV[1])", "0", seat}),
            "4");
  const std::string list = make_key(8000, "list");
  ASSERT_EQ(client.run_command({"RPUSH", list, "seat"}), "1");
  EXPECT_EQ(run_behind_prepare(client, {"SORT", list, "BY", "nosort", "GET", make_key(8000, "*")}),
            "[5]");
  EXPECT_EQ(run_behind_prepare(client, {"DBSIZE"}), "2");
  EXPECT_EQ(run_behind_prepare(client, {"FLUSHALL"}), "OK");
  EXPECT_EQ(run_behind_prepare(client, {"SCAN", "0", "COUNT", "100000"}),
            format_text("[0, [{}]]", seat));
  BlockingClient replica_client = cluster.connect_to(*participant_shard.machines[1]);
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  EXPECT_EQ(run_behind_prepare(replica_client, {"GET", seat}), "9");
}

TEST_F(PartLockTest, LockDelaysNoOtherKeyAndReadLockNoRead) {
  prepare_commands(1, {{"SET", seat, "sold"}, {"ASSERT", cart, "ABSENT"}});
  EXPECT_EQ(client.run_command({"SET", seat + "2", "free"}), "OK");
  EXPECT_EQ(client.run_command({"GET", cart}), "nil");
  prepare_commands(2, {{"GET", cart}});
  EXPECT_THAT(client.run_command({"SET", cart, "x"}), StartsWith("-LOCKED"));
}

TEST_F(PartLockTest, ListingWaitsOnlyForTheKeysThatItCovers) {
  EXPECT_EQ(run_behind_prepare(client, {"RANDOMKEY"}), seat);
  EXPECT_EQ(run_behind_prepare(client, {"RANDOMKEY"}), seat);
  ASSERT_EQ(client.run_command({"SET", cart, "full"}), "OK");
  prepare_commands(10, {{"SET", make_key(9000, "new"), "x"}});
  EXPECT_EQ(client.run_transaction({{"SCAN", "0", "COUNT", "1"}}),
            format_text("[[{}, [{}]]]", uint64_t{8001} << 32, seat));
  EXPECT_THAT(client.run_command({"RANDOMKEY"}), testing::AnyOf(seat, cart));
}

TEST_F(PartLockTest, OlderPartWaitsAndYoungerPartIsRefused) {
  const std::string vote = prepare_commands(5, {{"INCR", seat}});
  BlockingClient older = open_circuit(participant);
  BlockingClient younger = open_circuit(participant);
  EXPECT_EQ(run_part(younger, make_header(6), {{"INCR", seat}}).text, "-TXCONFLICT 8000");
  send_part(older, make_header(4), {{"INCR", seat}});
  expect_wait(older);
  PartHeader retry = make_header(7);
  retry.holds_no_locks = true;
  send_part(younger, retry, {{"INCR", seat}});
  expect_wait(younger);
  ASSERT_EQ(decide_transaction(5, {vote}), "[]");
  const PartReply reply = receive_part_reply(older);
  EXPECT_EQ(reply.text, "[2]");
  expect_wait(younger);
  ASSERT_EQ(decide_transaction(4, {reply.vote}), "[]");
  EXPECT_EQ(receive_part_reply(younger).text, "[3]");
}

TEST_F(PartLockTest, UnlockRunsOnlyTheWaiterThatGetsTheLock) {
  constexpr uint64_t kWaiterCount = 20;
  const CommandStatistics& statistics =
      participant.get_services()
          .statistics.commands[find_command("txn") - get_command_table().data()];
  std::string vote = prepare_commands(1, {{"INCR", seat}});
  std::vector<BlockingClient> waiters;
  for (uint64_t index = 0; index < kWaiterCount; ++index) {
    PartHeader header = make_header(index + 2);
    header.holds_no_locks = true;
    waiters.push_back(open_circuit(participant));
    send_part(waiters.back(), header, {{"INCR", seat}});
    expect_wait(waiters.back(), 5ms);
  }
  const uint64_t old_call_count = statistics.call_count;
  for (uint64_t index = 0; index < kWaiterCount; ++index) {
    ASSERT_EQ(decide_transaction(index + 1, {vote}), "[]");
    const PartReply reply = receive_part_reply(waiters[index]);
    EXPECT_EQ(reply.text, format_text("[{}]", index + 2));
    vote = reply.vote;
  }
  EXPECT_EQ(statistics.call_count - old_call_count, kWaiterCount);
}

TEST_F(PartLockTest, WaiterIsRefusedOnceAnOlderPartSharesTheLock) {
  const std::string vote = prepare_commands(9, {{"INCR", seat}});
  std::vector<BlockingClient> waiters;
  for (const auto& [number, name] : {std::pair(7, "GET"), {5, "INCR"}, {3, "GET"}}) {
    waiters.push_back(open_circuit(participant));
    send_part(waiters.back(), make_header(number), {{name, seat}});
    expect_wait(waiters.back());
  }
  ASSERT_EQ(decide_transaction(9, {vote}), "[]");
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(receive_part_reply(waiters[0]).text, "[1]");
  EXPECT_EQ(receive_part_reply(waiters[1]).text, "-TXCONFLICT 8000");
  EXPECT_EQ(receive_part_reply(waiters[2]).text, "[1]");
  EXPECT_LT(world.get_elapsed() - start_time, 100ms);
}

TEST_F(PartLockTest, OlderDecisionWaitsForAllLocksAndYoungerDecisionIsRefused) {
  const std::string vote = prepare_commands(5, {{"SET", seat, "sold"}});
  const auto make_decision_header = [&](uint64_t number) {
    PartHeader header = make_header(number, PartKind::kDecide);
    header.decider_id = participant_shard.id;
    return header;
  };
  BlockingClient older = open_circuit(participant);
  BlockingClient younger = open_circuit(participant);
  // See open_decider_circuit.
  ASSERT_EQ(younger.run_command({"WATCH", cart}), "OK");
  send_part(older, make_decision_header(4), {{"DBSIZE"}});
  const Duration start_time = world.get_elapsed();
  EXPECT_THAT(run_part(younger, make_decision_header(6), {{"DBSIZE"}}).text,
              StartsWith("-TXCONFLICT"));
  EXPECT_LT(world.get_elapsed() - start_time, 100ms);
  expect_wait(older);
  ASSERT_EQ(decide_transaction(5, {vote}), "[]");
  EXPECT_EQ(receive_part_reply(older).text, "[1]");
}

TEST_F(PartLockTest, WaitingWriteKeepsNewHoldersOfASharedLockOut) {
  const std::string vote = export_key(1, seat);
  client.send_command({"INCRBY", seat, "10"});
  expect_wait(client, 5ms);
  BlockingClient circuit = open_circuit(participant);
  PartHeader header = make_header(2);
  header.exports = {{seat, true}};
  send_part(circuit, header);
  expect_wait(circuit);
  ASSERT_EQ(decide_transaction(1, {vote}, {{"INCR", seat}}), "[1]");
  EXPECT_EQ(client.receive_text(), "11");
  EXPECT_EQ(decide_transaction(2, {receive_part_reply(circuit).vote}, {{"INCR", seat}}), "[12]");
}

TEST_F(PartLockTest, RequestKeepsItsFirstKeyFreeWhileItWaitsForTheSecond) {
  const std::string seat_vote = prepare_commands(1, {{"INCR", seat}});
  const std::string cart_vote = prepare_commands(2, {{"INCR", cart}});
  client.send_command({"MGET", seat, cart});
  expect_wait(client);
  ASSERT_EQ(decide_transaction(1, {seat_vote}), "[]");
  expect_wait(client);

  BlockingClient circuit = open_circuit(participant);
  PartHeader header = make_header(3);
  header.holds_no_locks = true;
  send_part(circuit, header, {{"INCR", seat}});
  expect_wait(circuit);
  ASSERT_EQ(decide_transaction(2, {cart_vote}), "[]");
  EXPECT_EQ(client.receive_text(), "[1, 1]");
  EXPECT_EQ(receive_part_reply(circuit).text, "[2]");
}

TEST_F(PartLockTest, PartKeepsItsFirstKeyFromYoungerPartsOnly) {
  const std::string seat_vote = prepare_commands(5, {{"INCR", seat}});
  const std::string cart_vote = prepare_commands(6, {{"INCR", cart}});
  BlockingClient waiter = open_circuit(participant);
  send_part(waiter, make_header(2), {{"INCR", seat}, {"INCR", cart}});
  expect_wait(waiter);
  ASSERT_EQ(decide_transaction(5, {seat_vote}), "[]");
  expect_wait(waiter);

  BlockingClient circuit = open_circuit(participant);
  EXPECT_EQ(run_part(circuit, make_header(3), {{"INCR", seat}}).text, "-TXCONFLICT 8000");
  EXPECT_EQ(decide_transaction(1, {prepare_commands(1, {{"INCR", seat}})}), "[]");
  ASSERT_EQ(decide_transaction(6, {cart_vote}), "[]");
  EXPECT_EQ(receive_part_reply(waiter).text, "[3, 2]");
}

TEST_F(PartLockTest, CountKeepsNewPreparesOutOnlyUntilItHasRun) {
  const std::string vote = prepare_commands(1, {{"SET", seat, "sold"}});
  client.send_command({"DBSIZE"});
  expect_wait(client, 5ms);
  BlockingClient circuit = open_circuit(participant);
  send_part(circuit, make_header(2), {{"SET", cart, "full"}});
  expect_wait(circuit, 10ms);
  ASSERT_EQ(decide_transaction(1, {vote}), "[]");
  EXPECT_EQ(client.receive_text(), "1");
  EXPECT_FALSE(get_table(participant).has_drain());
  EXPECT_EQ(receive_part_reply(circuit).text, "[OK]");
}

TEST_F(PartLockTest, OverduePrepareEndsTheDrainOfOtherKeys) {
  prepare_timeout = kDefaultPrepareTimeout;
  drop_outcome_messages();
  prepare_commands(1, {{"SET", seat, "sold"}});
  BlockingClient replica_client = cluster.connect_to(*participant_shard.machines[1]);
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  world.run_for(20ms);
  client.send_command({"MGET", seat, cart});
  replica_client.send_command({"MGET", seat, cart});
  expect_wait(client, kDefaultPrepareTimeout + 50ms);
  const Duration start_time = world.get_elapsed();
  prepare_commands(2, {{"SET", cart, "full"}});
  EXPECT_LT(world.get_elapsed() - start_time, 50ms);
  EXPECT_THAT(client.receive_text(), StartsWith("-LOCKED"));
  EXPECT_THAT(replica_client.receive_text(), StartsWith("-LOCKED"));
}

TEST_F(PartLockTest, BlockedClientHasOnlyItsOwnTimeoutBesideALock) {
  const std::string urgent_queue = make_key(8000, "urgent");
  const std::string normal_queue = make_key(8000, "normal");
  BlockingClient short_waiter = cluster.connect_to(participant);
  client.send_command({"BLPOP", urgent_queue, normal_queue, "20"});
  expect_wait(client);
  short_waiter.send_command({"BLPOP", urgent_queue, normal_queue, "2"});
  expect_wait(short_waiter);
  const std::string vote = prepare_commands(1, {{"DEL", urgent_queue}});
  ASSERT_EQ(run_on_primary(participant_shard, {"RPUSH", normal_queue, "a", "b"}), "2");
  EXPECT_EQ(short_waiter.receive_text(), "nil");
  expect_wait(client, 1s);
  ASSERT_EQ(decide_transaction(1, {vote}), "[]");
  EXPECT_EQ(client.receive_text(), format_text("[{}, a]", normal_queue));
}

TEST_F(PartLockTest, WaiterKeepsItsElementWhileItWaitsForALock) {
  const std::string queue = make_key(8000, "queue");
  const std::string active_list = make_key(8000, "active");
  BlockingClient later_waiter = cluster.connect_to(participant);
  client.send_command({"BLMOVE", queue, active_list, "LEFT", "LEFT", "5"});
  expect_wait(client);
  later_waiter.send_command({"BLPOP", queue, "5"});
  expect_wait(later_waiter);
  const std::string vote = prepare_commands(1, {{"DEL", active_list}});
  ASSERT_EQ(run_on_primary(participant_shard, {"RPUSH", queue, "first"}), "1");
  expect_wait(later_waiter, 300ms);
  ASSERT_EQ(decide_transaction(1, {vote}), "[]");
  EXPECT_EQ(client.receive_text(), "first");
  ASSERT_EQ(run_on_primary(participant_shard, {"RPUSH", queue, "second"}), "1");
  EXPECT_EQ(later_waiter.receive_text(), format_text("[{}, second]", queue));
}

TEST_F(PartLockTest, PendingBytesOfOnePeerStopNoTransactionOfAnother) {
  constexpr uint64_t kLargePartCount = 5;
  drop_outcome_messages();
  for (uint64_t number = 1; number <= kLargePartCount; ++number) {
    prepare_commands(number, {{"SET", seat + std::to_string(number), std::string(7 * kMiB, 'x')}});
  }
  ASSERT_GE(get_table(participant).get_reserved_bytes(), 64 * kMiB);
  BlockingClient circuit = open_circuit(participant);
  PartHeader header = make_header(10);
  header.decider_id = third_shard.id;
  header.timeout = kDefaultPrepareTimeout;
  EXPECT_EQ(run_part(circuit, header, {{"SET", cart, "full"}}).text, "[OK]");
  header.id.sequence = 11;
  header.decider_id = decider_shard.id;
  EXPECT_THAT(run_part(circuit, header, {{"SET", cart + "2", "full"}}).text,
              StartsWith("-TXCONFLICT"));
}

TEST_F(PartLockTest, DecisionFindsTheLatestValuesOfManySharedKeys) {
  constexpr size_t kKeyCount = 20'000;
  std::vector<std::string> names;
  std::vector<ExportedKey> exports;
  std::vector<Command> increments;
  names.reserve(kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) {
    exports.push_back({names.emplace_back(make_key(8000, std::to_string(index))), true});
    increments.push_back({"INCR", names.back()});
  }
  const std::vector<std::string> votes = {prepare_commands(1, {}, exports),
                                          prepare_commands(2, {}, exports),
                                          prepare_commands(3, {}, exports)};
  drop_outcome_messages();
  ASSERT_THAT(decide_transaction(1, {votes[0]}, increments), StartsWith("[1, 1"));
  ASSERT_EQ(decide_transaction(2, {votes[1]}, {increments.back()}), "[2]");
  EXPECT_THAT(decide_transaction(3, {votes[2]}, increments),
              testing::AllOf(StartsWith("[2, 2"), testing::EndsWith("2, 3]")));
}

TEST_F(PartLockTest, RemovalOfTheDeciderAbortsItsPrepares) {
  prepare_commands(1, {{"SET", seat, "sold"}});
  for (Machine* machine : decider_shard.machines) {
    if (machine->is_running()) {
      machine->kill_process();
    }
  }
  participant.get_services().cluster_map.merge_shard_removal(decider_shard.id);
  EXPECT_EQ(client.run_command({"GET", seat}), "nil");
}

TEST_F(PartLockTest, ReadOfOneKeyWaitsOnlyForEarlierHolders) {
  const std::string vote = export_key(1, seat);
  client.send_command({"GET", seat});
  expect_wait(client);
  export_key(2, seat);
  ASSERT_EQ(decide_transaction(1, {vote}, {{"INCR", seat}}), "[1]");
  EXPECT_EQ(client.receive_text(), "1");
}

TEST_F(PartLockTest, SharedLockBelongsToOneDecider) {
  export_key(1, seat);
  BlockingClient circuit = open_circuit(participant);
  PartHeader header = make_header(2);
  header.exports = {{seat, true}};
  header.decider_id = third_shard.id;
  EXPECT_EQ(run_part(circuit, header).text, "-TXCONFLICT 8000");
}

TEST_F(PartLockTest, WatchedKeysAreCheckedAndLocked) {
  BlockingClient circuit = open_circuit(participant);
  ASSERT_EQ(circuit.run_command({"WATCH", seat}), "OK");
  PartHeader header = make_header(1);
  header.observes_watches = true;
  header.exports = {{seat, true}};
  ASSERT_EQ(run_part(circuit, header).text, "[]");
  PartHeader sharer = make_header(2);
  sharer.exports = header.exports;
  EXPECT_EQ(run_part(circuit, sharer).text, "-TXCONFLICT 8000");
  ASSERT_EQ(run_part(circuit, make_header(1, PartKind::kRelease)).text, "OK");
  ASSERT_EQ(client.run_command({"SET", seat, "x"}), "OK");
  header.id.sequence = 3;
  EXPECT_EQ(run_part(circuit, header).text, "nil");
}

TEST_F(PartLockTest, ExecFailsOnlyIfThePrepareOfAWatchedKeyCommits) {
  BlockingClient circuit = open_circuit(participant);
  ASSERT_EQ(client.run_command({"WATCH", seat}), "OK");
  prepare_commands(9, {{"SET", seat, "x"}});
  ASSERT_EQ(run_part(circuit, make_header(9, PartKind::kRelease)).text, "OK");
  EXPECT_EQ(client.run_transaction({{"INCR", cart}}), "[1]");
  ASSERT_EQ(client.run_command({"WATCH", seat}), "OK");
  ASSERT_EQ(client.run_command({"MULTI"}), "OK");
  EXPECT_EQ(run_behind_prepare(client, {"EXEC"}), "nil");
}

TEST_F(PartLockTest, ExpiredHoldIsNeverSold) {
  ASSERT_EQ(client.run_command({"SET", seat, "held", "PX", "200"}), "OK");
  const std::string vote = prepare_commands(1, {{"ASSERT", seat, "EQ", "held"}});
  world.run_for(300ms);
  client.send_command({"GET", seat});
  expect_wait(client);
  EXPECT_THAT(decide_transaction(1, {vote}), StartsWith("-TXSTALE"));
  BlockingClient circuit = open_circuit(participant);
  ASSERT_EQ(run_part(circuit, make_header(1, PartKind::kRelease)).text, "OK");
  EXPECT_EQ(client.receive_text(), "nil");
}

TEST_F(PartLockTest, HoldThatWasSoldInTimeIsNotReclaimed) {
  ASSERT_EQ(client.run_command({"SET", seat, "held", "PX", "200"}), "OK");
  ASSERT_EQ(client.run_command({"HSET", cart, "a", "1", "b", "2"}), "2");
  ASSERT_EQ(client.run_command({"HPEXPIRE", cart, "200", "FIELDS", "1", "a"}), "[1]");
  const std::string vote =
      prepare_commands(1, {{"PERSIST", seat}, {"HPERSIST", cart, "FIELDS", "1", "a"}});
  drop_outcome_messages();
  ASSERT_EQ(decide_transaction(1, {vote}), "[]");
  world.run_for(1s);
  network.set_message_filter({});
  EXPECT_EQ(client.run_command({"GET", seat}), "held");
  EXPECT_EQ(client.run_command({"HGET", cart, "a"}), "1");
}

TEST_F(PartLockTest, LockedExpiredKeysDelayTheReclamationOfNoOtherKey) {
  constexpr size_t kLockedSlotCount = 600;
  constexpr size_t kLockedKeyCount = 6000;
  constexpr size_t kFirstSlot = 8000;
  // The first slot alone exceeds a step of the ExpiryReclaimer, and so does the number of slots.
  Command locking_command = {"EXISTS"};
  std::vector<Command> writes;
  for (size_t index = 0; index < kLockedKeyCount; ++index) {
    const size_t slot_index = kFirstSlot + (index < kLockedSlotCount ? index : 0);
    locking_command.push_back(make_key(slot_index, std::to_string(index)));
    writes.push_back({"SET", locking_command.back(), "held", "PX", "2000"});
  }
  for (size_t index = 0; index < 200; ++index) {
    const size_t slot_index = kFirstSlot + index % 2 * kLockedSlotCount;
    writes.push_back(
        {"SET", make_key(slot_index, format_text("free{}", index)), "x", "PX", "2500"});
  }
  std::ranges::for_each(writes, [&](const Command& write) { client.send_command(write); });
  for (size_t index = 0; index < writes.size(); ++index) {
    ASSERT_EQ(client.receive_text(), "OK");
  }
  prepare_commands(1, {locking_command});
  world.run_for(4s);
  EXPECT_EQ(participant.get_services().keyspace.get_served_counters().key_count, kLockedKeyCount);
}

TEST_F(PartLockTest, ValidationFailsAfterAWriteOrBesideAWriteLock) {
  BlockingClient circuit = open_circuit(participant);
  const auto validate_around = [&](const std::function<void()>& interfere) {
    PartHeader header = make_header(++last_number, PartKind::kRead);
    header.needs_validation = true;
    EXPECT_THAT(run_part(circuit, header, {{"GET", seat}}).text, StartsWith("["));
    interfere();
    header.kind = PartKind::kValidate;
    return run_part(circuit, header).text;
  };
  const LogIndex index = participant.get_services().log.get_last_position().index;
  EXPECT_EQ(validate_around([] {}), "OK");
  EXPECT_EQ(participant.get_services().log.get_last_position().index, index);
  EXPECT_EQ(validate_around([&] { client.run_command({"SET", seat, "x", "PX", "200"}); }),
            "-TXCONFLICT 8000");
  EXPECT_EQ(validate_around([&] { world.run_for(300ms); }), "-TXCONFLICT 8000");
  EXPECT_EQ(validate_around([&] { export_key(100, seat); }), "-TXCONFLICT 8000");
}

TEST_F(PartLockTest, MigrationWaitsForThePreparesOfItsSlots) {
  const std::string vote = prepare_commands(1, {{"SET", seat, "sold"}});
  ASSERT_EQ(client.run_command(
                {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "8000", "8000", "NODE",
                 format_identifier(third_shard.machines[0]->get_services().log.get_node_id())}),
            "OK");
  world.run_for(1s);
  EXPECT_EQ(cluster.find_owner(Slot{8000}), &participant);
  ASSERT_EQ(decide_transaction(1, {vote}), "[]");
  world.run_for(1s);
  EXPECT_EQ(run_on_primary(third_shard, {"GET", seat}), "sold");
}

TEST_F(PartLockTest, ImportCommitWaitsForThePreparesOfItsSlots) {
  ASSERT_EQ(client.run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "8000", "8000"}), "OK");
  ASSERT_EQ(client.run_command({"IMPORT", "APPLY", "job", "source", "1", "SET", seat + "2", "x"}),
            "OK");
  EXPECT_THAT(run_behind_prepare(client, {"IMPORT", "COMMIT", "job", "1"}),
              testing::Not(StartsWith("-")));
  EXPECT_EQ(client.run_command({"MGET", seat, seat + "2"}), "[1, x]");
}

TEST_F(PartLockTest, EventLoopSleepsWhileAnImportCommitWaitsForAPrepare) {
  ASSERT_EQ(client.run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "8000", "8000"}), "OK");
  const std::string vote = prepare_commands(1, {{"SET", seat, "1"}});
  client.send_command({"IMPORT", "COMMIT", "job", "0"});
  expect_wait(client, 1s);
  EXPECT_THAT(world.get_violations(), testing::IsEmpty());
  ASSERT_EQ(decide_transaction(1, {vote}), "[]");
  EXPECT_THAT(client.receive_text(), testing::Not(StartsWith("-")));
}

}  // namespace
}  // namespace slotkv::simulation
