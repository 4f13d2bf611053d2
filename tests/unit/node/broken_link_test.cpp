// A handoff while one link between two nodes is broken.

#include "transfer/transfer_manager.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

constexpr Slot kSlot{1};
constexpr size_t kKeyCount = 20;

// A pair of indexes into the source's members, followed by the target's.
using Link = std::pair<size_t, size_t>;
constexpr size_t kSourcePrimary = 0;
constexpr size_t kTargetPrimary = 3;

// Moves kSlot from the first shard to the second.
class Handoff {
 public:
  Handoff(std::vector<Link> links, uint64_t random_seed, size_t value_bytes = 100)
      : cluster({.shard_count = 2, .random_seed = random_seed}), links_(std::move(links)) {
    for (size_t index = 0; index < kKeyCount; ++index) {
      source.run_command({"SET", key_ + std::to_string(index), std::string(value_bytes, 'v')});
    }
  }

  Machine& get_machine(size_t index) const {
    return *cluster.get_shards()[index / 3].machines[index % 3];
  }
  std::string format_node_id(size_t index) const {
    return format_identifier(get_machine(index).get_services().log.get_node_id());
  }
  Command make_migrate_command() const {
    return {
        "CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE", format_node_id(kTargetPrimary)};
  }
  Command make_setslot_command(const std::string& step, size_t node_index) const {
    return {"CLUSTER", "SETSLOT", "1", step, format_node_id(node_index)};
  }

  void cut_links() {
    for (const auto& [sender, recipient] : links_) {
      cluster.get_network().cut_link(get_machine(sender), get_machine(recipient));
    }
    cut_time_ = world.get_elapsed();
  }

  // Writes on the source until it redirects. Expects that the target then serves, and that both
  // have ended the job within a second of the cut.
  void expect_completion(size_t imported_key_count = 0) {
    BlockingClient writer = cluster.connect_to(get_machine(kSourcePrimary));
    size_t write_count = 0;
    std::string reply;
    while ((reply = writer.run_command({"INCR", key_})) == std::to_string(write_count + 1)) {
      ASSERT_LT(world.get_elapsed() - cut_time_, 1s);
      ++write_count;
      world.run_for(5ms);
    }
    ASSERT_EQ(reply, format_text("-MOVED 1 {}:7000", get_machine(kTargetPrimary).get_name()));
    BlockingClient redirected = cluster.connect_to(get_machine(kTargetPrimary));
    ASSERT_EQ(redirected.run_command({"INCR", key_}), std::to_string(write_count + 1));
    EXPECT_EQ(redirected.run_command({"DBSIZE"}),
              std::to_string(kKeyCount + 1 + imported_key_count));
    const TransferManager& transfers = get_machine(kSourcePrimary).get_services().transfers;
    EXPECT_TRUE(world.run_until([&] { return !transfers.has_unfinished_jobs(); }, 1s));
    EXPECT_LT(world.get_elapsed() - cut_time_, 1s);
    EXPECT_THAT(world.get_violations(), testing::IsEmpty());
  }

  Cluster cluster;
  World& world = cluster.get_world();
  BlockingClient source = cluster.connect_to(get_machine(kSourcePrimary));
  BlockingClient target = cluster.connect_to(get_machine(kTargetPrimary));

 private:
  std::vector<Link> links_;
  std::string key_ = get_hash_tag(kSlot);
  Duration cut_time_{};
};

class BrokenLinkTest : public testing::TestWithParam<std::vector<Link>> {
 protected:
  // The steps are shorter than a commit, and together cover an undisturbed handoff.
  static constexpr int kCutStepCount = 24;
  static constexpr Duration kCutStep = 700us;
};

INSTANTIATE_TEST_SUITE_P(Links, BrokenLinkTest,
                         testing::Values(std::vector<Link>{{kSourcePrimary, kTargetPrimary}},
                                         std::vector<Link>{{kTargetPrimary, kSourcePrimary}},
                                         std::vector<Link>{{kSourcePrimary, kTargetPrimary},
                                                           {kTargetPrimary, kSourcePrimary}}));

TEST_P(BrokenLinkTest, MigrationFinishesWheneverTheLinkBreaks) {
  for (int step = 0; step < kCutStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(format_text("step={}", step));
    Handoff handoff(GetParam(), step + 1);
    handoff.source.send_command(handoff.make_migrate_command());
    handoff.world.run_for(step * kCutStep);
    handoff.cut_links();
    handoff.expect_completion();
  }
}

TEST_P(BrokenLinkTest, ImportPullsItsSlotWheneverTheLinkBreaks) {
  for (int step = 0; step < kCutStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(format_text("step={}", step));
    Handoff handoff(GetParam(), step + 1);
    BlockingClient& client = handoff.target;
    ASSERT_EQ(client.run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "1", "1"}), "OK");
    ASSERT_EQ(client.run_command({"IMPORT", "APPLY", "job", "source", "1", "SET",
                                  get_hash_tag(kSlot) + "imported", "v"}),
              "OK");
    client.send_command({"IMPORT", "COMMIT", "job", "1"});
    handoff.world.run_for(step * kCutStep);
    handoff.cut_links();
    handoff.expect_completion(/*imported_key_count=*/1);
    EXPECT_EQ(client.receive_text(), "OK");
  }
}

TEST_P(BrokenLinkTest, SetslotStepsFinishWhicheverFollowsTheCut) {
  for (size_t scenario = 0; scenario < 6; ++scenario) {
    SCOPED_TRACE(format_text("scenario={}", scenario));
    Handoff handoff(GetParam(), scenario + 1);
    const std::vector<std::pair<BlockingClient*, Command>> steps = {
        {&handoff.target, handoff.make_setslot_command("IMPORTING", kSourcePrimary)},
        {&handoff.source, handoff.make_setslot_command("MIGRATING", kTargetPrimary)},
        {scenario < 3 ? &handoff.source : &handoff.target,
         handoff.make_setslot_command("NODE", kTargetPrimary)}};
    for (size_t index = 0; index < steps.size(); ++index) {
      if (index == scenario % 3) {
        handoff.world.run_for(2s);
        handoff.cut_links();
      }
      ASSERT_EQ(steps[index].first->run_command(steps[index].second), "OK");
    }
    handoff.expect_completion();
  }
}

TEST_P(BrokenLinkTest, CopyChangesItsRelayIfThatLinkBreaksToo) {
  for (const size_t replica_offset : {1, 2}) {
    Handoff handoff(GetParam(), replica_offset, /*value_bytes=*/500'000);
    handoff.cut_links();
    ASSERT_EQ(handoff.source.run_command(handoff.make_migrate_command()), "OK");
    const Keyspace& keyspace = handoff.get_machine(kTargetPrimary).get_services().keyspace;
    ASSERT_TRUE(
        handoff.world.run_until([&] { return keyspace.get_memory_usage().staged_bytes > 0; }, 1s));

    handoff.cut_links();
    handoff.cluster.get_network().cut_link(handoff.get_machine(kSourcePrimary),
                                           handoff.get_machine(kTargetPrimary + replica_offset));
    handoff.expect_completion();
  }
}

}  // namespace
}  // namespace slotkv::simulation
