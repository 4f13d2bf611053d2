#include "cli/backup/effect_splitter.h"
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
