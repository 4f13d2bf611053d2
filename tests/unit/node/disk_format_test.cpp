// Opens data directories that an earlier version wrote. The files in tests/data never change: a new
// format gets another archive, made from the output of DISABLED_WritesDataDirectories.

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "unit/node/paused_handoff.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kCheckpointSlot = 1;
constexpr size_t kLogSlot = 2;
constexpr size_t kMigratingSlot = 3;
constexpr size_t kMigratedSlot = 4;
constexpr size_t kImportSlot = 5;
constexpr size_t kKeysPerSlot = 12;
// Element counts for the packed and for the large encoding.
constexpr std::array kElementCounts = {3, 300};
constexpr const char* kDeadline = "4102444800000";

std::string make_element(int index) { return format_text("element{:03}", index); }

std::vector<std::string> list_texts(const Reply& reply) {
  std::vector<std::string> texts(reply.elements.size());
  std::ranges::transform(reply.elements, texts.begin(), format_reply);
  return texts;
}

void run_checked(BlockingClient& connection, const Command& command) {
  connection.send_command(command);
  const Reply reply = connection.receive_reply();
  ASSERT_FALSE(reply.is_error()) << command.front() << ": " << reply.text;
}

class DiskFormatTest : public ShardTest {
 protected:
  void write_values(size_t slot) {
    for (const int count : kElementCounts) {
      const std::string prefix = make_key(slot, std::to_string(count));
      for (int index = 0; index <= count; ++index) {
        const std::string element = make_element(index);
        run_checked(client, {"HSET", prefix + "hash", element, std::to_string(index)});
        run_checked(client, {"SADD", prefix + "set", element});
        run_checked(client, {"ZADD", prefix + "zset", format_text("{}.5", index), element});
        run_checked(client, {"RPUSH", prefix + "renamed", element});
      }
      run_checked(client, {"RENAME", prefix + "renamed", prefix + "list"});
      run_checked(client, {"HDEL", prefix + "hash", make_element(count)});
      run_checked(client, {"SREM", prefix + "set", make_element(count)});
      run_checked(client, {"ZREM", prefix + "zset", make_element(count)});
      run_checked(client, {"RPOP", prefix + "list"});
      run_checked(client, {"PEXPIREAT", prefix + "hash", kDeadline});
    }
    run_checked(client, {"COPY", make_key(slot, "3list"), make_key(slot, "copy")});
    run_checked(client, {"SET", make_key(slot, "hold"), "cart", "PXAT", kDeadline});
    run_checked(client, {"SET", make_key(slot, "large"), std::string(9000, 'v')});
    run_checked(client, {"APPEND", make_key(slot, "large"), "end"});
    run_checked(client, {"INCRBY", make_key(slot, "counter"), "-7"});
    run_checked(client, {"SET", make_key(slot, "deleted"), "v"});
    run_checked(client, {"DEL", make_key(slot, "deleted")});
  }

  static void expect_collections(BlockingClient& reader, const std::string& prefix, int count) {
    std::vector<std::string> expected;
    for (int index = 0; index < count; ++index) {
      const std::string& element = expected.emplace_back(make_element(index));
      ASSERT_EQ(reader.run_transaction(
                    {{"HGET", prefix + "hash", element}, {"ZSCORE", prefix + "zset", element}}),
                format_text("[{0}, {0}.5]", index));
    }
    const auto read_texts = [&](const Command& command) {
      reader.send_command(command);
      return list_texts(reader.receive_reply());
    };
    EXPECT_EQ(read_texts({"LRANGE", prefix + "list", "0", "-1"}), expected);
    EXPECT_EQ(read_texts({"ZRANGE", prefix + "zset", "0", "-1"}), expected);
    EXPECT_TRUE(std::ranges::is_permutation(read_texts({"SMEMBERS", prefix + "set"}), expected));
    EXPECT_TRUE(std::ranges::is_permutation(read_texts({"HKEYS", prefix + "hash"}), expected));
    EXPECT_EQ(reader.run_command({"PEXPIRETIME", prefix + "hash"}), kDeadline);
    EXPECT_EQ(reader.run_command({"PEXPIRETIME", prefix + "set"}), "-1");
  }

  static void expect_values(BlockingClient& reader, size_t slot) {
    SCOPED_TRACE(format_text("slot={}", slot));
    for (const int count : kElementCounts) {
      expect_collections(reader, make_key(slot, std::to_string(count)), count);
    }
    EXPECT_EQ(reader.run_command({"LRANGE", make_key(slot, "copy"), "0", "-1"}),
              "[element000, element001, element002]");
    EXPECT_EQ(reader.run_command({"GET", make_key(slot, "hold")}), "cart");
    EXPECT_EQ(reader.run_command({"PEXPIRETIME", make_key(slot, "hold")}), kDeadline);
    EXPECT_EQ(reader.run_command({"GET", make_key(slot, "large")}), std::string(9000, 'v') + "end");
    EXPECT_EQ(reader.run_command({"GET", make_key(slot, "counter")}), "-7");
    EXPECT_EQ(reader.run_command({"CLUSTER", "COUNTKEYSINSLOT", std::to_string(slot)}),
              std::to_string(kKeysPerSlot));
  }

  static Command make_setslot(size_t slot, const std::string& action, const Machine& machine) {
    return {"CLUSTER", "SETSLOT", std::to_string(slot), action, format_node_id(machine)};
  }

  static Command make_staged_push(const std::string& job_id, int sequence) {
    const std::string number = std::to_string(sequence);
    return {"IMPORT", "APPLY", job_id, "source", number, "RPUSH", make_key(kImportSlot), number};
  }

