#include "transfer/stalled_migrations.h"

#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

class StalledMigrationsTest : public KeyspaceFixture {
 protected:
  void add_incoming_job(TargetState state, uint64_t offered_bytes = 0) {
    IncomingMigration job;
    job.number = jobs.allocate_number();
    job.id = MigrationId{jobs.incoming.count_records() + 1};
    job.create_time = job.update_time = kStartTime;
    job.state = state;
    job.offered_bytes = offered_bytes;
    jobs.incoming.store_record(job);
  }
  void expect_report_after(Milliseconds threshold, const std::string& cause) const {
    EXPECT_THAT(describe_stalled_migrations(jobs, kStartTime + threshold), IsEmpty());
    EXPECT_THAT(describe_stalled_migrations(jobs, kStartTime + threshold + 1ms),
                ElementsAre(EndsWith(cause)));
  }

  JobTable jobs{keyspace};
};

TEST_F(StalledMigrationsTest, AllowsACopyThirtySecondsPlusOneForEachMebibyte) {
  add_incoming_job(TargetState::kReceiving, 20 * kMiB);
  expect_report_after(50s, "does not finish its copy");
}

TEST_F(StalledMigrationsTest, OmitsAJobThatIsQueuedBehindACopy) {
  add_incoming_job(TargetState::kReceiving, 20 * kMiB);
  add_incoming_job(TargetState::kQueued, 100 * kMiB);
  expect_report_after(50s, "does not finish its copy");
}

TEST_F(StalledMigrationsTest, TimesACopyFromTheEndOfThePreviousMigration) {
  add_incoming_job(TargetState::kReceiving, kMiB);
  EndedMigration previous_job;
  previous_job.update_time = kStartTime + 100s;
  jobs.add_to_history(previous_job);
  expect_report_after(131s, "does not finish its copy");
}

TEST_F(StalledMigrationsTest, ReportsAJobThatIsQueuedBehindNoCopy) {
  add_incoming_job(TargetState::kQueued, 100 * kMiB);
  expect_report_after(30s, "waits for import-budget");
}

TEST_F(StalledMigrationsTest, ReportsAnUnansweredRequest) {
  add_incoming_job(TargetState::kRequested);
  expect_report_after(30s, "waits for the source's offer");
}

TEST_F(StalledMigrationsTest, ReportsAMissingDecision) {
  add_incoming_job(TargetState::kPrepared);
  expect_report_after(5s, "waits for the source's decision");
}

}  // namespace
}  // namespace slotkv
