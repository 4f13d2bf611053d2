#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class BackupCutTest : public ShardTest {
 protected:
  // Returns the length of the stream once it has caught up.
  int64_t read_stream() {
    Reply reply;
    do {
      backup_client.send_command({"BACKUP", "READ"});
      reply = backup_client.receive_reply();
      read_bytes += std::ssize(reply.elements.at(0).text);
    } while (reply.elements.at(1).is_null());
    return read_bytes;
  }
  std::string pause_writes(const std::string& duration_ms) {
    return control_client.run_command({"BACKUP", "PAUSE", stream_id, duration_ms});
  }
  std::string resume_writes() {
    return control_client.run_command({"BACKUP", "RESUME", stream_id});
  }

  BlockingClient backup_client = cluster.connect_to(primary);
  BlockingClient control_client = cluster.connect_to(primary);
  std::string stream_id = backup_client.run_command({"BACKUP", "BEGIN", "FOLLOW"});
  int64_t read_bytes = 0;
  int64_t copied_bytes = read_stream();
};

TEST_F(BackupCutTest, PauseDelaysWritesButNotReadsUntilResume) {
  ASSERT_EQ(pause_writes("1000"), "OK");
  EXPECT_EQ(client.run_command({"GET", key}), "nil");
  client.send_command({"SET", key, "value"});
  EXPECT_FALSE(world.run_until([&] { return client.has_reply(); }, 500ms));

  EXPECT_THAT(resume_writes(), StartsWith(format_text("[{}, ", copied_bytes)));

  EXPECT_TRUE(world.run_until([&] { return client.has_reply(); }, 5ms));
  EXPECT_GT(read_stream(), copied_bytes);
}

TEST_F(BackupCutTest, WriteAfterExpiredPauseInvalidatesCut) {
  ASSERT_EQ(pause_writes("15"), "OK");
  client.send_command({"SET", key, "value"});
  EXPECT_TRUE(world.run_until([&] { return client.has_reply(); }, 20ms));
  EXPECT_EQ(resume_writes(), "-ERR the pause has expired, and the shard has changed since");
}

TEST_F(BackupCutTest, CutOfUnchangedShardOutlastsItsPause) {
  ASSERT_EQ(pause_writes("15"), "OK");
  world.run_for(100ms);
  EXPECT_THAT(resume_writes(), StartsWith(format_text("[{}, ", copied_bytes)));
}

TEST_F(BackupCutTest, IsolatedPrimaryConfirmsNoCut) {
  network.isolate_machine(primary);
  ASSERT_EQ(pause_writes("1000"), "OK");
  EXPECT_THAT(resume_writes(), StartsWith("-CLUSTERDOWN"));
}

TEST_F(BackupCutTest, BacklogDelaysFirstLargeWriteOfConnectionButNoSmallWrite) {
  ASSERT_EQ(client.run_command({"SET", key, std::string(8 * kMiB, 'v')}), "OK");
  // The node has read the first value ahead, and the second remains in the backlog.
  ASSERT_EQ(client.run_command({"COPY", key, make_key(4)}), "1");
  BlockingClient heavy_client = cluster.connect_to(primary);
  heavy_client.send_command({"COPY", key, other_key});
  control_client.send_command({"SET", make_key(3), "value"});

  EXPECT_FALSE(world.run_until([&] { return heavy_client.has_reply(); }, 100ms));
  EXPECT_TRUE(control_client.has_reply());
  read_stream();
  EXPECT_EQ(heavy_client.receive_text(), "1");
}

TEST_F(BackupCutTest, PreparationDelaysLargeWriteUntilItExpires) {
  ASSERT_EQ(control_client.run_command({"BACKUP", "PREPARE", stream_id}), "OK");
  client.send_command({"SET", key, std::string(100 * kKiB, 'v')});
  EXPECT_FALSE(world.run_until([&] { return client.has_reply(); }, 450ms));
  EXPECT_TRUE(world.run_until([&] { return client.has_reply(); }, 200ms));
}

TEST_F(BackupCutTest, RejectsInvalidArguments) {
  EXPECT_EQ(pause_writes("1001"), "-ERR milliseconds must be an integer from 1 to 1000");
  EXPECT_EQ(resume_writes(), "-ERR writes were not paused");
  EXPECT_EQ(client.run_command({"BACKUP", "PAUSE", "x", "15"}),
            "-ERR this node is not a primary with backup stream 'x'");
  EXPECT_EQ(client.run_command({"BACKUP", "BEGIN", "NOW"}), "-ERR syntax error");
}

}  // namespace
}  // namespace slotkv::simulation
