#include "wal/disk_ledger.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace slotkv {
namespace {

TEST(DiskLedgerTest, AddsTheDemandsOfRunningServers) {
  const TemporaryDirectory directory;
  const std::string& path = directory.get_path();
  const DiskDemand small_demand{.node_count = 1, .max_checkpoint_bytes = 10, .pending_bytes = 3};
  const DiskDemand large_demand{.node_count = 2, .max_checkpoint_bytes = 50, .pending_bytes = 4};
  DiskLedger ledger(path, path);
  std::optional<DiskLedger> other_ledger(std::in_place, path, path);
  EXPECT_EQ(ledger.exchange_demand(small_demand, MonotonicTime{}).compute_reserve(), 13);
  EXPECT_EQ(other_ledger->exchange_demand(large_demand, MonotonicTime{}).compute_reserve(), 57);
  EXPECT_EQ(ledger.exchange_demand(small_demand, MonotonicTime{1s}).node_count, 3);
  other_ledger.reset();
  EXPECT_EQ(ledger.exchange_demand(small_demand, MonotonicTime{2s}).node_count, 1);
}

TEST(DiskLedgerTest, ReturnsItsOwnDemandWithoutAFile) {
  const TemporaryDirectory directory;
  DiskLedger ledger("/nonexistent", directory.get_path());
  EXPECT_EQ(ledger.exchange_demand({.node_count = 2}, MonotonicTime{}).node_count, 2);
}

}  // namespace
}  // namespace slotkv
