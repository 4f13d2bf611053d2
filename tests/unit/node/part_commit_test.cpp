#include "simulation/recording_subscriber.h"
#include "storage/effects/slot_copier.h"
#include "storage/key_writer.h"
#include "transaction/broken_transactions.h"
#include "unit/node/part_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::HasSubstr;

TEST_F(PartTest, EffectsAppearOnlyWithTheDecision) {
  const std::string vote = prepare_commands(1, {{"SET", seat, "sold"}, {"RPUSH", cart, "a"}});
  EXPECT_EQ(participant.get_services().keyspace.get_served_counters().key_count, 0);
  EXPECT_THAT(client.run_command({"INFO", "stats"}), HasSubstr("prepared_transactions:1\r\n"));
  EXPECT_EQ(decide_transaction(1, {vote}, {{"INCR", counter}}), "[1]");
  EXPECT_EQ(client.run_command({"GET", seat}), "sold");
  EXPECT_EQ(client.run_command({"LRANGE", cart, "0", "-1"}), "[a]");
  EXPECT_THAT(decide_transaction(1, {vote}, {{"INCR", counter}}), StartsWith("-TXSTALE"));
}

TEST_F(PartTest, FailedCommandNamesItsIndexAndLeavesNothing) {
  BlockingClient circuit = open_circuit(participant);
  EXPECT_THAT(run_part(circuit, make_header(1), {{"SET", seat, "x"}, {"INCR", seat}}).text,
              StartsWith("-TXFAILED 1 ERR"));
  EXPECT_FALSE(get_table(participant).has_prepares());

  const std::string vote = prepare_commands(2, {{"SET", seat, "sold"}});
  EXPECT_THAT(decide_transaction(2, {vote}, {{"SET", counter, "x"}, {"INCR", counter}}),
              StartsWith("-TXFAILED 1 ERR"));
  EXPECT_EQ(run_part(circuit, make_header(2, PartKind::kRelease)).text, "OK");
  EXPECT_EQ(client.run_command({"EXISTS", seat}), "0");
  EXPECT_EQ(run_on_primary(decider_shard, {"EXISTS", counter}), "0");
}

TEST_F(PartTest, DirectClientsAndMalformedPartsAreRefused) {
  EXPECT_THAT(run_part(client, make_header(1), {{"SET", seat, "x"}}).text, HasSubstr("reserved"));
  BlockingClient circuit = open_circuit(participant);
  EXPECT_THAT(circuit.run_command({"TXN", "\x09", ""}), HasSubstr("malformed"));
  EXPECT_THAT(run_part(circuit, make_header(1), {{"GET"}}).text, StartsWith("-TXFAILED 0 ERR"));
  EXPECT_THAT(run_part(circuit, make_header(1), {{"MULTI"}}).text, HasSubstr("not allowed"));
  EXPECT_THAT(run_part(circuit, make_header(1), {{"FLUSHALL"}}).text, StartsWith("-CROSSSLOT"));
  EXPECT_THAT(run_part(circuit, make_header(1, PartKind::kRead), {{"DEL", seat}}).text,
              HasSubstr("not allowed"));
  PartHeader header = make_header(1);
  header.decider_id = {12345};
  EXPECT_THAT(run_part(circuit, header, {{"SET", seat, "x"}}).text, StartsWith("-TXSTALE"));
  EXPECT_THAT(decide_transaction(2, {"vote"}), HasSubstr("malformed"));
  EXPECT_THAT(decide_transaction(2, {prepare_commands(3, {})}), HasSubstr("malformed"));
}

