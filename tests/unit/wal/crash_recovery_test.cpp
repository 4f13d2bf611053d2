// Runs random requests against a model that knows which contents a restart may find.

#include <gtest/gtest.h>

#include <set>
#include <tuple>

#include "support/test_disk.h"

namespace slotkv {
namespace {

class Workload {
 public:
  Workload(uint64_t seed, Durability durability) : random_(seed), disk_(random_()) {
    disk_.options.durability = durability;
    if (seed % 2 == 0) {
      disk_.options.min_large_batch_bytes = 200;  // Some segments are not prewritten.
    }
  }

  TestDisk& get_disk() { return disk_; }
  DiskFaults& get_faults() { return disk_.file_system.get_faults(); }

  void lose_power() {
    disk_.lose_power();
    allow_loss_of_unsynced_writes();
  }

  // Returns an error if the loaded state is wrong. A load that fails because of an injected fault
  // leaves the process stopped.
  Status restart_and_check() {
    const Status status = disk_.restart_process();
    is_running_ = static_cast<bool>(status);
    if (disk_.quarantine_count > 0) {
      return make_error("an uncorrupted directory was quarantined");
    }
    if (!status) {
      record_failure();
      return status.get_error().message.find("simulated") != std::string::npos ? Status() : status;
    }
    const RecordingLoader& loaded = disk_.loaded;
    if (may_have_lost_writes_ && loaded.trust != DiskTrust::kVerified) {
      allow_loss_of_unsynced_writes();
    }
    may_have_lost_writes_ &= loaded.trust == DiskTrust::kDamaged;
    if (!possible_contents_.contains(loaded.contents)) {
      return make_error("unexpected log with last_index={}", loaded.contents.get_last_index());
    }
    if (loaded.hard_state.term.value < durable_term_ || loaded.hard_state.term.value > term_) {
      return make_error("unexpected term={}", loaded.hard_state.term.value);
    }
    if ((loaded.trust == DiskTrust::kDamaged && !may_have_lost_writes_) ||
        (has_marker_ && loaded.trust != DiskTrust::kVerified)) {
      return make_error("unexpected trust={}", static_cast<int>(*loaded.trust));
    }
    term_ = durable_term_ = loaded.hard_state.term.value;
    contents_ = loaded.contents;
    possible_contents_ = unsynced_contents_ = {contents_};
    valid_index_ = contents_.get_last_index();
    if (disk_.options.durability == Durability::kFsync) {
      unsynced_contents_.clear();
    }
    return {};
  }

  void run_requests(uint64_t request_count) {
    for (; is_running_ && request_count > 0; --request_count) {
      const uint64_t choice = random_.draw_below(10);
      if (choice < 6) {
        write_entries();
      } else if (choice < 9) {
        std::ignore = disk_.run_request(MaintainFiles{random_.draw_boolean(0.1)});
      } else {
        activate_checkpoint(/*discards_log=*/random_.draw_boolean(0.3));
      }
    }
  }

 private:
  void allow_loss_of_unsynced_writes() {
    has_marker_ = false;
    possible_contents_.merge(unsynced_contents_);
  }

  // With Durability::kReplicated a failed sync can lose earlier writes. The next start must then
  // not be verified.
  void record_failure() {
    may_have_lost_writes_ = disk_.options.durability == Durability::kReplicated;
  }

  // Few distinct values, so that a repeated write often has the same size or bytes.
  std::vector<std::string> draw_payloads() {
    std::vector<std::string> payloads(1 + random_.draw_below(2));
    for (std::string& payload : payloads) {
      payload.assign(random_.draw_boolean(0.8) ? 8 : 200, random_.draw_boolean(0.5) ? 'a' : 'b');
    }
    return payloads;
  }

  uint64_t draw_valid_index() {
    return valid_index_ - random_.draw_below(valid_index_ - contents_.checkpoint_index + 1);
  }

  void write_entries() {
    if (random_.draw_boolean(0.2)) {
      valid_index_ = draw_valid_index();
    }
    const std::vector<std::string> payloads = draw_payloads();
    WriteLog request = make_write(valid_index_ + 1, payloads);
    const bool has_hard_state = term_ == 0 || random_.draw_boolean(0.1);
    if (has_hard_state) {
      request.hard_state = make_hard_state(++term_);
    }
    LogContents result = contents_;
    result.payloads.resize(valid_index_ - result.checkpoint_index);
    result.payloads.insert(result.payloads.end(), payloads.begin(), payloads.end());
    if (run_log_request(std::move(request), result)) {
      valid_index_ = result.get_last_index();
      durable_term_ = term_;
      has_marker_ |= has_hard_state;
    }
  }

