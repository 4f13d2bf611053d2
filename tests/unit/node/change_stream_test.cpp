#include <gtest/gtest-spi.h>

#include "cli/backup/effect_splitter.h"
#include "commands/change_history.h"
#include "commands/stream_records.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class ChangeStreamTest : public ShardTest {
 protected:
  static constexpr size_t kBacklogBytes = 256 * kKiB;

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.replication.max_backlog_bytes = kBacklogBytes;
    return settings;
  }

  ChangeStreamTest() : ShardTest(make_settings()) {
    BlockingClient reader = cluster.connect_to(primary);
    reader.run_command({"BACKUP", "BEGIN", "RESUMABLE"});
    read_stream(reader);
    world.run_for(100ms);
    read_stream(reader);
  }

  // Reads until the stream has caught up, and returns the values that it has set.
  std::vector<std::string> read_stream(BlockingClient& reader) {
    std::vector<std::string> values;
    cli::EffectSplitter splitter;
    const auto handle_effect = [&](const Effect& effect, std::string_view /*bytes*/) {
      if (const std::optional<StreamMark> mark = decode_stream_mark(effect)) {
        position = mark->details.value().position.value_or(position);
        commit_times.resize(values.size(), mark->details.value().commit_time);
      } else if (effect.kind == EffectKind::kSetString) {
        values.emplace_back(effect.value);
      }
      return Status();
    };
    Reply reply;
    do {
      reader.send_command({"BACKUP", "READ"});
      reply = reader.receive_reply();
      EXPECT_TRUE(splitter.split_bytes(reply.elements.at(0).text, handle_effect));
    } while (reply.elements.at(1).is_null());
    return values;
  }

  std::string resume_stream(BlockingClient& reader) const {
    return reader.run_command({"BACKUP", "BEGIN", "RESUMABLE", std::to_string(position.term.value),
                               std::to_string(position.index.value)});
  }

  LogPosition position;
  std::vector<MonotonicTime> commit_times;  // Of the values of the last read_stream.
};

TEST_F(ChangeStreamTest, NewPrimaryContinuesWithExactlyTheCommittedWrites) {
  ASSERT_EQ(client.run_command({"SET", key, "committed"}), "OK");
  network.isolate_machine(primary);
  client.send_command({"SET", key, "uncommitted"});
  BlockingClient reader = cluster.connect_to(wait_for_new_primary());
  ASSERT_EQ(reader.run_command({"SET", key, "later"}), "OK");

  ASSERT_NE(resume_stream(reader), "nil");

  EXPECT_THAT(read_stream(reader), testing::ElementsAre("committed", "later"));
}

TEST_F(ChangeStreamTest, CommitTimeOnANewPrimaryDoesNotDependOnItsShardClock) {
  std::map<const Machine*, MonotonicTime> request_times;
  for (Machine* machine : {&replica, &other_replica}) {
    const std::string reply = cluster.connect_to(*machine).run_command({"BACKUP", "CLOCK"});
    request_times[machine] = MonotonicTime(Duration(parse_int64(reply).value()));
  }
  ASSERT_EQ(client.run_command({"SET", key, "value"}), "OK");
  primary.kill_process();
  Machine& new_primary = wait_for_new_primary();
  replica.set_wall_clock_error(-40ms);
  other_replica.set_wall_clock_error(-40ms);
  world.run_for(20s);
  BlockingClient reader = cluster.connect_to(new_primary);

  ASSERT_NE(resume_stream(reader), "nil");

  ASSERT_THAT(read_stream(reader), testing::ElementsAre("value"));
  const Duration delay = commit_times.at(0) - request_times.at(&new_primary);
  EXPECT_GT(delay, 0ms);
  EXPECT_LT(delay, 5ms);
}