TEST_F(PartTest, PartsObeyThePermissionsOfTheirUser) {
  BlockingClient circuit = open_circuit(participant);
  const ClientId id{std::stoull(circuit.run_command({"CLIENT", "ID"}))};
  PermissionSet& permissions =
      const_cast<Session*>(participant.get_services().control.find_session(id))->permissions;
  PartHeader header = make_header(1);
  header.is_guarded = false;
  permissions.erase(Permission::kWriteUnguarded);
  EXPECT_EQ(run_part(circuit, header, {{"SET", seat, "x"}}).text, "nil");
  permissions.erase(Permission::kWrite);
  EXPECT_THAT(run_part(circuit, header, {{"SET", seat, "x"}}).text,
              StartsWith("-TXFAILED 0 NOPERM"));
  header.exports = {{seat, /*is_writable=*/true}};
  EXPECT_THAT(decide_transaction(1, {run_part(circuit, header).vote}, {{"SET", seat, "x"}}),
              StartsWith("-CROSSSLOT"));
}

TEST_F(PartTest, UserWhoMayNotWriteReleasesOnlyTheSharedLockOfARead) {
  BlockingClient writer_circuit = open_circuit(participant);
  BlockingClient reader_circuit = open_reader_circuit(participant);
  PartHeader write = make_header(1);
  write.exports = {{seat, /*is_writable=*/true}};
  ASSERT_EQ(run_part(writer_circuit, write).text, "[]");
  PartHeader read = make_header(2);
  read.exports = {{seat}};
  read.uses_owner_rules = read.shares_read_exports = true;
  ASSERT_EQ(run_part(reader_circuit, read).text, "[]");

  EXPECT_EQ(run_part(reader_circuit, make_header(2, PartKind::kRelease)).text, "OK");
  EXPECT_THAT(run_part(reader_circuit, make_header(1, PartKind::kRelease)).text,
              StartsWith("-NOPERM"));
}

TEST_F(PartTest, UserWhoMayNotWriteCanNeitherReleaseNorCommitAWrite) {
  const std::string vote = prepare_commands(1, {{"INCR", seat}});
  BlockingClient participant_circuit = open_reader_circuit(participant);
  EXPECT_THAT(run_part(participant_circuit, make_header(1, PartKind::kRelease)).text,
              StartsWith("-NOPERM"));
  BlockingClient decider_circuit = open_reader_circuit(decider);
  PartHeader header = make_header(1, PartKind::kDecide);
  header.votes = {vote};
  EXPECT_THAT(run_part(decider_circuit, header).text, StartsWith("-NOPERM"));
  EXPECT_EQ(decide_transaction(1, {vote}), "[]");
  EXPECT_EQ(client.run_command({"GET", seat}), "1");

  ASSERT_EQ(run_part(participant_circuit, make_header(2), {{"GET", seat}}).text, "[1]");
  EXPECT_EQ(run_part(participant_circuit, make_header(2, PartKind::kRelease)).text, "OK");
}

TEST_F(PartTest, VoteWithAWrongByteInItsStreamGetsAReply) {
  client.run_command({"XADD", seat, "1-1", "field", "value"});
  client.run_command({"XGROUP", "CREATE", seat, "group", "0"});
  client.run_command({"XREADGROUP", "GROUP", "group", "consumer", "STREAMS", seat, ">"});
  PartHeader header = make_header(1, PartKind::kRead);
  header.exports = {{seat}};
  BlockingClient participant_circuit = open_reader_circuit(participant);
  const std::string vote = run_part(participant_circuit, header).vote;
  header.exports.clear();
  header.timeout = 1ms;
  const auto read_stream = [&](const std::string& changed_vote) {
    header.votes = {changed_vote};
    BlockingClient circuit = open_reader_circuit(decider);
    return run_part(circuit, header, {{"XINFO", "STREAM", seat, "FULL"}, {"DUMP", seat}}).text;
  };
  EXPECT_THAT(read_stream(vote), HasSubstr("consumer"));
  // Without the key's name, the part would be redirected.
  for (size_t offset = vote.find(seat) + seat.size(); offset < vote.size(); ++offset) {
    for (const char byte : {'\0', '\1', '\x7f', '\xff'}) {
      std::string changed_vote = vote;
      changed_vote[offset] = byte;
      EXPECT_THAT(read_stream(changed_vote), testing::Not(testing::IsEmpty()));
    }
  }
}

