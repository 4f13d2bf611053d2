#include <deque>

#include "storage/effects/slot_copier.h"
#include "unit/storage/random_workload.h"
#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

size_t draw_chunk_bytes(const SlotCopier& copier, const WorkloadShape& shape, Random& random) {
  // Mostly drains the backlog and advances a little, so that mutations meet the cursor everywhere.
  const size_t backlog_bytes = random.draw_boolean(0.9) ? copier.get_backlog_bytes() : 0;
  return backlog_bytes + 1 +
         random.draw_below(8 * (shape.keys_per_slot + shape.elements_per_key) + 100);
}

// Copies the whole state of `source` again and again, and compares each finished copy.
class SnapshotChecker {
 public:
  explicit SnapshotChecker(Keyspace& source) : source_(source) {}

  void copy_chunk(const WorkloadShape& shape, Random& random) {
    if (!copier_ || copier_->is_broken()) {
      copier_.emplace(source_, SIZE_MAX);
      receiver_.clear();
    }
    ByteBuffer chunk;
    copier_->read_chunk(draw_chunk_bytes(*copier_, shape, random), chunk);
    ASSERT_TRUE(is_ok(receiver_.apply_effects(chunk.get_view())));
    if (copier_->is_caught_up() && random.draw_boolean(0.3)) {
      ASSERT_EQ(receiver_.compute_digest(), source_.compute_digest());
      ASSERT_TRUE(is_ok(receiver_.verify_invariants()));
      ++copy_count_;
      copier_.reset();
    }
  }
  size_t count_copies() const { return copy_count_; }

 private:
  Keyspace& source_;
  Keyspace receiver_{/*hash_seed=*/99};
  std::optional<SlotCopier> copier_;
  size_t copy_count_ = 0;
};

// Stages two of the workload's slots again and again, and compares each finished copy.
class MigrationChecker {
 public:
  explicit MigrationChecker(Keyspace& source) : source_(source) {
    slots_.insert_slot(RandomWorkload::get_slot(0));
    slots_.insert_slot(RandomWorkload::get_slot(2));
  }

  void copy_chunk(const WorkloadShape& shape, const KeyspaceModel& model, Random& random) {
    if (!copier_ || copier_->is_broken()) {
      copier_.emplace(source_, slots_, SIZE_MAX);
      target_.drop_staging(kTestStagingId);
    }
    ByteBuffer chunk;
    copier_->read_chunk(draw_chunk_bytes(*copier_, shape, random), chunk);
    const bool is_last_chunk = copier_->is_caught_up() && random.draw_boolean(0.3);
    if (is_last_chunk) {
      copier_->delete_aliases(chunk);
    }
    ASSERT_TRUE(is_ok(target_.stage_effects(kTestStagingId, slots_, chunk.get_view())));
    commit_batch(target_);
    target_snapshot_.copy_chunk(shape, random);
    if (is_last_chunk) {
      expect_equal_slots(model, random);
      ++copy_count_;
      copier_.reset();
    }
  }
  size_t count_copies() const { return copy_count_; }

 private:
  void expect_equal_slots(const KeyspaceModel& model, Random& random) {
    KeyspaceModel expected{.now = model.now, .values = model.values};
    std::erase_if(expected.values, [&](const auto& item) {
      return item.first.staging_id || !slots_.contains(compute_slot(item.first.name));
    });
    for (const Slot slot : slots_.list_slots()) {
      target_.set_slot_status(slot, kStableStatus);
      target_.publish_staged_slot(kTestStagingId, slot, MergePolicy::kKeepLiveKeys, model.now);
      EXPECT_EQ(target_.get_slot_counters(slot).key_count,
                source_.get_slot_counters(slot).key_count);
    }
    expect_equal_contents(target_, expected, random);
    target_.roll_back_batches();
  }

  Keyspace& source_;
  Keyspace target_{/*hash_seed=*/98};
  SnapshotChecker target_snapshot_{target_};  // Forwards the effects that a copier has encoded.
  SlotSet slots_;
  std::optional<SlotCopier> copier_;
  size_t copy_count_ = 0;
};

// A speculating primary, a replica with another hash seed, and copiers from both.
class ReplicatedKeyspaceRun {
 public:
  ReplicatedKeyspaceRun(const WorkloadShape& shape, uint64_t seed) : shape_(shape), random_(seed) {
    seal_batch();
    confirm_batch();
  }

  void run_step() {
    model_.now += Milliseconds(random_.draw_below(3));
    model_.erase_expired_keys();
    for (size_t count = random_.draw_below(3); count > 0; --count) {
      run_transaction();
    }
    if (random_.draw_boolean(0.01)) {
      primary_.roll_back_batches();
      sealed_batches_.clear();
      model_ = confirmed_model_;  // Also sets the time back.
      expect_equal_contents(primary_, model_, random_);
      ASSERT_EQ(primary_.compute_digest(), replica_.compute_digest());
    }
    seal_batch();
    while (sealed_batches_.size() > random_.draw_below(12)) {
      confirm_batch();
    }
    primary_.run_maintenance(random_.draw_below(50));
    run_background_work(primary_);
    run_background_work(replica_);
    replica_.mark_expired_keys(confirmed_model_.now, random_.draw_below(3));
    primary_snapshot_.copy_chunk(shape_, random_);
    replica_snapshot_.copy_chunk(shape_, random_);
    migration_.copy_chunk(shape_, model_, random_);
    if (random_.draw_boolean(0.03)) {
      expect_equal_contents(primary_, model_, random_);
      expect_equal_contents(replica_, confirmed_model_, random_);
    }
  }

