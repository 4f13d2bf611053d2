// Three hosts with limited disks, each with one member of every shard. A task that fills a disk is
// a violation.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/cluster.h"

namespace slotkv::simulation {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::Key;
using testing::StartsWith;

constexpr uint64_t kDataBytes = 6 * kMiB;  // Of each host.
constexpr uint64_t kMinFreeBytes = kMiB;
constexpr size_t kValueBytes = 7000;
constexpr size_t kWritersPerShard = 4;

// The parameter is the number of shards.
class DiskBudgetTest : public testing::TestWithParam<size_t> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.shard_count = GetParam(), .shared_host_count = 3};
    options.settings.min_free_disk_bytes = kMinFreeBytes;
    options.settings.replication.snapshot_chunk_bytes = 32 * kKiB;
    options.settings.replication.max_backlog_bytes = 2 * kMiB;
    return options;
  }

  void SetUp() override {
    for (Host& host : cluster.get_hosts()) {
      host.set_disk_capacity(3 * kDataBytes);
    }
    for (const Shard& shard : cluster.get_shards()) {
      BlockingClient client = cluster.connect_to(*Cluster::find_primary(shard));
      for (size_t index = 0; index < count_shard_keys(); ++index) {
        ASSERT_EQ(client.run_command(make_set_command(shard, index)), "OK");
      }
    }
  }

  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  static size_t count_shard_keys() { return kDataBytes / GetParam() / (kValueBytes + 500); }
  static std::string make_key(const Shard& shard, size_t index) {
    return get_hash_tag(shard.pinned_slot) + std::to_string(index % count_shard_keys());
  }
  static Command make_set_command(const Shard& shard, size_t index) {
    return {"SET", make_key(shard, index), std::string(kValueBytes, static_cast<char>(index))};
  }

  // Each writer sends the next command as soon as it has a reply.
  void start_writers(const std::function<Command(const Shard&, size_t)>& make_command) {
    is_writing = true;
    make_next_command = make_command;
    for (const Shard& shard : cluster.get_shards()) {
      for (size_t count = 0; count < kWritersPerShard; ++count) {
        send_next_command(shard, nullptr);
      }
    }
  }

  void send_next_command(const Shard& shard, std::shared_ptr<Socket> socket) {
    if (!is_writing) {
      return;
    }
    Machine* primary = Cluster::find_primary(shard);
    if (primary == nullptr) {
      return world.schedule_event(20ms, [this, &shard] { send_next_command(shard, nullptr); });
    }
    if (!socket) {
      socket = Socket::connect_to(world, *primary);
    }
    sockets.insert(socket);
    socket->send_commands(
        {make_next_command(shard, world.get_random().draw_below(1000000))},
        [this, &shard, weak_socket = std::weak_ptr(socket)](const std::vector<Reply>& replies) {
          const std::string text = replies.empty() ? "-CLOSED" : format_reply(replies.front());
          ++reply_counts[text.substr(0, text.find(' '))];
          const bool is_error = text.starts_with('-');
          world.schedule_event(is_error ? 20ms : 0ms, [this, &shard, weak_socket, is_error] {
            send_next_command(shard, is_error ? nullptr : weak_socket.lock());
          });
        });
  }

  void write_until(const std::string& reply, uint64_t byte_count) {
    const uint64_t expected_count = reply_counts[reply] + byte_count / kValueBytes;
    EXPECT_TRUE(world.run_until([&] { return reply_counts[reply] >= expected_count; }, 60s))
        << testing::PrintToString(reply_counts);
  }

  bool wait_until_all_members_are_current() {
    is_writing = false;
    world.run_for(100ms);
    const auto is_current = [](const Shard& shard) {
      const Machine* primary = Cluster::find_primary(shard);
      return primary != nullptr &&
             std::all_of(shard.machines.begin(), shard.machines.begin() + Cluster::kFounderCount,
                         [&](const Machine* machine) {
                           return machine->is_serving() &&
                                  machine->get_services().log.get_commit_index() ==
                                      primary->get_services().log.get_commit_index();
                         });
    };
    return world.run_until([&] { return std::ranges::all_of(cluster.get_shards(), is_current); },
                           30s);
  }

  // As if another program took the rest, once checkpoints have released the logs.
  void leave_free_bytes(std::span<Host* const> hosts, uint64_t byte_count) {
    for (Machine& machine : cluster.get_machines()) {
      if (machine.is_running()) {
        ASSERT_THAT(cluster.connect_to(machine).run_command({"BGSAVE"}), StartsWith("Background"));
      }
    }
    world.run_for(3s);
    for (Host* host : hosts) {
      host->set_disk_capacity(host->count_used_disk_bytes() + byte_count);
    }
    world.run_for(3s);
  }

  std::string run_on_primary(const Shard& shard, const Command& command) {
    Machine* primary = Cluster::find_primary(shard);
    return primary != nullptr ? cluster.connect_to(*primary).run_command(command) : "no primary";
  }

  void expect_reads_and_deletions() {
    for (const Shard& shard : cluster.get_shards()) {
      EXPECT_EQ(run_on_primary(shard, {"STRLEN", make_key(shard, 1)}), std::to_string(kValueBytes));
      EXPECT_EQ(run_on_primary(shard, {"DEL", make_key(shard, 1)}), "1");
    }
  }

  // Returns the longest gap between the writes of any shard, while another program takes all but
  // `free_bytes` of the first host's disk. The logs have about `log_bytes` by then.
  Duration measure_gap_after_fill(uint64_t log_bytes, uint64_t free_bytes) {
    leave_free_bytes(hosts, 16 * kGiB);
    start_writers(make_set_command);
    write_until("OK", log_bytes);
    EXPECT_TRUE(wait_until_all_members_are_current());
    world.run_for(1s);
    hosts[0]->set_disk_capacity(hosts[0]->count_used_disk_bytes() + free_bytes - 1);
    Duration max_gap{};
    for (const Duration end_time = world.get_elapsed() + 4s; world.get_elapsed() < end_time;) {
      world.run_for(50ms);
      for (const Shard& shard : cluster.get_shards()) {
        const Duration start_time = world.get_elapsed();
        while (run_on_primary(shard, {"SET", make_key(shard, 0), "v"}) != "OK" &&
               world.get_elapsed() < start_time + 20s) {
          world.run_for(10ms);
        }
        max_gap = std::max(max_gap, world.get_elapsed() - start_time);
      }
    }
    return max_gap;
  }

  Cluster cluster{make_options()};
  World& world = cluster.get_world();
  const std::array<Host*, 3> hosts{&cluster.get_hosts()[0], &cluster.get_hosts()[1],
                                   &cluster.get_hosts()[2]};
  const uint64_t checkpoint_bytes = kDataBytes / GetParam();
  bool is_writing = false;
  std::function<Command(const Shard&, size_t)> make_next_command;
  std::set<std::shared_ptr<Socket>> sockets;
  std::map<std::string, uint64_t> reply_counts;  // By first word.
};