TEST_F(PartTest, StorageRefusesAWriteToALockedKey) {
  prepare_commands(1, {{"GET", seat}});
  auto& keyspace = const_cast<Keyspace&>(participant.get_services().keyspace);
  KeyWriter writer(keyspace, UnixTime{});
  const SlotKey key = keyspace.get_hasher().make_key(seat);
  EXPECT_FALSE(writer.run_within_limits([&] { writer.set_string(key, "x", kNoDeadline); }));
  EXPECT_EQ(writer.find_key(key), nullptr);
}

TEST_F(PartTest, PartBeyondTheByteLimitNamesIt) {
  BlockingClient circuit = open_circuit(participant);
  EXPECT_THAT(run_part(circuit, make_header(1), {{"SET", seat, std::string(17 * kMiB, 'x')}}).text,
              HasSubstr("limit of 16777216"));
  ASSERT_EQ(client.run_command({"SET", seat, std::string(2 * kMiB, 'x')}), "OK");
  PartHeader header = make_header(2);
  header.exports = {{seat}};
  EXPECT_THAT(run_part(circuit, header).text, StartsWith("-TXEXPORT"));
}

TEST_F(PartTest, TimeoutFreesTheKeysAndRefusesTheVoteForEver) {
  prepare_timeout = kDefaultPrepareTimeout;
  const std::string vote = prepare_commands(1, {{"SET", seat, "sold"}});
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(client.run_command({"GET", seat}), "nil");
  EXPECT_LT(world.get_elapsed() - start_time, 400ms);
  EXPECT_THAT(decide_transaction(1, {vote}), StartsWith("-TXSTALE"));
  ASSERT_TRUE(world.run_until([&] { return get_table(decider).count_outcomes() == 0; }, 5s));
  EXPECT_THAT(decide_transaction(1, {vote}), StartsWith("-TXSTALE"));
}

TEST_F(PartTest, SlowVoteOutlivesLaterTransactions) {
  const std::string slow_vote = prepare_commands(1, {{"SET", seat, "sold"}});
  for (uint64_t number = 2; number < 6; ++number) {
    ASSERT_EQ(decide_transaction(number, {prepare_commands(number, {{"INCR", cart}})}), "[]");
    world.run_for(700ms);
  }
  EXPECT_EQ(decide_transaction(1, {slow_vote}), "[]");
  EXPECT_EQ(client.run_command({"MGET", seat, cart}), "[sold, 4]");
}

TEST_F(PartTest, CommitSurvivesTheFailoverOfBothShards) {
  const std::string vote = prepare_commands(1, {{"SET", seat, "sold"}});
  drop_outcome_messages();
  ASSERT_EQ(decide_transaction(1, {vote}), "[]");
  replace_primary(decider_shard);
  replace_primary(participant_shard);
  EXPECT_THAT(run_on_primary(participant_shard, {"GET", seat}), StartsWith("-LOCKED"));
  network.set_message_filter({});
  EXPECT_EQ(run_on_primary(participant_shard, {"GET", seat}), "sold");
}

TEST_F(PartTest, OutcomesPassABrokenLinkBetweenThePrimaries) {
  const std::string vote = prepare_commands(1, {{"SET", seat, "sold"}});
  network.cut_link(decider, participant);
  ASSERT_EQ(decide_transaction(1, {vote}), "[]");
  EXPECT_EQ(client.run_command({"GET", seat}), "sold");
}

