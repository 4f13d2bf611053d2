#include "cli/cluster/status_report.h"

#include <gmock/gmock.h>

#include "cli/cluster/placement.h"

namespace slotkv::cli {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::MatchesRegex;
using testing::StartsWith;

// 360 nodes on 30 hosts. The hosts h10, h11 and h12 share 12 shards.
class StatusReportTest : public testing::Test {
 protected:
  StatusReportTest() {
    std::vector<NodeRecord> nodes;
    nodes.reserve(360);
    for (uint16_t index = 0; index < 360; ++index) {
      nodes.push_back({.id = {index + 1U},
                       .address = {format_text("h{}", 10 + index / 12), index},
                       .profile = {format_text("z{}", index / 12 % 3)}});
    }
    Random random(1);
    snapshot.map = plan_cluster(nodes, random);
    for (const auto& [id, slots] : snapshot.map.group_slots_by_owner()) {
      const ShardRecord& shard = *snapshot.map.find_shard(id);
      for (const NodeRecord& node : shard.nodes) {
        snapshot.states[node.id] =
            NodeState{.id = node.id,
                      .role = node.id == shard.primary_id ? NodeRole::kPrimary : NodeRole::kReplica,
                      .owned_slots = slots};
        snapshot.states[node.id]->format_version = kLatestFormatVersion;
        snapshot.states[node.id]->map_digest = snapshot.map.get_digest().format_root();
      }
    }
  }

  void stop_host(std::string_view host) {
    for (const NodeRecord& node : snapshot.map.list_members()) {
      if (node.get_host() == host) {
        snapshot.states[node.id] = make_error("{}: refused", format_address(node.address));
      }
    }
  }

  ClusterSnapshot snapshot;
};

TEST_F(StatusReportTest, SummarizesAHealthyClusterInAFewLines) {
  const ReportLines lines = format_summary(snapshot, /*is_verbose=*/false);
  EXPECT_THAT(lines[0], StartsWith("120 shards: 0 stopped, 0 degraded"));
  EXPECT_THAT(lines, Contains(MatchesRegex("z0 +10 +120 +120 +40 +0 +ok")));
  EXPECT_THAT(lines, Contains("30 hosts are ok, with 4 to 4 primaries each."));
  EXPECT_LE(lines.size(), 10);
  EXPECT_GT(format_summary(snapshot, /*is_verbose=*/true).size(), 30);
}

TEST_F(StatusReportTest, NamesEachFullDiskBeforeTheProblemsThatItCauses) {
  for (const NodeRecord& node : snapshot.map.list_members()) {
    NodeState& state = *snapshot.states.at(node.id);
    state.role = NodeRole::kUnavailable;
    if (node.get_host() == "h11") {
      state.problems = {"log writes fail: cannot write wal-1: No space left on device"};
    } else if (node.get_host() == "h12") {
      state.problems = {"the disk has less free space than min-free-disk-space=1"};
    }
  }
  const ReportLines lines = format_health(snapshot, find_problems(snapshot), /*is_verbose=*/false);
  EXPECT_THAT(lines[0], MatchesRegex("DISK FULL: host h11 .* 12 of its nodes, .* on device"));
  EXPECT_THAT(lines[1], MatchesRegex("DISK FULL: host h12 .* 12 of its nodes, .*space=1"));
  EXPECT_THAT(lines[2], StartsWith("Problem: "));
}

TEST_F(StatusReportTest, ListsStoppedShardsFirstAndADeadHostOnce) {
  stop_host("h11");
  const ReportLines lines = format_summary(snapshot, /*is_verbose=*/false);
  EXPECT_THAT(lines[0], StartsWith("120 shards: 4 stopped, 8 degraded"));
  EXPECT_THAT(ReportLines(&lines[1], &lines[5]), testing::Each(StartsWith("STOPPED: shard")));
  EXPECT_THAT(lines, Contains(MatchesRegex("h11 +z1 +12 +0 +0 +0 +down")));
  EXPECT_THAT(format_health(snapshot, find_problems(snapshot), /*is_verbose=*/false),
              ElementsAre("Problem: host h11: none of its 12 nodes answers"));
}

}  // namespace
}  // namespace slotkv::cli
