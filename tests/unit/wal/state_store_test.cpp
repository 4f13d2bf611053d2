#include "wal/state_store.h"

#include <gtest/gtest.h>

#include "support/memory_file_system.h"
#include "util/recovery_epoch.h"

namespace slotkv {
namespace {

// State files that a server of format version 1 wrote, in hexadecimal.
constexpr std::string_view kUnverifiedFile =
    "534c4f544b565354010000002f8ae9993c0000000000000094e67fb107d7fac1a1c385f695160000cdaabbe187b6"
    "b984d801eedd839cbaf896a2c1010292b1e0b8febef3b01e0a756e76657269666965640000012c000004";
constexpr std::string_view kDamagedFile =
    "534c4f544b565354010000002f8ae9993800000000000000e46bf12f07abfa9db9d0bfacae730000cdaabbe187b6"
    "b984d80192b1e0b8febef3b01e0292b1e0b8febef3b01e0764616d616765640000012c000004";
constexpr std::string_view kRecoveredFile =
    "534c4f544b565354010000002f8ae99933000000000000004935f6d70babfa9db9d0bfacae730000cdaabbe187b6"
    "b984d80192b1e0b8febef3b01e84804092b1e0b8febef3b01e000000012c0000040000012c000004";
constexpr std::string_view kDiscardedFile =
    "534c4f544b565354010000002f8ae99984000000000000008bef1d2d06d3e5fc8c8ecaeacec90193e2f5e3cdad8a"
    "863e00cdaabbe187b6b984d801e0e68afef18993e8460292b1e0b8febef3b01e4a6469736361726465643a019da3"
    "9aba9582e0cbe20101cdaabbe187b6b984d8018480400192b1e0b8febef3b01e0192b1e0b8febef3b01e09313237"
    "2e302e302e31e839f88701010100000000012c000003";

std::string decode_hexadecimal(std::string_view text) {
  std::string bytes;
  for (size_t index = 0; index < text.size(); index += 2) {
    bytes += static_cast<char>(std::stoi(std::string(text.substr(index, 2)), nullptr, 16));
  }
  return bytes;
}

// Loads the file, writes it in the present format, and loads that.
HardState migrate_state_file(std::string_view hexadecimal) {
  MemoryFileSystem file_system(/*random_seed=*/1);
  file_system.set_contents("state-00000000", decode_hexadecimal(hexadecimal));
  StateStore<DirectoryState> store(file_system);
  EXPECT_TRUE(store.load_state());
  EXPECT_TRUE(store.write_state(store.get_state()));
  EXPECT_TRUE(store.load_state());
  EXPECT_EQ(store.get_state().legacy_start.segment_number, 1);
  return store.get_state().hard_state;
}

TEST(StateStoreTest, Version1RecoveryContinues) {
  EXPECT_EQ(migrate_state_file(kUnverifiedFile).lifecycle,
            MemberLifecycle(RecoveringMember{.is_damaged = false}));
  EXPECT_EQ(migrate_state_file(kDamagedFile).lifecycle,
            MemberLifecycle(RecoveringMember{.is_damaged = true}));
}

TEST(StateStoreTest, Version1ForcedRecoveryBeginsAnEpoch) {
  const HardState state = migrate_state_file(kRecoveredFile);
  EXPECT_TRUE(state.is_active());
  EXPECT_EQ(get_recovery_epoch(state.term.value), RecoveryEpoch{1});
}

TEST(StateStoreTest, Version1DiscardedNodeKeepsItsRemovalRecord) {
  const std::string file = decode_hexadecimal(kDiscardedFile);
  const std::string prefix = "discarded:";
  const DiscardedMember expected{file.substr(file.find(prefix) + prefix.size(), 64)};
  const HardState state = migrate_state_file(kDiscardedFile);
  EXPECT_EQ(state.lifecycle, MemberLifecycle(expected));
  EXPECT_EQ(get_recovery_epoch(state.term.value), RecoveryEpoch{0});
}

}  // namespace
}  // namespace slotkv
