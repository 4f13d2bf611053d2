#include "cli/import/run_planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer/slot_imports.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

SlotSet make_slots(std::string_view text) { return *parse_slot_set(text); }

class RunPlannerTest : public testing::Test {
 protected:
  RunRequest make_request(std::string_view source, const ImportOptions& options = {}) {
    RunRequest request = make_run_request(options, source, {}, ++run_count, UnixTime{});
    request.description.sequence = compute_next_sequence(records);
    return request;
  }

  // Returns the pending slots, or the error.
  std::string claim_slots(const RunRequest& request) {
    const Result<RunPlan> result = plan_run(request, records);
    if (!result) {
      return result.get_error().message;
    }
    plan = *result;
    records.imports.runs = plan.stored_runs;
    return format_slot_set(plan.pending_slots);
  }

  void publish_slots(RunRequest request, const SlotSet& slots, uint64_t content_digest = 0) {
    ASSERT_TRUE(check_claims(request.run_id, records, slots));
    for (SlotRun& run : records.imports.runs) {
      if (run.run_id == request.run_id) {
        run.slots.erase_set(slots);
      }
    }
    request.description.content_digest = content_digest;
    records.imports.runs.push_back(
        {request.run_id, true, encode_value(request.description), slots});
    records.imports.imported_slots.insert_set(slots);
    records.populated_slots.insert_set(slots);
  }

  void run_import(std::string_view source, const ImportOptions& options,
                  std::string_view published_slots) {
    const RunRequest request = make_request(source, options);
    ASSERT_EQ(claim_slots(request), "0-9");
    publish_slots(request, make_slots(published_slots));
  }

  TargetRecords records{.slots = make_slots("0-9")};
  RunPlan plan;
  uint64_t run_count = 0;
};

TEST_F(RunPlannerTest, EarlierRunNeedsAFlag) {
  run_import("old:6379", {}, "0-3");

  EXPECT_THAT(claim_slots(make_request("old:6379")),
              AllOf(HasSubstr("the import of old:6379 that began at 1970-01-01 00:00:00 UTC has "
                              "finished slots 0-3, and is running or was interrupted in slots 4-9"),
                    HasSubstr("--resume"), HasSubstr("--restart")));
  EXPECT_EQ(claim_slots(make_request("old:6379", {.resumes_run = true})), "4-9");
  EXPECT_EQ(claim_slots(make_request("old:6379", {.restarts_run = true})), "0-9");
  EXPECT_EQ(claim_slots(make_request("old:6379", {.resumes_run = true})), "0-9");
}

TEST_F(RunPlannerTest, RepeatedClaimChangesNothing) {
  const RunRequest request = make_request("old");
  ASSERT_EQ(claim_slots(request), "0-9");
  const SlotImports imports = records.imports;

  EXPECT_EQ(claim_slots(request), "0-9");
  EXPECT_EQ(records.imports, imports);
}

TEST_F(RunPlannerTest, LegacyRunCannotBeResumed) {
  records.imports.runs = {{kLegacyRunId, true, "legacy", make_slots("0-1")}};

  EXPECT_THAT(claim_slots(make_request("old")),
              AllOf(HasSubstr("earlier release"), Not(HasSubstr("--resume"))));
  EXPECT_THAT(claim_slots(make_request("old", {.resumes_run = true})), HasSubstr("--slots 2-9"));
  EXPECT_EQ(claim_slots(make_request("old", {.restarts_run = true})), "0-9");
}

TEST_F(RunPlannerTest, ResumptionNeedsOptionsThatTheFinishedSlotsSatisfy) {
  run_import("old", {.merges_imports = true}, "0-3");
  EXPECT_THAT(claim_slots(make_request("old", {.replaces_keys = true, .resumes_run = true})),
              HasSubstr("had --merge"));

  run_import("old", {.restarts_run = true}, "0-3");
  for (const KeySelection& keys :
       {KeySelection{.database_index = 1}, KeySelection{.patterns = {"hold:*"}}}) {
    EXPECT_THAT(claim_slots(make_request("old", {.keys = keys, .resumes_run = true})),
                HasSubstr("--database or --match"));
  }
  EXPECT_THAT(claim_slots(make_request("old", {.resumes_run = true, .follows_source = true})),
              AllOf(HasSubstr("had another --follow"), Not(HasSubstr("--slots"))));
  EXPECT_EQ(claim_slots(make_request("old", {.replaces_keys = true, .resumes_run = true})), "4-9");
}

TEST_F(RunPlannerTest, ChangedContentIsReportedForTheSameSourceAndRefusedForAnother) {
  run_import("old", {}, "0-3");
  const RunRequest same_source = make_request("old", {.resumes_run = true});
  const RunRequest other_source = make_request("other", {.resumes_run = true});
  ASSERT_EQ(claim_slots(same_source), "4-9");

  EXPECT_EQ(*find_changed_slots(same_source, plan, 0), SlotSet{});
  EXPECT_EQ(*find_changed_slots(same_source, plan, 1), make_slots("0-3"));
  EXPECT_EQ(*find_changed_slots(other_source, plan, 0), SlotSet{});
  EXPECT_FALSE(find_changed_slots(other_source, plan, 1));
}

