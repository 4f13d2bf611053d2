#include "wal/posix_file_system.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/temporary_directory.h"
#include "util/byte_size.h"
#include "util/random.h"

namespace slotkv {
namespace {

using testing::ElementsAre;

TEST(PosixFileSystemTest, CreatesDirectoryAndLocksItUntilClosed) {
  const TemporaryDirectory parent;
  const std::string path = parent.get_path() + "/nested/data/";
  {
    const auto file_system = open_posix_file_system(path);
    ASSERT_TRUE(file_system);
    EXPECT_EQ(open_posix_file_system(path).get_error().message,
              "data directory " + path + " is locked by another process");
  }
  EXPECT_TRUE(open_posix_file_system(path));
}

TEST(PosixFileSystemTest, MovesFileToNewSubdirectory) {
  const TemporaryDirectory directory;
  directory.write_file("file", "contents");
  const std::unique_ptr<FileSystem> file_system = *open_posix_file_system(directory.get_path());
  ASSERT_TRUE(file_system->move_to_subdirectory("file", "saved"));
  EXPECT_THAT(*file_system->list_names(), ElementsAre("saved"));
  EXPECT_EQ(std::filesystem::file_size(directory.get_path() + "/saved/file"), 8);
}

class PosixWriteTest : public testing::TestWithParam<OpenOptions> {};

TEST_P(PosixWriteTest, KeepsBytesBeforeUnalignedAppendsAndRewrites) {
  constexpr uint64_t kSeed = 1;
  constexpr auto kSizes = std::to_array<size_t>({0, 1, 4095, 4096, 4097, 512 * kKiB, 2 * kMiB});
  Random random(kSeed);
  const TemporaryDirectory directory;
  const std::unique_ptr<FileSystem> file_system = *open_posix_file_system(directory.get_path());
  const std::unique_ptr<File> file = *file_system->open_file("file", GetParam());

  std::string expected = "header";
  ASSERT_TRUE(file->write_header_durably(expected));
  for (char step = 1; step < 40; ++step) {
    if (random.draw_boolean(0.3)) {
      expected.resize(random.draw_below(expected.size()));
    }
    const size_t offset = expected.size();
    const std::string large_part(kSizes[random.draw_below(kSizes.size())], step);
    std::vector<std::string_view> parts(step % 5 == 0 ? 2000 : 0, "abc");  // More than IOV_MAX.
    parts.emplace_back(large_part);
    for (const std::string_view part : parts) {
      expected += part;
    }
    ASSERT_TRUE(file->write_parts_at(offset, parts));
    ByteBuffer contents;
    ASSERT_TRUE(read_durable_file(*file_system, "file", contents));
    ASSERT_TRUE(contents.get_view().starts_with(expected)) << "seed=" << kSeed << " step=" << +step;
  }
}

INSTANTIATE_TEST_SUITE_P(Modes, PosixWriteTest,
                         testing::Values(OpenOptions{.should_create = true},
                                         OpenOptions{.should_create = true, .is_direct = true},
                                         OpenOptions{.should_create = true,
                                                     .is_sequential = true}));

// Each read of the unmapped address 0 fails with EIO, as that of an unreadable sector does.
TEST(UnreadableFileTest, RepeatedReadErrorIsCorruption) {
  const auto directory = open_posix_directory("/proc/self", DirectoryAccess::kUnlocked);
  const Result<std::unique_ptr<File>> file = (*directory)->open_file("mem", {});
  ASSERT_TRUE(file);
  std::string bytes(8, 'x');
  const Status status = (*file)->read_at(0, bytes);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.get_error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace slotkv
