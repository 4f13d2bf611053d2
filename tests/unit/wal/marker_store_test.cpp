#include "wal/marker_store.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "support/temporary_directory.h"

namespace slotkv {
namespace {

namespace fs = std::filesystem;

constexpr Marker kOldMarker{1, 2, 3};
constexpr Marker kNewMarker{1, 2, 4};

class MarkerStoreTest : public testing::Test {
 protected:
  MarkerStoreTest() { fs::create_directory(marker_path); }
  void SetUp() override { ASSERT_TRUE(open_store()->write_marker(kOldMarker)); }
  void TearDown() override { EXPECT_TRUE(open_store()->remove_marker()); }

  // The temporary path is the host, so that concurrent tests use different segments.
  std::unique_ptr<MarkerStore> open_store(const std::string& data_suffix = "") const {
    return *open_marker_store(marker_path, root.get_path() + data_suffix, {root.get_path(), 1});
  }

  const TemporaryDirectory root;
  const std::string marker_path = root.get_path() + "/markers";
  const std::string copy_path = root.get_path() + "/copy";
};

TEST_F(MarkerStoreTest, SurvivesReopeningUnderAnotherPathOfSameDirectory) {
  EXPECT_EQ(*open_store("/./")->read_marker(), kOldMarker);
  EXPECT_EQ(*open_store("/markers")->read_marker(), std::nullopt);
  ASSERT_TRUE(open_store()->remove_marker());
  EXPECT_TRUE(fs::is_empty(marker_path));
}

TEST_F(MarkerStoreTest, DeletingTheFileEqualsAReboot) {
  fs::remove(fs::directory_iterator(marker_path)->path());
  EXPECT_EQ(*open_store()->read_marker(), std::nullopt);
}

TEST_F(MarkerStoreTest, FileWithoutItsSegmentIsNoMarker) {
  fs::copy(marker_path, copy_path);
  ASSERT_TRUE(open_store()->remove_marker());
  fs::copy(copy_path, marker_path);
  EXPECT_EQ(*open_store()->read_marker(), std::nullopt);
}

TEST_F(MarkerStoreTest, RestoredFileDoesNotRestoreTheMarker) {
  fs::rename(marker_path, copy_path);  // Keeps the file's inode and all its timestamps.
  fs::create_directory(marker_path);
  ASSERT_TRUE(open_store()->write_marker(kNewMarker));
  fs::remove_all(marker_path);
  fs::rename(copy_path, marker_path);
  EXPECT_EQ(*open_store()->read_marker(), kNewMarker);
}

TEST_F(MarkerStoreTest, RunFromAnotherDataDirectoryInvalidatesTheMarker) {
  fs::create_directory(copy_path);
  ASSERT_TRUE(open_store("/copy")->write_marker(kNewMarker));
  EXPECT_EQ(*open_store()->read_marker(), std::nullopt);
}

}  // namespace
}  // namespace slotkv
