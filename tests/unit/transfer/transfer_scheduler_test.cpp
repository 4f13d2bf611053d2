// How the nodes of one server divide host-transfer-rate.

#include "transfer/transfer_scheduler.h"

#include <gtest/gtest.h>

#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

// A server with 10,000 requests/s, whose streams send whenever they have a turn.
class TransferSchedulerTest : public testing::Test {
 protected:
  struct Sender {
    TransferStream stream;
    size_t sent_bytes = 0;
  };

  TransferSchedulerTest() { run_for(200ms); }

  void add_senders(size_t count, StreamKind kind) {
    senders.insert(senders.end(), count, {{kind}});
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      scheduler.begin_wait(now + busy_duration);
      now += 1ms;
      scheduler.add_requests(requests_per_tick);
      scheduler.begin_iteration(now, node_count);
      size_t tick_bytes = 0;
      for (Sender& sender : senders) {
        const size_t byte_count = send_units(
            sender.stream, std::min(max_offered_bytes, max_total_bytes - sender.sent_bytes));
        sender.sent_bytes += byte_count;
        tick_bytes += byte_count;
      }
      max_tick_bytes = std::max(max_tick_bytes, tick_bytes);
    }
  }

  size_t send_units(TransferStream& stream, size_t max_bytes) {
    size_t byte_count = 0;
    for (; byte_count < max_bytes; byte_count += unit_bytes) {
      scheduler.reserve_turn(stream, config);
      if (scheduler.get_delay(stream) > Duration{}) {
        break;
      }
      scheduler.charge_bytes(stream, unit_bytes);
    }
    return byte_count;
  }

  double get_sent_mib(size_t index) const {
    return static_cast<double>(senders[index].sent_bytes) / kMiB;
  }

  TransferConfig config{.host_bytes_per_second = 32 * kMiB};
  TransferScheduler scheduler;
  MonotonicTime now{1s};
  size_t node_count = 12;
  uint64_t requests_per_tick = 10;
  Duration busy_duration = 500us;
  size_t unit_bytes = kKiB;
  size_t max_offered_bytes = kMiB;    // Of each sender in each tick.
  size_t max_total_bytes = SIZE_MAX;  // Of each sender.
  std::vector<Sender> senders;
  size_t max_tick_bytes = 0;
};

TEST_F(TransferSchedulerTest, StreamsShareTheRateEquallyAndOneRunsPerTick) {
  add_senders(8, StreamKind::kMigrationTarget);
  run_for(3s);
  for (size_t index = 0; index < senders.size(); ++index) {
    EXPECT_NEAR(get_sent_mib(index), 4, 0.1);
  }
  EXPECT_EQ(max_tick_bytes, 32 * kKiB);
}

TEST_F(TransferSchedulerTest, ImportsGetThreeQuartersBesideAnyNumberOfMigrations) {
  add_senders(1, StreamKind::kImport);
  add_senders(4, StreamKind::kMigrationTarget);
  run_for(3s);
  EXPECT_NEAR(get_sent_mib(0), 24, 0.5);
  EXPECT_NEAR(get_sent_mib(1), 2, 0.2);
  add_senders(100, StreamKind::kMigrationTarget);
  run_for(3s);
  EXPECT_NEAR(get_sent_mib(0), 48, 1);
  EXPECT_GT(get_sent_mib(100), 0.42);  // One turn per kMaxDelay.
}

TEST_F(TransferSchedulerTest, StreamsThatResumeTogetherRunInDifferentTicks) {
  add_senders(8, StreamKind::kImport);
  max_offered_bytes = kKiB;
  run_for(100ms);
  max_offered_bytes = 0;
  run_for(100ms);
  max_offered_bytes = kMiB;
  run_for(100ms);
  EXPECT_EQ(max_tick_bytes, 32 * kKiB);
}

// The customer's import on a server with 13 primaries, in batches that slightly exceed two turns.
TEST_F(TransferSchedulerTest, PartlyUsedTurnsCostOnlyTheirBytes) {
  constexpr size_t kBatchBytes = 72 * kKiB;
  constexpr Duration kBatchInterval = 135ms;
  add_senders(13, StreamKind::kImport);
  for (size_t batch_count = 1; batch_count <= 100; ++batch_count) {
    max_total_bytes = batch_count * kBatchBytes;
    run_for(kBatchInterval);
  }
  for (const Sender& sender : senders) {
    EXPECT_GE(sender.sent_bytes, 99 * kBatchBytes);
  }
}

TEST_F(TransferSchedulerTest, SmallCommandsShareOneTurn) {
  add_senders(4, StreamKind::kImport);
  max_offered_bytes = unit_bytes = 100;
  run_for(1s);
  EXPECT_GT(senders.back().sent_bytes, 950 * unit_bytes);
}

TEST_F(TransferSchedulerTest, OverloadHalvesTheRateOfImports) {
  busy_duration = 950us;
  run_for(200ms);
  add_senders(1, StreamKind::kImport);
  run_for(1s);
  EXPECT_NEAR(get_sent_mib(0), 4, 0.1);
  busy_duration = 800us;
  run_for(1s);
  EXPECT_GT(get_sent_mib(0), 11);
}

TEST_F(TransferSchedulerTest, BurstOfRequestsPostponesTurnsUntilItEnds) {
  add_senders(1, StreamKind::kImport);
  run_for(1s);
  busy_duration = 1ms;
  run_for(20ms);
  const double old_mib = get_sent_mib(0);
  run_for(50ms);
  EXPECT_LT(get_sent_mib(0) - old_mib, 0.1);
  busy_duration = 500us;
  run_for(1s);
  EXPECT_NEAR(get_sent_mib(0) - old_mib, 8, 0.2);
}