TEST_P(DiskBudgetTest, OverwritesNeitherFillNorAreRefusedByThreeTimesTheData) {
  start_writers(make_set_command);
  write_until("OK", 8 * kDataBytes);
  EXPECT_THAT(reply_counts, ElementsAre(Key("OK")));
  EXPECT_TRUE(wait_until_all_members_are_current());
}

TEST_P(DiskBudgetTest, HostThatRestartsInTwoServersUnderWritesCatchesUp) {
  start_writers(make_set_command);
  for (const uint64_t missed_bytes : {kDataBytes / 4, 3 * kDataBytes}) {
    write_until("OK", kDataBytes);
    const std::vector<Machine*>& machines = hosts[0]->get_machines();
    std::ranges::for_each(machines, &Machine::stop_process);
    ASSERT_TRUE(
        world.run_until([&] { return std::ranges::none_of(machines, &Machine::is_running); }, 10s));
    write_until("OK", missed_bytes);
    for (size_t index = 0; index < machines.size(); ++index) {
      machines[index]->select_server(&hosts[0]->get_shared_servers()[index < 4 ? 0 : 1]);
      machines[index]->start_process();
    }
  }
  write_until("OK", 2 * kDataBytes);
  EXPECT_FALSE(reply_counts.contains("-OOM"));
  EXPECT_TRUE(wait_until_all_members_are_current());
}

TEST_P(DiskBudgetTest, SimultaneousLargeWritesLeaveTheReserve) {
  leave_free_bytes(hosts, checkpoint_bytes + 2 * kMinFreeBytes);
  std::vector<BlockingClient> clients;
  const std::string value(kDataBytes * 2 / GetParam(), 'v');
  for (const Shard& shard : cluster.get_shards()) {
    clients.push_back(cluster.connect_to(*Cluster::find_primary(shard)));
    clients.back().send_command({"SET", make_key(shard, 0), value});
  }
  for (BlockingClient& client : clients) {
    EXPECT_THAT(client.receive_text(), StartsWith("-OOM"));
  }
  expect_reads_and_deletions();
}