  std::vector<Machine*> list_running_machines() {
    std::vector<Machine*> machines;
    for (Machine& machine : cluster.get_machines()) {
      if (machine.is_running()) {
        machines.push_back(&machine);
      }
    }
    return machines;
  }

  // Replaces every disk with the files in `directory`, and waits until all nodes serve.
  void restart_from(const std::filesystem::path& directory) {
    const std::vector<Machine*> machines = list_running_machines();
    for (Machine* machine : machines) {
      machine->kill_process();
      machine->lose_power();
      machine->get_disk() = MemoryFileSystem(/*random_seed=*/1);
      for (const auto& file :
           std::filesystem::directory_iterator(directory / machine->get_name())) {
        std::string contents(file.file_size(), '\0');
        std::ifstream(file.path(), std::ios::binary).read(contents.data(), std::ssize(contents));
        machine->get_disk().set_contents(file.path().filename(), contents);
      }
    }
    world.run_for(1min);  // Passes the time at which the files were written.
    std::ranges::for_each(machines, &Machine::start_process);
    ASSERT_TRUE(
        world.run_until([&] { return std::ranges::all_of(machines, &Machine::is_serving); }, 10s));
  }
};

class ReleasedDiskFormatTest : public DiskFormatTest,
                               public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedDiskFormatTest,
                         testing::Values("format_v1", "format_v2"));

TEST_P(ReleasedDiskFormatTest, OpensWhole) {
  ASSERT_NO_FATAL_FAILURE(restart_from(std::filesystem::path(SLOTKV_TEST_DATA) / GetParam()));
  Machine& target = *Cluster::find_primary(cluster.get_shards()[1]);
  BlockingClient source_client = cluster.connect_to(*Cluster::find_primary(shard));
  BlockingClient target_client = cluster.connect_to(target);
  // The stored job waited for SETSLOT NODE. It needs no operator now, and finishes or rolls back.
  const TransferManager& transfers = Cluster::find_primary(shard)->get_services().transfers;
  ASSERT_TRUE(world.run_until([&] { return transfers.list_departures().empty(); }, 2s));
  world.run_for(100ms);
  if (source_client.run_command({"DBSIZE"}) == std::to_string(3 * kKeysPerSlot)) {
    run_checked(source_client, make_setslot(kMigratingSlot, "MIGRATING", target));
  }
  run_checked(source_client, make_setslot(kMigratingSlot, "NODE", target));
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    EXPECT_GT(machine->get_services().log.get_checkpoint_index().value, 0);
    BlockingClient reader = cluster.connect_to(*machine);
    run_checked(reader, {"READONLY"});
    EXPECT_EQ(reader.run_command({"DBSIZE"}), std::to_string(2 * kKeysPerSlot));
  }

  EXPECT_EQ(source_client.run_command(make_staged_push("ended", 2)),
            "-ERR import 'ended' was aborted: aborted by IMPORT ABORT");
  run_checked(source_client, make_staged_push("open", 2));
  run_checked(source_client, make_staged_push("open", 3));
  run_checked(source_client, {"IMPORT", "COMMIT", "open", "3"});
  EXPECT_EQ(source_client.run_command({"LRANGE", make_key(kImportSlot), "0", "-1"}), "[1, 2, 3]");

  expect_values(source_client, kCheckpointSlot);
  expect_values(source_client, kLogSlot);
  expect_values(target_client, kMigratingSlot);
  expect_values(target_client, kMigratedSlot);
  EXPECT_EQ(target_client.run_command({"DBSIZE"}), std::to_string(2 * kKeysPerSlot));
  for (Machine* machine : list_running_machines()) {
    EXPECT_THAT(machine->get_disk().list_paths(),
                testing::Each(testing::Not(StartsWith("quarantine"))));
  }
}

// Writes to ./format when run with --gtest_also_run_disabled_tests.
TEST_F(DiskFormatTest, DISABLED_WritesDataDirectories) {
  write_values(kCheckpointSlot);
  write_values(kMigratingSlot);
  write_values(kMigratedSlot);
  const std::string import_slot = std::to_string(kImportSlot);
  for (const std::string job_id : {"open", "ended"}) {
    run_checked(client, {"IMPORT", "BEGIN", job_id, "SLOTSRANGE", import_slot, import_slot});
    run_checked(client, make_staged_push(job_id, 1));
  }
  pause_at_handoff(cluster, make_slot(kMigratingSlot), primary, foreign_primary);
  BlockingClient target_client = cluster.connect_to(foreign_primary);
  run_checked(target_client, {"SET", make_key(kForeignSlot), "flushed"});
  for (Machine* machine : list_running_machines()) {
    cluster.connect_to(*machine).run_command({"BGSAVE"});
  }
  world.run_for(1s);

  write_values(kLogSlot);
  run_checked(target_client, {"FLUSHALL"});
  run_checked(client, make_setslot(kMigratedSlot, "MIGRATING", foreign_primary));
  run_checked(client, make_staged_push("open", 2));
  run_checked(client, {"IMPORT", "ABORT", "ended"});
  world.run_for(1s);

  for (Machine* machine : list_running_machines()) {
    const auto output_directory = std::filesystem::path("format") / machine->get_name();
    std::filesystem::create_directories(output_directory);
    for (const std::string& name : machine->get_disk().list_paths()) {
      std::ofstream(output_directory / name, std::ios::binary)
          << machine->get_disk().get_contents(name);
    }
  }
}

}  // namespace
}  // namespace slotkv::simulation
