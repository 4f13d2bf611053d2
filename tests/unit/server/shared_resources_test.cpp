#include <gtest/gtest.h>

#include "config/settings_table.h"
#include "health/saturation_detector.h"
#include "launch/local_node.h"
#include "runtime/cgroup_limits.h"
#include "server/memory_defaults.h"
#include "server/usage_divider.h"

namespace slotkv {
namespace {

namespace fs = std::filesystem;

class CgroupTest : public testing::Test {
 protected:
  ~CgroupTest() override { fs::remove_all(root); }

  void write_file(const fs::path& path, const std::string& text) {
    ASSERT_TRUE(replace_text_file(root / path, text));
  }

  fs::path root = fs::path(testing::TempDir()) / format_text("slotkv-cgroup-{}", ::getpid());
};

TEST_F(CgroupTest, TakesTheLowestLimitOfTheAncestors) {
  write_file("proc/self/cgroup", "0::/system.slice/slotkv-agent.service\n");
  write_file("sys/fs/cgroup/system.slice/slotkv-agent.service/memory.max", "max\n");
  EXPECT_EQ(read_cgroup_memory_limit(root), std::nullopt);
  write_file("sys/fs/cgroup/system.slice/memory.max", "1000\n");
  write_file("sys/fs/cgroup/memory.max", "2000\n");
  EXPECT_EQ(read_cgroup_memory_limit(root), 1000);
}

TEST_F(CgroupTest, ReadsVersionOneInAContainer) {
  write_file("proc/self/cgroup", "5:pids:/other\n4:memory:/docker/abc\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  EXPECT_EQ(read_cgroup_memory_limit(root), std::nullopt);
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000\n");
  EXPECT_EQ(read_cgroup_memory_limit(root), 3000);
}

TEST_F(CgroupTest, RoundsTheLowestCpuQuotaUpToCores) {
  write_file("proc/self/cgroup", "0::/pods/slotkv\n");
  write_file("sys/fs/cgroup/pods/slotkv/cpu.max", "max 100000\n");
  EXPECT_EQ(read_cgroup_core_limit(root), std::nullopt);
  write_file("sys/fs/cgroup/pods/cpu.max", "150000 100000\n");
  write_file("sys/fs/cgroup/cpu.max", "800000 100000\n");
  EXPECT_EQ(read_cgroup_core_limit(root), 2);
}

TEST_F(CgroupTest, ReadsTheCpuQuotaOfVersionOne) {
  write_file("proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/docker/abc\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(read_cgroup_core_limit(root), std::nullopt);
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "300000\n");
  EXPECT_EQ(read_cgroup_core_limit(root), 3);
}

TEST(MemoryDefaultsTest, LimitsSumToLessThanTheAvailableMemory) {
  for (const uint64_t available_bytes : {16 * kMiB, kGiB, 5 * kGiB}) {
    const NodeSettings settings = fit_defaults_to_memory(available_bytes);
    const ClientLimits& clients = settings.clients;
    const uint64_t total_bytes = settings.memory.max_memory_bytes + clients.max_input_bytes +
                                 clients.max_queued_transaction_bytes + clients.max_output_bytes +
                                 clients.max_subscription_bytes + clients.max_feed_history_bytes +
                                 clients.max_tracking_bytes + clients.max_reply_history_bytes +
                                 settings.replication.max_backlog_bytes +
                                 settings.replication.max_uncommitted_bytes;
    EXPECT_LE(total_bytes, available_bytes / 10 * 9);
    EXPECT_GE(total_bytes, available_bytes / 10 * 7);
    EXPECT_TRUE(validate_settings(settings));
  }
}

TEST(MemoryDefaultsTest, WorkingMemoryShrinksWithTheAvailableMemory) {
  for (const uint64_t available_bytes : {128 * kMiB, kGiB}) {
    const NodeSettings settings = fit_defaults_to_memory(available_bytes);
    EXPECT_LT(100 * settings.max_command_element_count + settings.scripts.max_memory_bytes,
              available_bytes / 10);
    EXPECT_EQ(fit_defaults_to_memory(available_bytes, 4).max_command_element_count,
              4 * settings.max_command_element_count);
  }
}

TEST(MemoryDefaultsTest, AmpleMemoryChangesNoDefault) {
  const NodeSettings settings = fit_defaults_to_memory(7 * kGiB);
  for (const SettingSpec& setting : get_settings_table()) {
    EXPECT_EQ(setting.format_value(settings), setting.format_value({})) << setting.name;
  }
}

TEST(UsageDividerTest, SharesAddUpAndNeverDecrease) {
  UsageDivider divider;
  divider.add_node(1, {.user_cpu_time = 1s});
  divider.add_node(2, {.user_cpu_time = 4s});
  const ProcessUsage process{.resident_bytes = 100, .user_cpu_time = 10s};
  EXPECT_EQ(divider.compute_share(1, process).user_cpu_time, 7s);
  EXPECT_EQ(divider.compute_share(2, process).user_cpu_time, 3s);
  EXPECT_EQ(divider.compute_share(2, process).resident_bytes, 50);
  divider.remove_node(1, process);
  EXPECT_EQ(divider.compute_share(2, {.user_cpu_time = 11s}).user_cpu_time, 4s);
}

TEST(SaturationDetectorTest, NeedsFiveConsecutiveBusySeconds) {
  SaturationDetector detector;
  MonotonicTime now;
  Duration cpu_time{};
  std::map<uint16_t, uint64_t> request_counts;
  const auto run_seconds = [&](int second_count, Duration busy_time) {
    for (int count = 0; count < second_count; ++count) {
      request_counts[1] += 801;
      request_counts[2] += 199;
      detector.record_sample(now += 1s, cpu_time += busy_time, request_counts);
    }
    return detector.get_load_percent(1);
  };
  EXPECT_EQ(run_seconds(10, 850ms), 0);
  EXPECT_EQ(run_seconds(4, 950ms), 0);
  EXPECT_EQ(run_seconds(1, 950ms), 80);
  request_counts[3] = 0;
  EXPECT_EQ(run_seconds(5, 950ms), 0);
  EXPECT_EQ(run_seconds(1, 950ms), 80);
  EXPECT_EQ(run_seconds(1, 100ms), 0);
}

TEST(MemoryDefaultsTest, IdleTlsConnectionsFitBesideTheData) {
  constexpr uint64_t kMeasuredBytesPerClient = 18 * kKiB;
  for (const uint64_t available_bytes : {64 * kMiB, 256 * kMiB, kGiB}) {
    EXPECT_LT(count_fitting_tls_clients(available_bytes) * kMeasuredBytesPerClient +
                  fit_defaults_to_memory(available_bytes).memory.max_memory_bytes,
              available_bytes / 100 * 85);
  }
  EXPECT_EQ(count_fitting_tls_clients(2 * kGiB), ClientLimits().max_client_count);
}

TEST(MemoryDefaultsOfServerTest, ScriptGetsThePartsOfAllNodes) {
  EXPECT_EQ(fit_defaults_to_memory(250 * kMiB, /*server_node_count=*/4).scripts.max_memory_bytes,
            20 * kMiB);
}

}  // namespace
}  // namespace slotkv