TEST_F(TransferSchedulerTest, FrequentBurstsLeaveImportsHalfOfTheRate) {
  add_senders(1, StreamKind::kImport);
  for (int round = 0; round < 500; ++round) {
    busy_duration = 1ms;
    run_for(42ms);
    busy_duration = 0ms;
    run_for(8ms);
  }
  EXPECT_GT(get_sent_mib(0) / 25, 3.9);
}

TEST_F(TransferSchedulerTest, OverloadLeavesMigrationsAQuarterOfTheRate) {
  busy_duration = 950us;
  run_for(200ms);
  add_senders(1, StreamKind::kMigrationTarget);
  run_for(3s);
  EXPECT_NEAR(get_sent_mib(0), 8, 0.1);
}

TEST_F(TransferSchedulerTest, LargeValueDelaysAnImportFarLessThanItsTimeouts) {
  add_senders(1, StreamKind::kImport);
  unit_bytes = 64 * kMiB;
  run_for(1s);
  EXPECT_NEAR(get_sent_mib(0) / 64, 6, 1);
}

TEST_F(TransferSchedulerTest, LimitsNeitherASingleNodeNorAnIdleServer) {
  EXPECT_TRUE(scheduler.is_limiting());
  node_count = 1;
  run_for(1ms);
  EXPECT_FALSE(scheduler.is_limiting());
  node_count = 2;
  requests_per_tick = 0;
  run_for(200ms);
  EXPECT_FALSE(scheduler.is_limiting());
}

// Two shards, either of which can be on a server whose other node has the clients.
class ScheduledTransferTest : public testing::Test {
 protected:
  // The server logs 1 MiB/s for its primaries.
  void join_server(TestShard& shard) {
    cluster.config.host_bytes_per_second = 3 * kMiB;
    shard.scheduler = &scheduler;
    run_until([] { return false; }, 100ms);
  }

  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    return cluster.run_until(
        [&] {
          scheduler.add_requests(requests_per_tick);
          return condition();
        },
        timeout);
  }

  void start_mebibyte_migration() {
    for (int index = 0; index < 1024; ++index) {
      source.set_string(make_key(0, std::to_string(index)), std::string(kKiB, 'v'));
    }
    EXPECT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
  }
  bool wait_until_migrated(Duration timeout) {
    return run_until([&] { return target.get_slot_state(0) == SlotState::kStable; }, timeout);
  }

  // Writes 32 KiB per tick to the migrating slot.
  bool write_until_frozen(Duration timeout) {
    return run_until(
        [&] {
          const bool is_writable = source.get_slot_state(0) == SlotState::kStable;
          if (is_writable) {
            source.set_string(make_key(0, "written"), std::string(32 * kKiB, 'w'));
          }
          return !is_writable;
        },
        timeout);
  }

  TransferScheduler scheduler;
  uint64_t requests_per_tick = 10;
  TestCluster cluster{2};
  TestShard& source = cluster.get_shard(0);
  TestShard& target = cluster.get_shard(1);
};

TEST_F(ScheduledTransferTest, MigrationFollowsTheRateOfTheSource) {
  join_server(source);
  start_mebibyte_migration();
  EXPECT_FALSE(wait_until_migrated(320ms));
  EXPECT_TRUE(wait_until_migrated(80ms));
}

TEST_F(ScheduledTransferTest, MigrationFollowsTheRateOfTheTarget) {
  join_server(target);
  start_mebibyte_migration();
  EXPECT_FALSE(wait_until_migrated(950ms));
  EXPECT_TRUE(wait_until_migrated(150ms));
}

TEST_F(ScheduledTransferTest, IdleServerHasNoLimit) {
  requests_per_tick = 0;
  join_server(source);
  join_server(target);
  start_mebibyte_migration();
  EXPECT_TRUE(wait_until_migrated(30ms));
}

TEST_F(ScheduledTransferTest, MigrationEndsUnderWritesAboveTheRateOfTheSource) {
  join_server(source);
  start_mebibyte_migration();
  EXPECT_TRUE(write_until_frozen(1200ms));
  EXPECT_TRUE(wait_until_migrated(20ms));
}

TEST_F(ScheduledTransferTest, MigrationEndsUnderWritesAboveTheRateOfTheTarget) {
  join_server(target);
  start_mebibyte_migration();
  EXPECT_TRUE(write_until_frozen(1200ms));
  EXPECT_TRUE(wait_until_migrated(20ms));
}

TEST_F(ScheduledTransferTest, ImportFollowsTheRateOfItsServer) {
  join_server(source);
  TransferManager& transfers = source.get_transfers();
  ASSERT_TRUE(transfers.get_imports().begin_import({1}, "job", make_slots(0, 0),
                                                   MergePolicy::kKeepLiveKeys, false));
  uint64_t sequence = 0;
  run_until(
      [&] {
        while (sequence < 10'000 && transfers.reserve_import_turn()) {
          ++sequence;
          EXPECT_TRUE(source.apply_append(
              {1}, "job", sequence, make_key(0, std::to_string(sequence)), std::string(930, 'v')));
        }
        return false;
      },
      1s);
  EXPECT_NEAR(sequence, 768, 40);
  EXPECT_TRUE(transfers.find_import_resume_time());
}

}  // namespace
}  // namespace slotkv::transfer_test
