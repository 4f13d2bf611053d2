#include "runtime/core_binder.h"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/cpu_control.h"

namespace slotkv {
namespace {

SchedulingSample make_sample(Duration run_time, Duration wait_time) {
  return {.period = 20ms, .run_time = run_time, .wait_time = wait_time, .has_same_core = true};
}

size_t count_cores_of_new_thread() {
  size_t core_count = 0;
  std::thread([&] { core_count = count_permitted_cores(); }).join();
  return core_count;
}

TEST(BindingPolicyTest, BindsOnlyABusyThreadThatHasItsCoreToItself) {
  BindingPolicy policy;
  EXPECT_FALSE(policy.record_sample(make_sample(3ms, 0ms)));
  EXPECT_FALSE(policy.record_sample(make_sample(10ms, 9ms)));
  EXPECT_FALSE(policy.record_sample({.period = 20ms, .run_time = 14ms, .has_same_core = false}));
  EXPECT_TRUE(policy.record_sample(make_sample(14ms, 1ms)));
}

TEST(BindingPolicyTest, ReleasesTheCoreAfterThreeContendedPeriodsInARow) {
  BindingPolicy policy;
  ASSERT_TRUE(policy.record_sample(make_sample(14ms, 1ms)));
  for (const Duration wait_time : {9ms, 9ms, 1ms, 9ms, 9ms}) {
    EXPECT_TRUE(policy.record_sample(make_sample(10ms, wait_time)));
  }
  EXPECT_FALSE(policy.record_sample(make_sample(10ms, 9ms)));
}

TEST(BindingPolicyTest, ReleasesTheCoreOfAnIdleThread) {
  BindingPolicy policy;
  ASSERT_TRUE(policy.record_sample(make_sample(14ms, 1ms)));
  EXPECT_TRUE(policy.record_sample(make_sample(3ms, 0ms)));
  EXPECT_FALSE(policy.record_sample(make_sample(1ms, 0ms)));
}

TEST(CoreBinderTest, RestrictsOnlyItsOwnThreadAndOnlyDuringItsLifetime) {
  const size_t core_count = count_permitted_cores();
  {
    CoreBinder binder;
    binder.bind_to_core(::sched_getcpu());
    EXPECT_EQ(count_permitted_cores(), 1);
    EXPECT_EQ(count_cores_of_new_thread(), core_count);
  }
  EXPECT_EQ(count_permitted_cores(), core_count);
}

TEST(CoreBinderTest, KeepsAnAffinityThatWasSetWhileItWasBound) {
  if (count_permitted_cores() < 2) {
    GTEST_SKIP() << "the test needs two cores";
  }
  std::thread([] {
    cpu_set_t other_cores = read_permitted_cores();
    const int core = ::sched_getcpu();
    CPU_CLR(core, &other_cores);
    CoreBinder binder;
    binder.bind_to_core(core);
    ASSERT_EQ(::sched_setaffinity(0, sizeof(other_cores), &other_cores), 0);
    binder.release_core();
    EXPECT_EQ(count_permitted_cores(), CPU_COUNT(&other_cores));
    EXPECT_EQ(count_cores_of_new_thread(), CPU_COUNT(&other_cores));
  }).join();
}

}  // namespace
}  // namespace slotkv