TEST_F(PartTest, SnapshotCarriesPreparesAndOutboxes) {
  ASSERT_EQ(decide_transaction(1, {prepare_commands(1, {{"INCR", cart}})}), "[]");
  const std::string vote = export_key(2, seat);
  drop_outcome_messages();
  ASSERT_EQ(decide_transaction(2, {vote}, {{"SET", seat, "sold"}}), "[OK]");
  for (Machine* machine : {&decider, &participant}) {
    auto& source = const_cast<Keyspace&>(machine->get_services().keyspace);
    Keyspace copy(/*hash_seed=*/7);
    for (SlotCopier copier(source, kGiB); !copier.is_caught_up();) {
      ByteBuffer chunk;
      copier.read_chunk(/*target_bytes=*/16, chunk);
      ASSERT_TRUE(copy.apply_effects(chunk.get_view()));
    }
    EXPECT_EQ(copy.compute_digest(), source.compute_digest());
    EXPECT_EQ(copy.get_transactions().count_outcomes() > 0, machine == &decider);
    EXPECT_EQ(copy.get_transactions().get_lock_holders(copy.get_hasher().make_key(seat)).size(),
              machine == &participant ? 1 : 0);
  }
}

TEST_F(PartTest, DependentCommandsMoveValuesOfEveryTypeInBothDirections) {
  Command large_hash{"HSET", seat};
  for (int index = 0; index < 2000; ++index) {
    large_hash.insert(large_hash.end(), {std::to_string(index), "value"});
  }
  uint64_t number = 0;
  for (const Command& command :
       {Command{"SET", seat, std::string(100'000, 'x')}, Command{"RPUSH", seat, "a", "b"},
        Command{"ZADD", seat, "1", "a"}, Command{"XADD", seat, "1-1", "a", "b"}, large_hash}) {
    client.run_command({"DEL", seat});
    client.run_command(command);
    ASSERT_EQ(client.run_command({"PEXPIREAT", seat, "9999999999999"}), "1");
    const std::string type = client.run_command({"TYPE", seat});
    ++number;
    ASSERT_EQ(decide_transaction(number, {export_key(number, seat)}, {{"RENAME", seat, counter}}),
              "[OK]");
    EXPECT_EQ(client.run_command({"EXISTS", seat}), "0");
    EXPECT_EQ(run_on_primary(decider_shard, {"TYPE", counter}), type);
    ++number;
    ASSERT_EQ(decide_transaction(number, {export_key(number, seat)}, {{"RENAME", counter, seat}}),
              "[OK]");
    EXPECT_EQ(client.run_command({"TYPE", seat}), type);
    EXPECT_EQ(client.run_command({"PEXPIRETIME", seat}), "9999999999999");
    EXPECT_EQ(run_on_primary(decider_shard, {"DBSIZE"}), "0");
  }
  EXPECT_EQ(client.run_command({"HLEN", seat}), "2000");
}

TEST_F(PartTest, ScriptReachesOnlyTheExportedKeysOfOtherShards) {
  const std::string vote = export_key(1, seat);
  const std::string script = "redis.call('INCR', KEYS[1]) return redis.call('INCR', ARGV[1])";
  EXPECT_THAT(decide_transaction(1, {vote}, {{"EVAL", script, "1", seat, seat + "2"}}),
              StartsWith("-CROSSSLOT"));
  EXPECT_EQ(decide_transaction(1, {vote}, {{"EVAL", script, "1", seat, counter}}), "[1]");
  EXPECT_EQ(client.run_command({"GET", seat}), "1");
}

TEST_F(PartTest, HoldersOfASharedLockGetExactValuesInAnyOrder) {
  ASSERT_EQ(client.run_command({"SET", seat, "2"}), "OK");
  const std::vector<Command> sale = {{"ASSERT", seat, "GE", "1"}, {"DECR", seat}};
  const std::string first_vote = export_key(1, seat);
  const std::string second_vote = export_key(2, seat);
  EXPECT_EQ(decide_transaction(2, {second_vote}, sale), "[OK, 1]");
  world.run_for(2500ms);
  const std::string third_vote = export_key(3, seat);
  EXPECT_EQ(decide_transaction(1, {first_vote}, sale), "[OK, 0]");
  EXPECT_THAT(decide_transaction(3, {third_vote}, sale), StartsWith("-TXFAILED 0"));
  BlockingClient circuit = open_circuit(participant);
  EXPECT_EQ(run_part(circuit, make_header(3, PartKind::kRelease)).text, "OK");
  EXPECT_EQ(client.run_command({"GET", seat}), "0");
}

TEST_F(PartTest, EventsAndBlockedClientsFollowTheResolution) {
  for (Machine* machine : {&decider, &participant}) {
    ASSERT_EQ(
        cluster.connect_to(*machine).run_command({"CONFIG", "SET", "notify-keyspace-events", "KA"}),
        "OK");
  }
  RecordingSubscriber subscriber(world, participant, "PSUBSCRIBE __keyspace*");
  client.send_command({"BLPOP", cart, "0"});
  world.run_for(1s);
  const std::string vote = prepare_commands(1, {{"RPUSH", cart, "a"}}, {{seat, true}});
  world.run_for(100ms);
  EXPECT_FALSE(client.has_reply());
  EXPECT_EQ(subscriber.count_texts(), 0);
  ASSERT_EQ(decide_transaction(1, {vote}, {{"SET", seat, "sold"}}), "[OK]");
  EXPECT_EQ(client.receive_text(), format_text("[{}, a]", cart));
  EXPECT_THAT(subscriber.take_texts(),
              testing::ElementsAre(HasSubstr("cart, rpush"), HasSubstr("seat, set"),
                                   HasSubstr("cart, lpop"), HasSubstr("cart, del")));
}

TEST_F(PartTest, LargeOutcomeIsRetransmittedAtABoundedRate) {
  constexpr size_t kValueBytes = 8 * kMiB;
  const std::string vote = export_key(1, seat);
  size_t sent_bytes = 0;
  network.set_message_filter([&](const Endpoint&, PeerChannel channel, std::string& bytes) {
    const bool is_dropped = channel == PeerChannel::kTransfer && bytes.size() >= kValueBytes &&
                            OutcomeExchange::is_own_message(bytes);
    sent_bytes += is_dropped ? bytes.size() : 0;
    return !is_dropped;
  });
  ASSERT_EQ(decide_transaction(1, {vote}, {{"SET", seat, std::string(kValueBytes, 'x')}}), "[OK]");
  world.run_for(800ms);
  // At most the first transmission and one retransmission, each to three members.
  EXPECT_GE(sent_bytes, 2 * kValueBytes);
  EXPECT_LT(sent_bytes, 7 * kValueBytes);
  network.set_message_filter({});
  ASSERT_TRUE(world.run_until([&] { return !get_table(participant).has_prepares(); }, 2s));
  EXPECT_EQ(client.run_command({"STRLEN", seat}), std::to_string(kValueBytes));
}

TEST_F(PartTest, RetransmissionContinuesUntilTheOutboxIsApplied) {
  constexpr uint64_t kTransactionCount = 5;
  drop_outcome_messages();
  for (uint64_t number = 1; number <= kTransactionCount; ++number) {
    const std::string key = seat + std::to_string(number);
    ASSERT_EQ(decide_transaction(number, {export_key(number, key)},
                                 {{"SET", key, std::string(3 * kMiB, 'x')}}),
              "[OK]");
  }
  network.set_message_filter({});
  ASSERT_TRUE(world.run_until([&] { return !get_table(participant).has_prepares(); }, 2s));
  EXPECT_EQ(client.run_command({"DBSIZE"}), std::to_string(kTransactionCount));
}

TEST_F(PartTest, UnreachableDeciderGetsABoundedNumberOfPrepares) {
  constexpr uint64_t kPrepareCount = 1024;
  prepare_timeout = kDefaultPrepareTimeout;
  drop_outcome_messages();
  ASSERT_EQ(decide_transaction(1, {prepare_commands(1, {{"SET", cart, "paid"}})}), "[]");
  BlockingClient circuit = open_circuit(participant);
  for (uint64_t number = 2; number <= kPrepareCount; ++number) {
    ASSERT_EQ(
        run_part(circuit, make_header(number), {{"INCR", seat + std::to_string(number)}}).text,
        "[1]");
  }
  world.run_for(prepare_timeout);
  PartHeader header = make_header(kPrepareCount + 1);
  EXPECT_THAT(run_part(circuit, header, {{"INCR", seat}}).text, StartsWith("-TXCONFLICT"));
  header.decider_id = third_shard.id;
  EXPECT_EQ(run_part(circuit, header, {{"INCR", seat}}).text, "[1]");

  network.set_message_filter({});
  ASSERT_TRUE(world.run_until([&] { return !get_table(participant).has_prepares(); }, 1s));
  EXPECT_EQ(client.run_command({"KEYS", "*"}), format_text("[{}]", cart));
}

// A proxy releases a read-only request whose decision has lost its reply.
TEST_F(PartTest, ReleasedReadIsNoBrokenTransaction) {
  const std::string vote = prepare_commands(1, {{"GET", seat}}, {{cart}});
  drop_outcome_messages();
  ASSERT_EQ(decide_transaction(1, {vote}, {{"GET", cart}}), "[nil]");
  BlockingClient circuit = open_circuit(participant);
  ASSERT_EQ(run_part(circuit, make_header(1, PartKind::kRelease)).text, "OK");
  network.set_message_filter({});
  ASSERT_TRUE(world.run_until([&] { return get_table(decider).count_outcomes() == 0; }, 5s));
  EXPECT_THAT(list_broken_transactions(participant.get_services().keyspace), testing::IsEmpty());
}

class PartMemoryTest : public PartTest {
 protected:
  void set_participant_serving_bytes(uint64_t serving_bytes) {
    for (const Machine* machine : std::span(participant_shard.machines).first(3)) {
      machine->get_services().settings.memory = {.max_memory_bytes = serving_bytes + kMiB,
                                                 .import_budget_bytes = kMiB};
    }
    const ReplicatedLog& log = participant.get_services().log;
    ASSERT_TRUE(world.run_until(
        [&] { return log.get_shard_memory_limits().get_serving_bytes() == serving_bytes; }, 5s));
  }
};

TEST_F(PartMemoryTest, ExportedKeyOfAFullShardCanShrinkButNotGrow) {
  ASSERT_EQ(client.run_command({"MSET", seat, "held", cart, std::string(2 * kMiB, 'x')}), "OK");
  set_participant_serving_bytes(kMiB);
  const std::string vote = export_key(1, seat);
  EXPECT_THAT(decide_transaction(1, {vote}, {{"APPEND", seat, std::string(kKiB, 'x')}}),
              StartsWith("-OOM"));
  EXPECT_EQ(decide_transaction(1, {vote}, {{"GETDEL", seat}}), "[held]");
  EXPECT_EQ(client.run_command({"GET", seat}), "nil");
}

TEST_F(PartMemoryTest, UnappliedOutcomesCountTowardTheParticipantsMemory) {
  set_participant_serving_bytes(2 * kMiB);
  const std::string value(3 * kMiB, 'x');
  const std::string seat_vote = export_key(1, seat);
  const std::string cart_vote = export_key(2, cart);
  EXPECT_THAT(decide_transaction(1, {seat_vote}, {{"SET", seat, value + value}}),
              StartsWith("-OOM"));
  EXPECT_EQ(decide_transaction(1, {seat_vote}, {{"SET", seat, value}}), "[OK]");
  EXPECT_THAT(decide_transaction(2, {cart_vote}, {{"SET", cart, value}}), StartsWith("-OOM"));
}

TEST_F(PartMemoryTest, DecidersShareTheParticipantsFreeMemory) {
  set_participant_serving_bytes(2 * kMiB);
  const std::string value(3 * kMiB, 'x');
  const auto export_with_allowance = [&](uint64_t number, std::string_view name,
                                         ShardId decider_id) {
    PartHeader header = make_header(number);
    header.decider_id = decider_id;
    header.exports = {{name, /*is_writable=*/true}};
    header.uses_owner_rules = true;
    header.allowance_bytes = value.size() + kMiB / 2;
    BlockingClient circuit = open_circuit(participant);
    return run_part(circuit, header);
  };
  const std::string seat_vote = export_with_allowance(1, seat, decider_shard.id).vote;
  EXPECT_THAT(export_with_allowance(2, cart, third_shard.id).text, StartsWith("-TXCONFLICT"));
  ASSERT_EQ(decide_transaction(1, {seat_vote}, {{"SET", seat, value}}), "[OK]");
  const std::string cart_vote = export_with_allowance(2, cart, third_shard.id).vote;

  PartHeader header = make_header(2, PartKind::kDecide);
  header.votes = {cart_vote};
  BlockingClient decider_circuit = open_circuit(*Cluster::find_primary(third_shard));
  EXPECT_THAT(run_part(decider_circuit, header, {{"SET", cart, value}}).text, StartsWith("-OOM"));
}

class PartRecoveryTest : public PartTest {
 protected:
  // The shard loses all that follows, once lose_recent_entries is called.
  static void freeze_survivor(const Shard& shard) { shard.machines[2]->kill_process(); }
  void lose_recent_entries(const Shard& shard) {
    for (Machine* machine : {shard.machines[0], shard.machines[1]}) {
      machine->kill_process();
      machine->get_disk() = MemoryFileSystem(/*random_seed=*/1);
      machine->start_process();
    }
    shard.machines[2]->start_process();
    world.run_for(2s);
    ASSERT_EQ(cluster.connect_to(*shard.machines[2]).run_command({"CLUSTER", "RECOVER"}), "OK");
    world.run_for(5s);
  }
  std::vector<BrokenTransaction> list_reports() {
    return list_broken_transactions(
        Cluster::find_primary(participant_shard)->get_services().keyspace);
  }
};

TEST_F(PartRecoveryTest, ParticipantReportsTheDecisionsThatTheDeciderHasLost) {
  ASSERT_EQ(decide_transaction(1, {prepare_commands(1, {{"INCR", cart}})}), "[]");
  world.run_for(1s);
  freeze_survivor(decider_shard);
  ASSERT_EQ(decide_transaction(2, {prepare_commands(2, {{"INCR", cart}})}), "[]");
  prepare_commands(3, {{"SET", seat, "sold"}});
  lose_recent_entries(decider_shard);
  world.run_for(3s);
  const std::vector<BrokenTransaction> reports = list_reports();
  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[0].reason, BreakReason::kLostDecision);
  EXPECT_EQ(reports[0].id.sequence, 2);
  EXPECT_EQ(reports[1].reason, BreakReason::kUnknownDecision);
  EXPECT_THAT(reports[1].keys, testing::ElementsAre(seat));
  EXPECT_EQ(client.run_command({"MGET", seat, cart}), "[nil, 2]");
}

TEST_F(PartRecoveryTest, RecoveredParticipantReportsThePrepareWhoseOutcomeIsDeleted) {
  const std::string vote = prepare_commands(1, {{"SET", seat, "sold"}});
  world.run_for(1s);
  freeze_survivor(participant_shard);
  ASSERT_EQ(decide_transaction(1, {vote}), "[]");
  ASSERT_TRUE(world.run_until([&] { return get_table(decider).count_outcomes() == 0; }, 5s));
  lose_recent_entries(participant_shard);
  const std::vector<BrokenTransaction> reports = list_reports();
  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[0].reason, BreakReason::kLostOutcomes);
  EXPECT_EQ(reports[1].id.sequence, 1);
}

}  // namespace
}  // namespace slotkv::simulation
