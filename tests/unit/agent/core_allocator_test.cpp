#include "agent/core_allocator.h"

#include <gtest/gtest.h>

#include <vector>

namespace slotkv {
namespace {

constexpr CoreSet kFourCores(0b1111);

std::vector<int> list_cores(const std::vector<CoreAssignment>& assignments) {
  std::vector<int> cores;
  cores.reserve(assignments.size());
  for (const CoreAssignment& assignment : assignments) {
    cores.push_back(assignment.core ? static_cast<int>(*assignment.core) : -1);
  }
  return cores;
}

TEST(CoreAllocatorTest, SelectsTheIdlestPermittedCores) {
  CoreAllocator allocator(1);
  EXPECT_EQ(allocator.select_cores(CoreSet(0b11110), {{0, 0.9, 0.1, 0.9, 0.1}}, 0.6),
            CoreSet(0b10100));
}

TEST(CoreAllocatorTest, KeepsTheCoresThatOnlyItsOwnLoadOccupies) {
  CoreAllocator allocator(1);
  ASSERT_EQ(allocator.select_cores(kFourCores, {{0, 0, 0.4, 0.4}}, 0.6), CoreSet(0b11));
  for (int index = 0; index < 50; ++index) {
    EXPECT_EQ(allocator.select_cores(kFourCores, {{0.3, 0.3, 0, 0}}, 0.6), CoreSet(0b11));
  }
}

TEST(CoreAllocatorTest, FollowsTheLoadWithHysteresis) {
  CoreAllocator allocator(1);
  const auto count_cores = [&](double own_load) {
    return allocator.select_cores(kFourCores, {{0, 0, 0, 0}}, own_load).count();
  };
  EXPECT_EQ(count_cores(0.35), 1U);
  EXPECT_EQ(count_cores(0.4), 2U);
  EXPECT_EQ(count_cores(0.35), 2U);
  EXPECT_EQ(count_cores(0.3), 1U);
}

TEST(CoreAllocatorTest, LeavesACoreThatAnotherProgramOccupies) {
  CoreAllocator allocator(1);
  CoreSet cores = allocator.select_cores(kFourCores, {{0, 0.3, 0.3, 0.3}}, 0.3);
  ASSERT_EQ(cores, CoreSet(0b1));
  for (int index = 0; index < 50 && cores[0]; ++index) {
    cores = allocator.select_cores(kFourCores, {{1, 0, 0, 0}}, 0.3);
  }
  EXPECT_EQ(cores.count(), 1U);
  EXPECT_FALSE(cores[0]);
}

TEST(CoreAllocatorTest, SelectsNoCoresOnABusyMachine) {
  EXPECT_TRUE(CoreAllocator(1).select_cores(kFourCores, {{1, 1, 1, 1}}, 0.3).none());
  EXPECT_TRUE(CoreAllocator(1).select_cores(kFourCores, {{0.8, 0.8, 0.8, 0.8}}, 3.2).none());
}

TEST(CoreAllocatorTest, SelectsAllCoresOfAHalfLoadedMachine) {
  EXPECT_EQ(CoreAllocator(1).select_cores(kFourCores, {{0.6, 0.6, 0.6, 0.6}}, 2.4), kFourCores);
}

TEST(CoreAssignmentTest, SeparatesTheBusiestNodes) {
  std::vector<CoreAssignment> assignments{{0.05}, {0.3}, {0.04}, {0.2}, {0.03}};
  assign_cores(CoreSet(0b1010), assignments);
  EXPECT_EQ(list_cores(assignments), (std::vector{3, 1, 3, 3, 3}));
}

TEST(CoreAssignmentTest, SpreadsNodesWithoutALoad) {
  std::vector<CoreAssignment> assignments(4);
  assign_cores(CoreSet(0b11), assignments);
  EXPECT_EQ(list_cores(assignments), (std::vector{0, 1, 0, 1}));
}

TEST(CoreAssignmentTest, MovesNodesOnlyForALargeGain) {
  std::vector<CoreAssignment> assignments{{0.21, 1}, {0.2, 0}, {0.05, 1}, {0.04, 1}};
  assign_cores(CoreSet(0b11), assignments);
  EXPECT_EQ(list_cores(assignments), (std::vector{1, 0, 1, 1}));

  assignments[2].load = 0.19;
  assignments[3].load = 0.18;
  assign_cores(CoreSet(0b11), assignments);
  EXPECT_EQ(list_cores(assignments), (std::vector{0, 1, 1, 0}));
}

TEST(CoreAssignmentTest, LeavesNoNodeOnAWithdrawnCore) {
  std::vector<CoreAssignment> assignments{{0.2, 0}, {0.1, 1}};
  assign_cores(CoreSet(0b101), assignments);
  EXPECT_EQ(list_cores(assignments), (std::vector{0, 2}));

  assign_cores(CoreSet(), assignments);
  EXPECT_EQ(list_cores(assignments), (std::vector{-1, -1}));
}

}  // namespace
}  // namespace slotkv
