#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "support/temporary_directory.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

thread_local std::vector<std::filesystem::path> synced_paths;

TEST(DirectorySyncTest, FirstUseSyncsTheAncestorsOfAnExistingDirectory) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = std::filesystem::canonical(directory.get_path());
  std::filesystem::create_directories(root / "node/data");

  ASSERT_TRUE(open_posix_file_system(root / "node/data"));

  EXPECT_THAT(synced_paths, testing::IsSupersetOf({root / "node", root}));
}

}  // namespace
}  // namespace slotkv

// Replaces the C library's function in this program.
extern "C" int fsync(int fd) {
  std::error_code ignored;
  slotkv::synced_paths.push_back(
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored));
  return static_cast<int>(::syscall(SYS_fsync, fd));
}
