#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "util/random.h"
#include "wal/file_system.h"
#include "wal/marker_store.h"

namespace slotkv {

struct DiskFaults {
  bool is_full = false;          // Creating or extending a file fails.
  double error_probability = 0;  // Of each write, sync and directory operation.
  // How many of the next syncs of a file fail, and write none of its dirty blocks.
  size_t failing_sync_count = 0;
  bool evicts_after_failed_sync = false;  // Those blocks then lose their contents at once.
  // How many more of these operations succeed. All later ones fail, as if the process had died.
  uint64_t remaining_operation_count = UINT64_MAX;
};

// A deterministic disk with a page cache, with every failure that wal/file_system.h allows.
// A copy is an independent disk, such as an old one to restore later. Destroy the DataDirectory
// that uses it before assigning to it or calling lose_power. Not thread-safe.
class MemoryFileSystem final : public FileSystem {
 public:
  // Much smaller than a sector, so that short records tear too.
  static constexpr size_t kBlockBytes = 32;

  explicit MemoryFileSystem(uint64_t random_seed) : random_(random_seed) {}

  Result<std::vector<std::string>> list_names() override;
  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override;
  Status rename_file(const std::string& name, const std::string& new_name) override;
  Status remove_file(const std::string& name) override;
  Status sync_directory() override;
  Status move_to_subdirectory(const std::string& name, const std::string& subdirectory) override;

  DiskFaults& get_faults() { return faults_; }
  // Keeps a random subset of the unsynced blocks and directory operations.
  void lose_power();
  // Changes one random byte, which may be unused, of one random file outside the subdirectories.
  void corrupt_random_byte();

  // These bypass the faults. A path is a name or "subdirectory/name".
  std::vector<std::string> list_paths() const;
  const std::string& get_contents(const std::string& path) const;
  // Creates or replaces the file durably.
  void set_contents(const std::string& path, const std::string& contents);
  uint64_t count_used_bytes() const;

 private:
  class MemoryFile;

  struct ByteRange {
    size_t begin = 0;
    size_t end = 0;
  };
  struct Inode {
    std::string cached;
    std::string durable;
    std::vector<ByteRange> dirty_ranges;
  };
  // Removes `old_name` and binds `new_name`, either of which may be empty, in one step.
  struct DirectoryOperation {
    std::string old_name;
    std::string new_name;
    uint64_t inode_number = 0;
  };
  using Directory = std::map<std::string, uint64_t>;

  static void apply_operation(const DirectoryOperation& operation, Directory& directory);
  Status inject_fault();
  Status change_directory(DirectoryOperation operation);
  void commit_directory();
  double draw_survival_probability();
  // Writes each dirty block with `probability`, and marks all of them clean.
  void write_back_blocks(Inode& inode, double probability);

  Random random_;
  DiskFaults faults_;
  std::map<uint64_t, Inode> inodes_;
  uint64_t next_inode_number_ = 1;
  Directory directory_;
  Directory durable_directory_;
  std::vector<DirectoryOperation> unsynced_operations_;
};

// A marker on tmpfs. A reboot clears it.
class MemoryMarkerStore final : public MarkerStore {
 public:
  Result<std::optional<Marker>> read_marker() override { return marker_; }
  Status write_marker(const Marker& marker) override {
    marker_ = marker;
    return {};
  }
  Status remove_marker() override {
    marker_.reset();
    return {};
  }

  void lose_power() { marker_.reset(); }

 private:
  std::optional<Marker> marker_;
};

}  // namespace slotkv
