// A learner returns with an empty disk during a replacement.

#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

using ReturningLearnerTest = ShardFixture;

// The empty `spare` must not store the term of a forced recovery that `primary` loses in a crash. A
// shard with a new recovery epoch answers CLUSTERDOWN until it has a slot plan.
TEST_F(ReturningLearnerTest, TermOfALostRecoveryDoesNotSpread) {
  const NodeId learner_id = spare.get_id();
  spare.kill_process();
  ASSERT_EQ(send_request(primary, &ReplicatedLog::replace_member, other_replica.get_id(),
                         learner_id, spare.get_address()),
            "OK");
  shard.run_for(1s);
  const NodeId stopped_id = other_replica.get_id();
  other_replica.kill_process();
  reboot_node(replica);
  shard.run_for(4s);

  // `replica` answers the learner only after its stall, which delays the learner's floor.
  replica.stall_disk(1300ms);
  spare.start_process();
  ASSERT_EQ(send_request(primary, &ReplicatedLog::force_recovery,
                         ForcedRecovery{.running_ids = {stopped_id}, .is_fenced = false}),
            "OK");
  shard.run_for(1s);
  primary.stall_disk(2s);
  ASSERT_EQ(
      send_request(primary, &ReplicatedLog::force_recovery, ForcedRecovery{.is_fenced = false}),
      "OK");
  shard.run_for(1300ms);
  primary.kill_process();
  spare.kill_process();
  shard.run_for(1s);
  primary.start_process();
  other_replica.start_process();
  shard.wait_for_primary();
  shard.commit_writes(1);
  const RecoveryEpoch old_epoch = primary.get_log().get_recovery_epoch();

  spare.start_process();
  shard.run_for(20s);

  EXPECT_EQ(primary.get_log().get_recovery_epoch(), old_epoch);
}

// An operator reads the ID of the emptied `spare` just before it adopts its former one.
TEST_F(ReturningLearnerTest, RepeatedReplacementWithATransientIdKeepsTheLearner) {
  const NodeId learner_id = spare.get_id();
  const NodeId old_id = other_replica.get_id();
  // The learner is not promoted without these replies.
  shard.set_message_filter([&](const auto& sender, const auto&, const auto& message, auto) {
    return &sender != &spare || !has_message_body<AppendReply>(message) ||
           spare.get_log().get_commit_index() == LogIndex{};
  });
  ASSERT_EQ(send_request(primary, &ReplicatedLog::replace_member, old_id, learner_id,
                         spare.get_address()),
            "OK");
  shard.run_for(1s);
  restart_with_empty_disk(spare);
  const NodeId transient_id = spare.get_id();
  ASSERT_NE(transient_id, learner_id);
  ASSERT_TRUE(shard.run_until([&] { return spare.get_id() == learner_id; }));
  shard.run_for(1s);

  ASSERT_EQ(send_request(primary, &ReplicatedLog::replace_member, old_id, transient_id,
                         spare.get_address()),
            "OK");
  shard.set_message_filter({});
  shard.run_for(20s);

  EXPECT_TRUE(primary.get_log().get_committed_membership().has_voter(spare.get_id()));
}

}  // namespace
}  // namespace slotkv