  size_t count_copies() const {
    return std::min({primary_snapshot_.count_copies(), replica_snapshot_.count_copies(),
                     migration_.count_copies()});
  }

  void expect_all_memory_freed() {
    for (Keyspace* keyspace : {&primary_, &replica_}) {
      keyspace->clear();
      while (keyspace->run_maintenance(100)) {
      }
      EXPECT_EQ(keyspace->get_memory_usage().get_total_bytes(), 0);
      EXPECT_TRUE(is_ok(keyspace->verify_invariants()));
    }
  }

 private:
  struct SealedBatch {
    std::string effects;
    KeyspaceModel model;
  };

  // No compaction, forecast or preparation, however far it has come, may change any result.
  void run_background_work(Keyspace& keyspace) {
    if (random_.draw_boolean(0.01)) {
      keyspace.begin_forecast({model_.now, model_.now + Milliseconds(random_.draw_below(200))});
    }
    keyspace.forecast_expiry(model_.now, random_.draw_below(3));
    keyspace.compact_memory(/*threshold_bytes=*/0, random_.draw_below(1000));
    size_t step_count = random_.draw_below(shape_.keys_per_slot + 2);
    const StagingId staging_id = workload_.draw_staging_id();
    const StagingId base_id = workload_.draw_staging_id();
    keyspace.prepare_publication(staging_id, RandomWorkload::get_slot(random_.draw_below(3)),
                                 base_id == staging_id ? StagingId{} : base_id,
                                 static_cast<MergePolicy>(random_.draw_below(2)), step_count);
  }

  void run_transaction() {
    const Savepoint savepoint = primary_.get_savepoint();
    const auto old_model = random_.draw_boolean(0.2) ? std::optional(model_) : std::nullopt;
    for (size_t count = random_.draw_below(6 + shape_.keys_per_slot / 16); count > 0; --count) {
      workload_.run_operation();
    }
    if (old_model) {
      primary_.roll_back_to(savepoint);
      model_ = *old_model;
    }
  }

  void seal_batch() {
    sealed_batches_.push_back({std::string(primary_.get_open_effects()), model_});
    primary_.seal_batch();
  }

  void confirm_batch() {
    primary_.confirm_oldest_batch();
    EXPECT_TRUE(is_ok(replica_.apply_effects(sealed_batches_.front().effects)));
    confirmed_model_ = std::move(sealed_batches_.front().model);
    sealed_batches_.pop_front();
  }

  WorkloadShape shape_;
  Random random_;
  Keyspace primary_{random_()};
  Keyspace replica_{random_()};
  KeyspaceModel model_{.now = kStartTime};
  KeyspaceModel confirmed_model_;
  std::deque<SealedBatch> sealed_batches_;
  RandomWorkload workload_{shape_, primary_, model_, random_};
  SnapshotChecker primary_snapshot_{primary_};
  SnapshotChecker replica_snapshot_{replica_};
  MigrationChecker migration_{primary_};
};

// Runs fixed seeds, or fresh ones with --gtest_shuffle.
void check_workload(const WorkloadShape& shape, size_t seed_count, size_t min_step_count) {
#ifdef SLOTKV_SANITIZE
  seed_count = 1;  // Each seed takes about seven times as long.
#endif
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * seed_count : 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(format_text("seed={}", seed));
    ReplicatedKeyspaceRun run(shape, seed);
    for (size_t step = 0; step < min_step_count || run.count_copies() == 0; ++step) {
      run.run_step();
      ASSERT_FALSE(testing::Test::HasFailure()) << "step=" << step;
      ASSERT_LT(step, 100 * min_step_count) << "a copier never caught up";
    }
    run.expect_all_memory_freed();
  }
}

TEST(KeyspacePropertyTest, MatchesModelUnderFrequentStructuralChanges) {
  check_workload({.keys_per_slot = 6, .elements_per_key = 12, .structural_probability = 0.05},
                 /*seed_count=*/8, /*min_step_count=*/3000);
}

TEST(KeyspacePropertyTest, MatchesModelWhenCollectionsVanishAndChangeType) {
  check_workload({.keys_per_slot = 1, .elements_per_key = 4, .structural_probability = 0.005},
                 /*seed_count=*/8, /*min_step_count=*/3000);
}

TEST(KeyspacePropertyTest, MatchesModelWhileSegmentsSplit) {
  check_workload({.keys_per_slot = 2000, .elements_per_key = 3, .structural_probability = 0.0003},
                 /*seed_count=*/2, /*min_step_count=*/500);
}

TEST(KeyspacePropertyTest, MatchesModelWithLargeCollections) {
  check_workload({.keys_per_slot = 2, .elements_per_key = 3000, .structural_probability = 0.01},
                 /*seed_count=*/2, /*min_step_count=*/1500);
}

TEST(KeyspacePropertyTest, MatchesModelWithFieldDeadlines) {
  for (const auto& [key_count, field_count] :
       {std::pair<size_t, size_t>{2, 3}, {2, 12}, {100, 6}, {2, 1500}}) {
    check_workload({.keys_per_slot = key_count,
                    .elements_per_key = field_count,
                    .structural_probability = 0.005,
                    .has_field_deadlines = true},
                   /*seed_count=*/2, /*min_step_count=*/1500);
  }
}

}  // namespace
}  // namespace slotkv