TEST_P(DiskBudgetTest, WriteBeyondItsShareReservesSpaceOnTheMembers) {
  leave_free_bytes(hosts, checkpoint_bytes + 4 * kMinFreeBytes);
  std::vector<BlockingClient> clients;
  const Shard& first_shard = cluster.get_shards().front();
  const std::string value(kMinFreeBytes, 'v');
  EXPECT_EQ(run_on_primary(first_shard, {"SET", make_key(first_shard, 0), value}), "OK");
  for (const Shard& shard : cluster.get_shards()) {
    clients.push_back(cluster.connect_to(*Cluster::find_primary(shard)));
    clients.back().send_command({"SET", make_key(shard, 2), value});
  }
  for (BlockingClient& client : clients) {
    EXPECT_THAT(client.receive_text(), AnyOf("OK", StartsWith("-OOM")));
  }
  expect_reads_and_deletions();
}

// Otherwise a slow write renews its request too rarely, and never gets the reservation.
TEST_P(DiskBudgetTest, WriteBeyondItsShareRunsAgainOnlyWithItsReservation) {
  const Shard& shard = cluster.get_shards().front();
  ASSERT_EQ(run_on_primary(shard, {"SET", make_key(shard, 0), std::string(kMinFreeBytes, 'v')}),
            "OK");
  leave_free_bytes(hosts, checkpoint_bytes + 5 * kMinFreeBytes);
  Machine& primary = *Cluster::find_primary(shard);
  BlockingClient client = cluster.connect_to(primary);
  cluster.get_network().set_extra_delay(primary, {.output = 30ms, .input = 30ms});
  world.run_for(1s);

  EXPECT_EQ(client.run_command({"COPY", make_key(shard, 0), make_key(shard, 1), "REPLACE"}), "1");

  EXPECT_THAT(client.run_command({"INFO", "commandstats"}),
              testing::ContainsRegex("cmdstat_copy:calls=[12],"));
}

TEST_P(DiskBudgetTest, LowDisksRefuseMessagesAndPaceOtherWrites) {
  leave_free_bytes(hosts, checkpoint_bytes + kMinFreeBytes * 3 / 4);
  const Shard& shard = cluster.get_shards().front();
  for (size_t index = 0; index < Cluster::kFounderCount; ++index) {
    EXPECT_THAT(cluster.connect_to(*shard.machines[index]).run_command({"PUBLISH", "seats", "m"}),
                StartsWith("-OOM"));
  }
  // Each script logs a long name twice, and adds no data.
  start_writers([](const Shard& shard, size_t /*index*/) -> Command {
    return {"EVAL",
            "redis.call('RENAME', KEYS[1], KEYS[2]) return redis.call('RENAME', KEYS[2], KEYS[1])",
            "2", make_key(shard, 0), make_key(shard, 0) + std::string(kValueBytes / 2, 'n')};
  });
  write_until("OK", checkpoint_bytes + 2 * kMinFreeBytes);
  EXPECT_TRUE(wait_until_all_members_are_current());
  expect_reads_and_deletions();
}

TEST_P(DiskBudgetTest, MemberWithoutRoomForACheckpointReturnsOnceKeysAreDeleted) {
  leave_free_bytes(std::span(hosts).first(1), kMinFreeBytes / 2);
  start_writers(make_set_command);
  write_until("OK", kDataBytes / 4);
  is_writing = false;
  world.run_for(100ms);
  EXPECT_FALSE(reply_counts.contains("-OOM"));
  for (const Shard& shard : cluster.get_shards()) {
    ASSERT_EQ(run_on_primary(shard, {"FLUSHALL"}), "OK");
  }
  EXPECT_TRUE(wait_until_all_members_are_current());
}

TEST_P(DiskBudgetTest, OneFullDiskWithShortLogsStopsNoWrites) {
  EXPECT_LT(measure_gap_after_fill(kDataBytes / 10, /*free_bytes=*/0), 300ms);
}

TEST_P(DiskBudgetTest, OneFullDiskWithLongLogsStopsNoWrites) {
  EXPECT_LT(measure_gap_after_fill(3 * kDataBytes, /*free_bytes=*/0), 300ms);
}

TEST_P(DiskBudgetTest, OneLowDiskStopsNoWrites) {
  EXPECT_LT(measure_gap_after_fill(kDataBytes / 10, kMinFreeBytes * 3 / 4), 300ms);
}

// Expected to fail: see README.md#known-issues.
TEST_P(DiskBudgetTest, OneFullDiskWithRoomForACheckpointStopsNoWrites) {
  for (Host* host : hosts) {
    host->set_extra_disk_latency(20ms);
  }

  const Duration gap = measure_gap_after_fill(kDataBytes, checkpoint_bytes + kMinFreeBytes / 4);

  EXPECT_LT(gap, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(gap, 300ms), "gap");
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, DiskBudgetTest, testing::Values(1, 6));

}  // namespace
}  // namespace slotkv::simulation
