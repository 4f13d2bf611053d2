#include <gtest/gtest.h>

#include "cli/backup/checked_file.h"
#include "cli/mirror/command_groups.h"
#include "cli/mirror/redis_limits.h"
#include "cli/mirror/target_checks.h"

namespace slotkv::cli {
namespace {

constexpr uint64_t kPosition = uint64_t{7} << ShardPosition::kAttemptBitCount;

MirrorState make_mirror_state(MirrorStage stage) {
  return {.stage = stage,
          .target_identity = "history;",
          .has_fence_owner = true,
          .position_number = 7,
          .shard_positions = {{ShardId{1}, kPosition}}};
}

TargetIdentity make_target_identity(size_t fenced_count, size_t owned_count,
                                    uint64_t position = kPosition) {
  return {.data_history = "history;",
          .shard_positions = {{ShardId{1}, position}},
          .legacy_generation = "3",
          .primary_count = 2,
          .fenced_count = fenced_count,
          .owned_count = owned_count};
}

TEST(TargetChecksTest, EachStageAcceptsOnlyItsOwnFence) {
  for (size_t fenced_count = 0; fenced_count <= 2; ++fenced_count) {
    for (size_t owned_count = 0; owned_count <= fenced_count; ++owned_count) {
      const auto is_promotable = [&](MirrorStage stage) {
        return static_cast<bool>(check_promotable(make_mirror_state(stage),
                                                  make_target_identity(fenced_count, owned_count)));
      };
      EXPECT_EQ(is_promotable(MirrorStage::kFollowing), owned_count == 2);
      EXPECT_EQ(is_promotable(MirrorStage::kPromoting), owned_count == fenced_count);
      EXPECT_EQ(is_promotable(MirrorStage::kPromoted), fenced_count == 0);
    }
  }
}

TEST(TargetChecksTest, TargetMustHaveThePositionOfTheDirectory) {
  const MirrorState state = make_mirror_state(MirrorStage::kFollowing);
  EXPECT_FALSE(check_promotable(state, make_target_identity(2, 2, kPosition - 1)));
  EXPECT_TRUE(check_promotable(state, make_target_identity(2, 2, kPosition + 1)));
  EXPECT_FALSE(check_promotable(state, make_target_identity(2, 2, 2 * kPosition)));
  EXPECT_TRUE(check_promotable(state, make_target_identity(2, 2, 2 * kPosition),
                               /*is_mirror_running=*/true));
  EXPECT_FALSE(check_promotable(make_mirror_state(MirrorStage::kPromoting),
                                make_target_identity(0, 0, kPosition - 1)));
}

TEST(TargetChecksTest, LegacyStateNeedsItsGeneration) {
  for (const MirrorStage stage : {MirrorStage::kFollowing, MirrorStage::kPromoting}) {
    MirrorState state{.stage = stage, .target_identity = "history;3"};
    EXPECT_TRUE(check_promotable(state, make_target_identity(2, 0)));
    state.target_identity = "history;2";
    EXPECT_FALSE(check_promotable(state, make_target_identity(2, 0)));
  }
}

TEST(MirrorStateTest, ReadsAStateThatEndsAfterTheFencedServers) {
  const std::filesystem::path directory = testing::TempDir() + "mirror-" + std::to_string(getpid());
  std::filesystem::create_directories(directory);
  std::string body = encode_value(make_mirror_state(MirrorStage::kPromoting));
  body.resize(body.size() - 3);
  ByteBuffer bytes;
  bytes.append("SKVMIRR1");
  append_fixed(bytes, compute_crc32c(body));
  std::ofstream(directory / "mirror-state") << bytes.get_view() << body;

  const Result<std::optional<MirrorState>> state = read_mirror_state(directory);

  std::filesystem::remove_all(directory);
  ASSERT_TRUE(state && *state);
  EXPECT_TRUE(have_equal_encodings(**state, make_mirror_state(MirrorStage::kPromoting)));
}

TEST(RedisLimitsTest, DependOnTheRelease) {
  const auto compute_limits = [](std::string_view field) {
    TargetLimits limits;
    apply_version_limits(format_text("# Server\r\n{}\r\n", field), {{kAllSlots}}, limits);
    return limits;
  };
  for (const char* field :
       {"redis_version:8.8.4", "redis_version:8.10.0", "valkey_version:9.1.2"}) {
    EXPECT_FALSE(compute_limits(field).compact_slots.is_empty()) << field;
  }
  for (const char* field : {"redis_version:7.2.0", "redis_version:8.8.5", "redis_version:8.10.4",
                            "valkey_version:9.0.3", "valkey_version:9.1.3"}) {
    EXPECT_TRUE(compute_limits(field).compact_slots.is_empty()) << field;
  }
  EXPECT_TRUE(compute_limits("redis_version:7.4.0").has_field_deadlines);
  EXPECT_FALSE(compute_limits("valkey_version:8.1.0").has_field_deadlines);
}

TEST(CommandGroupsTest, NoScopeSplitsAKey) {
  const client::Command large{"RPUSH", "large", std::string(kMaxSlotGroupBytes, 'x')};
  const client::Command first{"DEL", "first"};
  const client::Command second{"DEL", "second"};
  const std::vector<SlotCommand> commands{{Slot{0}, &first},
                                          {Slot{0}, &second},
                                          {Slot{1}, &large},
                                          {Slot{1}, &large},
                                          {Slot{1}, &first}};
  const auto list_group_sizes = [&](GroupScope scope) {
    std::vector<CommandGroup> groups;
    split_commands(commands, scope, groups);
    std::vector<size_t> sizes;
    std::ranges::transform(groups, std::back_inserter(sizes), std::ranges::size);
    return sizes;
  };
  EXPECT_EQ(list_group_sizes(GroupScope::kShard), (std::vector<size_t>{4, 1}));
  EXPECT_EQ(list_group_sizes(GroupScope::kSlot), (std::vector<size_t>{2, 2, 1}));
  EXPECT_EQ(list_group_sizes(GroupScope::kKey), (std::vector<size_t>{1, 1, 2, 1}));
}

}  // namespace
}  // namespace slotkv::cli