// An expected failure: see README.md#known-issues.
TEST_F(ChangeStreamTest, CommitTimeOnARestartedPrimaryDoesNotDependOnItsShardClock) {
  const Duration request_time = world.get_elapsed();
  ASSERT_EQ(client.run_command({"SET", key, "value"}), "OK");
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->set_wall_clock_error(-40ms);
  }
  world.run_for(20s);
  for (Machine* machine : {&replica, &other_replica}) {
    world.run_for(5s);
    machine->kill_process();
    machine->start_process();
  }
  world.run_for(5s);
  primary.kill_process();
  BlockingClient reader = cluster.connect_to(wait_for_new_primary());
  world.run_for(5s);
  ASSERT_EQ(reader.run_command({"GET", key}), "value");
  const MonotonicTime now(Duration(parse_int64(reader.run_command({"BACKUP", "CLOCK"})).value()));
  const MonotonicTime node_request_time = now - (world.get_elapsed() - request_time);

  ASSERT_NE(resume_stream(reader), "nil");

  ASSERT_THAT(read_stream(reader), testing::ElementsAre("value"));
  const Duration error = std::chrono::abs(commit_times.at(0) - node_request_time);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(error, 5ms), "error");
}

TEST(ChangeHistoryTest, CommitTimeOfAReplicaIsItsFirstReceiptWithoutTheDelay) {
  MonotonicTime now(1000ms);
  ChangeHistory history([&] { return now; });
  const auto make_entry = [](uint64_t term, uint64_t index, int64_t time_ms) {
    return LogEntry(
        {.position = {Term{term}, LogIndex{index}}, .shard_time = make_unix_time(time_ms)}, "");
  };
  const std::array entries{make_entry(1, 1, 100), make_entry(1, 2, 600), make_entry(1, 3, 600)};
  history.record_receipt(entries, make_unix_time(601));
  now += 1s;
  history.record_receipt(entries, make_unix_time(1601));

  for (const LogEntry& entry : {entries[0], entries[1], make_entry(2, 3, 2000)}) {
    history.append_entry(entry, {.is_retained = true, .max_bytes = kMiB});
  }

  EXPECT_EQ(history.get_change(LogIndex{1}).commit_time, MonotonicTime(500ms));
  EXPECT_EQ(history.get_change(LogIndex{2}).commit_time, MonotonicTime(1000ms));
  EXPECT_EQ(history.get_change(LogIndex{3}).commit_time, std::nullopt);
}

TEST_F(ChangeStreamTest, PositionOutsideTheHistoryIsRefused) {
  const LogPosition read_position = position;
  for (const LogPosition other : {LogPosition{position.term + 1, position.index},
                                  LogPosition{position.term, position.index + 100}}) {
    position = other;
    EXPECT_EQ(resume_stream(client), "nil");
  }
  position = read_position;
  EXPECT_THAT(resume_stream(replica_client), StartsWith("-"));
  EXPECT_EQ(client.run_command({"BACKUP", "BEGIN", "RESUMABLE", "0", "x"}), "-ERR syntax error");

  ASSERT_EQ(client.run_command({"SET", key, std::string(2 * kBacklogBytes, 'v')}), "OK");

  EXPECT_EQ(resume_stream(client), "nil");
}

TEST_F(ChangeStreamTest, MembersStopRetainingAnHourAfterTheLastStream) {
  const auto is_retaining = [&] {
    return replica.get_services().keyspace.get_records().contains(kRetainedChangesRecordName);
  };
  primary.kill_process();  // Ends the stream.
  Machine& new_primary = wait_for_new_primary();
  world.run_for(std::chrono::minutes(59));
  EXPECT_TRUE(is_retaining());

  world.run_for(std::chrono::minutes(2));

  EXPECT_FALSE(is_retaining());
  BlockingClient reader = cluster.connect_to(new_primary);
  EXPECT_EQ(resume_stream(reader), "nil");
}

TEST_F(ChangeStreamTest, PositionPassesEntriesWithoutChanges) {
  BlockingClient reader = cluster.connect_to(primary);
  ASSERT_NE(resume_stream(reader), "nil");
  for (int count = 0; count < 8; ++count) {
    client.run_command({"SPUBLISH", key, std::string(kBacklogBytes / 4, 'm')});
    EXPECT_THAT(read_stream(reader), testing::IsEmpty());
  }
  EXPECT_NE(resume_stream(client), "nil");
}

}  // namespace
}  // namespace slotkv::simulation