TEST_F(RunPlannerTest, SameRunWinsInEitherOrder) {
  const RunRequest first = make_request("a", {.replaces_keys = true, .restarts_run = true});
  const RunRequest second = make_request("b", {.replaces_keys = true, .restarts_run = true});
  ASSERT_EQ(claim_slots(first), "0-9");

  EXPECT_EQ(claim_slots(second), "0-9");
  EXPECT_FALSE(check_claims(first.run_id, records, records.slots));
  EXPECT_THAT(claim_slots(first), HasSubstr("another run has taken over slots 0-9"));
}

TEST_F(RunPlannerTest, MergingRunsOfDifferentSourcesShareSlotsAndResumeSeparately) {
  const RunRequest first = make_request("a", {.merges_imports = true});
  const RunRequest second = make_request("b", {.merges_imports = true});
  ASSERT_EQ(claim_slots(second), "0-9");
  ASSERT_EQ(claim_slots(first), "0-9");
  EXPECT_THAT(claim_slots(make_request("a", {.merges_imports = true})), HasSubstr("--resume"));
  publish_slots(first, make_slots("0-3"));
  publish_slots(second, make_slots("0-9"));

  EXPECT_THAT(claim_slots(make_request("c", {.merges_imports = true})), HasSubstr("--restart"));
  EXPECT_EQ(claim_slots(make_request("a", {.merges_imports = true, .resumes_run = true})), "4-9");
}

TEST_F(RunPlannerTest, ClaimOfAnotherSourceDoesNotReopenPublishedSlots) {
  run_import("a", {}, "0-3");
  ASSERT_EQ(claim_slots(make_request("b", {.restarts_run = true})), "0-9");
  ASSERT_EQ(claim_slots(make_request("b", {.merges_imports = true, .restarts_run = true})), "0-9");

  for (const ImportOptions& options :
       {ImportOptions{.resumes_run = true}, ImportOptions{.merges_imports = true}}) {
    EXPECT_THAT(claim_slots(make_request("a", options)),
                HasSubstr("published keys in slots 0-3, and the import of b"));
  }
  EXPECT_EQ(claim_slots(make_request("b", {.resumes_run = true})), "0-9");
}

TEST_F(RunPlannerTest, RestartResumesUnderAnotherAddress) {
  run_import("rehearsal", {}, "0-9");
  run_import("primary", {.restarts_run = true}, "0-3");

  EXPECT_EQ(claim_slots(make_request("replica", {.resumes_run = true})), "4-9");
}

TEST_F(RunPlannerTest, FullRecordLosesOnlyFinishedRuns) {
  const ImportOptions options{.merges_imports = true, .restarts_run = true};
  for (size_t index = 0; index < 2 * kMaxSlotRunCount; ++index) {
    run_import(format_text("finished{}", index), options, "0-9");
  }
  for (size_t index = 0; index < kMaxSlotRunCount; ++index) {
    ASSERT_EQ(claim_slots(make_request(format_text("running{}", index), options)), "0-9");
    EXPECT_EQ(records.imports.runs.size(), kMaxSlotRunCount);
  }

  EXPECT_THAT(claim_slots(make_request("late", options)), HasSubstr("32 runs with --merge"));
}

TEST_F(RunPlannerTest, CutoverRefusesTheKeysOfAnEarlierImport) {
  run_import("old", {}, "0-3");
  records.populated_slots = make_slots("3-9");

  EXPECT_THAT(claim_slots(make_request("old", {.restarts_run = true, .follows_source = true})),
              HasSubstr("(3) may hold stale keys"));
  EXPECT_EQ(claim_slots(make_request(
                "new", {.merges_imports = true, .restarts_run = true, .follows_source = true})),
            "0-9");
}

TEST_F(RunPlannerTest, ReleaseReturnsNoClaimOnSlotsThatAnotherRunHasPublished) {
  const RunRequest stalled = make_request("a", {.replaces_keys = true});
  ASSERT_EQ(claim_slots(stalled), "0-9");
  const RunRequest failed = make_request("b", {.merges_imports = true, .restarts_run = true});
  ASSERT_EQ(claim_slots(failed), "0-9");
  const std::vector<SlotRun> displaced_runs = plan.displaced_runs;
  run_import("c", {.merges_imports = true}, "0-9");

  records.imports.runs = plan_release(failed.run_id, records, displaced_runs);

  EXPECT_FALSE(check_claims(stalled.run_id, records, make_slots("0")));
  EXPECT_EQ(claim_slots(make_request("a", {.replaces_keys = true, .resumes_run = true})), "0-9");
}

TEST_F(RunPlannerTest, ReleaseRestoresTheDisplacedRuns) {
  run_import("old", {}, "0-3");
  const std::vector<SlotRun> earlier_runs = records.imports.runs;
  const RunRequest request = make_request("new", {.restarts_run = true});
  ASSERT_EQ(claim_slots(request), "0-9");

  EXPECT_THAT(plan_release(request.run_id, records, plan.displaced_runs),
              testing::UnorderedElementsAreArray(earlier_runs));
}

}  // namespace
}  // namespace slotkv::cli