  void activate_checkpoint(bool discards_log) {
    const LogContents base = {draw_payloads(), draw_valid_index() + (discards_log ? 2 : 0)};
    if (!disk_.write_checkpoint(base.checkpoint_index, base.checkpoint_chunks)) {
      return;
    }
    const auto rebase_contents = [&](const LogContents& old) {
      LogContents result = base;
      const size_t covered_count = base.checkpoint_index - old.checkpoint_index;
      for (size_t index = covered_count; !discards_log && index < old.payloads.size(); ++index) {
        result.payloads.push_back(old.payloads[index]);
      }
      return result;
    };
    // A failed write that has not been overwritten may still follow the checkpoint.
    std::set<LogContents> rebased_contents;
    for (const LogContents& contents : possible_contents_) {
      rebased_contents.insert(rebase_contents(contents));
    }
    for (const LogContents& contents : rebased_contents) {
      record_unsynced_contents(contents);
    }
    record_unsynced_contents(base);
    if (run_log_request(ActivateCheckpoint{discards_log}, rebase_contents(contents_)) &&
        discards_log) {
      valid_index_ = base.checkpoint_index;
    }
    possible_contents_.merge(rebased_contents);
  }

  bool run_log_request(const DiskRequest& request, const LogContents& result) {
    const bool has_succeeded = static_cast<bool>(disk_.run_request(request));
    if (has_succeeded) {
      contents_ = result;
      possible_contents_.clear();
    } else {
      record_failure();
    }
    possible_contents_.insert(result);
    record_unsynced_contents(result);
    return has_succeeded;
  }

  void record_unsynced_contents(const LogContents& contents) {
    if (disk_.options.durability == Durability::kReplicated) {
      unsynced_contents_.insert(contents);
    }
  }

  Random random_;
  TestDisk disk_;
  bool is_running_ = false;
  bool has_marker_ = false;
  bool may_have_lost_writes_ = false;
  uint64_t term_ = 0;
  uint64_t durable_term_ = 0;
  LogContents contents_;      // After the last successful request.
  uint64_t valid_index_ = 0;  // No failed write has tried to replace the entries through it.
  std::set<LogContents> possible_contents_ = {LogContents{}};
  std::set<LogContents> unsynced_contents_;  // Possible only after a power loss.
};

// A first start, requests, a restart and more requests, stopping after `operation_count` disk
// operations. Returns whether it ran to the end.
Result<bool> crash_after_operations(Workload& workload, uint64_t operation_count) {
  workload.get_faults().remaining_operation_count = operation_count;
  for (int run = 0; run < 2; ++run) {
    SLOTKV_RETURN_IF_ERROR(workload.restart_and_check());
    for (int step = 0; step < 40 && workload.get_faults().remaining_operation_count > 0; ++step) {
      workload.run_requests(1);
    }
  }
  return std::exchange(workload.get_faults(), {}).remaining_operation_count > 0;
}

Status check_recovery(Workload& workload, bool loses_power) {
  if (loses_power) {
    workload.lose_power();
  }
  SLOTKV_RETURN_IF_ERROR(workload.restart_and_check());
  workload.run_requests(3);
  workload.lose_power();
  return workload.restart_and_check();
}

class CrashRecoveryTest : public testing::TestWithParam<Durability> {};

TEST_P(CrashRecoveryTest, RecoversFromCrashAtEveryDiskOperation) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    bool has_finished = false;
    for (uint64_t operation_count = 0; !has_finished; ++operation_count) {
      SCOPED_TRACE(format_text("seed={} operation_count={}", seed, operation_count));
      Workload workload(seed, GetParam());
      const Result<bool> result = crash_after_operations(workload, operation_count);
      ASSERT_TRUE(result) << result.get_error().message;
      has_finished = *result;
      const Status status = check_recovery(workload, /*loses_power=*/seed % 3 != 0);
      ASSERT_TRUE(status) << status.get_error().message;
    }
  }
}

TEST_P(CrashRecoveryTest, RecoversFromRepeatedCrashesWithIoErrorsAndFullDisk) {
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    Random random(~seed);
    Workload workload(seed, GetParam());
    for (int run = 0; run < 40; ++run) {
      workload.get_faults() = {.error_probability = random.draw_boolean(0.3) ? 0.1 : 0,
                               .remaining_operation_count = random.draw_below(100)};
      const Status status = workload.restart_and_check();
      ASSERT_TRUE(status) << "seed=" << seed << " run=" << run << ": "
                          << status.get_error().message;

      workload.get_faults() = {.is_full = random.draw_boolean(0.2),
                               .error_probability = random.draw_fraction() * 0.4};
      workload.run_requests(random.draw_below(random.draw_boolean(0.5) ? 4 : 30));
      if (random.draw_boolean(0.5)) {
        workload.lose_power();
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Modes, CrashRecoveryTest,
                         testing::Values(Durability::kFsync, Durability::kReplicated));

TEST(CrashRecoveryModelTest, DetectsLostWrites) {
  Workload workload(1, Durability::kFsync);
  ASSERT_TRUE(workload.restart_and_check());
  const MemoryFileSystem empty_log = workload.get_disk().file_system;
  workload.run_requests(10);
  workload.lose_power();
  workload.get_disk().file_system = empty_log;
  EXPECT_EQ(workload.restart_and_check().get_error().message, "unexpected log with last_index=0");
}

}  // namespace
}  // namespace slotkv
