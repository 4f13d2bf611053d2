#include "cli/backup/causal_cut.h"

#include <gtest/gtest.h>

#include "cli/backup/cluster_cut.h"
#include "storage/transaction_records.h"
#include "transfer/job_table.h"

namespace slotkv::cli {
namespace {

constexpr ShardId kFirstId{1};
constexpr ShardId kSecondId{2};
constexpr Slot kMovedSlot{7};

// Records a history in which each batch depends on the one before it, on either shard.
class CausalCutTest : public testing::Test {
 protected:
  using Change = std::function<void(Keyspace&, JobTable&)>;

  CausalCutTest() {
    for (size_t index = 0; index < kSlotCount; ++index) {
      first_.set_slot_status(make_slot(index), {SlotState::kStable, SlotEpoch{1}, kFirstId});
    }
    initial_effects_ = first_.get_open_effects();
    first_.seal_batch();
  }

  void add_batch(ShardId shard_id, const Change& change) {
    Keyspace& keyspace = shard_id == kFirstId ? first_ : second_;
    change(keyspace, shard_id == kFirstId ? first_jobs_ : second_jobs_);
    history_.emplace_back(shard_id, keyspace.get_open_effects());
    keyspace.seal_batch();
  }

  void add_transaction(bool is_commit = true) {
    const TransactionId id{5};
    const OutcomeSequence sequence{1};
    add_batch(kFirstId, [&](Keyspace& keyspace, JobTable&) {
      keyspace.change_transactions({PrepareRecord{.id = id, .decider_id = kSecondId}});
    });
    add_batch(kSecondId, [&](Keyspace& keyspace, JobTable&) {
      keyspace.change_transactions({OutboxAppend{kFirstId, {sequence, id, is_commit}}});
    });
    add_batch(kFirstId, [&](Keyspace& keyspace, JobTable&) {
      keyspace.change_transactions({PrepareRemoval{id}});
      keyspace.change_transactions({InboxAdvance{kSecondId, sequence}});
    });
    add_batch(kSecondId, [&](Keyspace& keyspace, JobTable&) {
      keyspace.change_transactions({OutboxTrim{kFirstId, sequence}});
    });
  }

  void add_handoff() {
    const SlotSet slots{{{kMovedSlot, kMovedSlot}}};
    const JobNumber number{1};
    const MigrationId id{9};
    const SlotEpoch epoch{2};
    second_jobs_.incoming.store_record({.number = number,
                                        .id = id,
                                        .slots = slots,
                                        .peer_shard_id = kFirstId,
                                        .state = TargetState::kPrepared,
                                        .epoch = epoch});
    second_initial_effects_ = second_.get_open_effects();
    second_.seal_batch();
    add_batch(kFirstId, [&](Keyspace& keyspace, JobTable& jobs) {
      keyspace.set_slot_status(kMovedSlot, {SlotState::kAbsent, epoch, kSecondId});
      jobs.outgoing.store_record({.number = number,
                                  .id = id,
                                  .slots = slots,
                                  .peer_shard_id = kSecondId,
                                  .state = SourceState::kDecided,
                                  .epoch = epoch,
                                  .has_retained_keys = true});
    });
    add_batch(kSecondId, [&](Keyspace& keyspace, JobTable& jobs) {
      keyspace.set_slot_status(kMovedSlot, {SlotState::kStable, epoch, kSecondId});
      jobs.incoming.erase_record(number);
    });
    add_batch(kFirstId, [&](Keyspace&, JobTable& jobs) {
      jobs.add_to_history(EndedMigration{.id = id, .slots = slots, .is_outgoing = true});
      jobs.outgoing.erase_record(number);
    });
  }

  // Omits the batch at `end_index` and the later ones of its shard. The other shard has all of its
  // batches, and with `is_other_fixed` they are part of its initial state.
  Status compute_cut(size_t end_index, bool is_other_fixed = false) {
    for (const ShardId shard_id : {kFirstId, kSecondId}) {
      states_[shard_id] = std::make_unique<Keyspace>(/*hash_seed=*/0);
      timelines_[shard_id] = {.has_recovered = has_recovered_,
                              .earlier_prepare_ids = earlier_prepare_ids_};
      SLOTKV_RETURN_IF_ERROR(states_[shard_id]->apply_effects(
          shard_id == kFirstId ? initial_effects_ : second_initial_effects_));
    }
    for (size_t index = 0; index < history_.size(); ++index) {
      const auto& [shard_id, effects] = history_[index];
      const bool is_other = shard_id != history_[end_index].first;
      if (is_other && is_other_fixed) {
        SLOTKV_RETURN_IF_ERROR(states_[shard_id]->apply_effects(effects));
      } else if (is_other || index < end_index) {
        timelines_[shard_id].batches.push_back({effects, /*end_offset=*/index + 1});
      }
    }
    return advance_to_causal_cut(timelines_, states_, /*removed_shard_ids=*/{});
  }

  // Returns the offset of `shard_id` in a cut from which the other shard is absent.
  uint64_t compute_offset_without_peer(ShardId shard_id,
                                       const std::set<ShardId>& removed_shard_ids = {}) {
    ControlStates states;
    states[shard_id] = std::make_unique<Keyspace>(/*hash_seed=*/0);
    std::map<ShardId, ShardTimeline> timelines;
    for (size_t index = 0; index < history_.size(); ++index) {
      if (history_[index].first == shard_id) {
        timelines[shard_id].batches.push_back({history_[index].second, /*end_offset=*/index + 1});
      }
    }
    EXPECT_TRUE(advance_to_causal_cut(timelines, states, removed_shard_ids));
    return timelines[shard_id].offset;
  }

  void check_all_cuts() {
    for (size_t end_index = 0; end_index < history_.size(); ++end_index) {
      SCOPED_TRACE(end_index);
      ASSERT_TRUE(compute_cut(end_index));
      EXPECT_EQ(std::max(timelines_[kFirstId].offset, timelines_[kSecondId].offset), end_index);
    }
  }

  Keyspace first_{/*hash_seed=*/1};
  Keyspace second_{/*hash_seed=*/2};
  JobTable first_jobs_{first_};
  JobTable second_jobs_{second_};
  std::string initial_effects_;
  std::string second_initial_effects_;
  std::vector<std::pair<ShardId, std::string>> history_;
  bool has_recovered_ = false;
  std::deque<TransactionId> earlier_prepare_ids_;
  std::map<ShardId, ShardTimeline> timelines_;
  ControlStates states_;
};

TEST_F(CausalCutTest, EachStepOfATransactionNeedsTheOneBefore) {
  add_transaction();
  check_all_cuts();
}

TEST_F(CausalCutTest, DecisionNeedsThePrepareOfAParticipantThatHasOnlyRead) {
  add_transaction(/*is_commit=*/false);
  check_all_cuts();
}

TEST_F(CausalCutTest, TransactionWithAnAbsentShardIsLeftOutUnlessThatWasRemoved) {
  add_transaction();

  EXPECT_EQ(compute_offset_without_peer(kFirstId), 1);
  EXPECT_EQ(compute_offset_without_peer(kSecondId), 0);
  EXPECT_EQ(compute_offset_without_peer(kFirstId, {kSecondId}), 3);
  EXPECT_EQ(compute_offset_without_peer(kSecondId, {kFirstId}), 4);
}

TEST_F(CausalCutTest, DecisionThatHasReadAnAbsentShardIsLeftOut) {
  add_transaction(/*is_commit=*/false);

  EXPECT_EQ(compute_offset_without_peer(kSecondId), 0);
}

TEST_F(CausalCutTest, ReleasedPrepareDoesNotBlockItsOutcome) {
  const TransactionId id{5};
  add_batch(kFirstId, [&](Keyspace& keyspace, JobTable&) {
    keyspace.change_transactions({PrepareRecord{.id = id, .decider_id = kSecondId}});
    keyspace.change_transactions({PrepareRemoval{id}});
  });
  add_batch(kSecondId, [&](Keyspace& keyspace, JobTable&) {
    keyspace.change_transactions({OutboxAppend{kFirstId, {OutcomeSequence{1}, id}}});
  });
  add_batch(kFirstId, [](Keyspace&, JobTable&) {});

  ASSERT_TRUE(compute_cut(/*end_index=*/2));
  EXPECT_EQ(timelines_[kSecondId].offset, 2);

  earlier_prepare_ids_ = {id};
  ASSERT_TRUE(compute_cut(/*end_index=*/0));
  EXPECT_EQ(timelines_[kSecondId].offset, 2);
}

TEST_F(CausalCutTest, AppliedOutcomeProvesThatItsPreparePrecedesTheBatches) {
  add_batch(kSecondId, [&](Keyspace& keyspace, JobTable&) {
    keyspace.change_transactions({OutboxAppend{kFirstId, {OutcomeSequence{1}, TransactionId{5}}}});
  });
  add_batch(kFirstId, [&](Keyspace& keyspace, JobTable&) {
    keyspace.change_transactions({InboxAdvance{kSecondId, OutcomeSequence{1}}});
  });
  add_batch(kFirstId, [](Keyspace&, JobTable&) {});

  ASSERT_TRUE(compute_cut(/*end_index=*/1));
  EXPECT_EQ(timelines_[kSecondId].offset, 0);
  ASSERT_TRUE(compute_cut(/*end_index=*/2));
  EXPECT_EQ(timelines_[kSecondId].offset, 1);
  EXPECT_EQ(timelines_[kFirstId].offset, 2);
}

TEST_F(CausalCutTest, CopyWithADecisionNeedsThePrepareOfAParticipantThatHasOnlyRead) {
  add_transaction(/*is_commit=*/false);
  history_.resize(2);

  EXPECT_FALSE(compute_cut(/*end_index=*/0, /*is_other_fixed=*/true));
}

TEST_F(CausalCutTest, EachStepOfAHandoffNeedsTheOneBefore) {
  add_handoff();
  check_all_cuts();
}

TEST_F(CausalCutTest, SlotInAHandoffComesFromTheRetainedKeys) {
  add_handoff();
  ASSERT_TRUE(compute_cut(/*end_index=*/1));
  ClusterCut cut{{kFirstId, {}}, {kSecondId, {}}};
  std::set<ShardId> absent_shard_ids;

  ASSERT_TRUE(assign_cut_slots(states_, {}, cut, absent_shard_ids));

  EXPECT_EQ(cut[kFirstId].staged_slots.at(kMovedSlot), get_retained_id(JobNumber{1}));
  states_.erase(kSecondId);
  cut.erase(kSecondId);
  EXPECT_FALSE(assign_cut_slots(states_, {}, cut, absent_shard_ids));
}

TEST_F(CausalCutTest, DependencyOfAnInitialStateFailsUnlessARecoveryHasLostIt) {
  add_transaction();
  add_handoff();
  for (const size_t end_index : {0, 1, 2, 4}) {
    SCOPED_TRACE(end_index);
    has_recovered_ = false;
    EXPECT_FALSE(compute_cut(end_index, /*is_other_fixed=*/true));
    has_recovered_ = true;
    EXPECT_TRUE(compute_cut(end_index, /*is_other_fixed=*/true));
  }
}

}  // namespace
}  // namespace slotkv::cli
