#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "wal/checkpoint_file.h"
#include "wal/disk_request.h"
#include "wal/file_system.h"
#include "wal/segment_format.h"

namespace slotkv {

// The root of a data directory: the hard state, and which checkpoint and batches are current.
struct DirectoryState {
  uint64_t generation = 0;  // Counts the writes of this record.
  uint64_t run_id = 0;      // Drawn at each start.
  // The run ID in the marker that verified this start, or 0. The marker keeps it if the process
  // dies between writing this record and updating the marker.
  uint64_t verified_run_id = 0;
  bool is_damaged = false;  // Preserves DiskTrust::kDamaged until the next hard state is written.
  HardState hard_state;

  std::optional<CheckpointReference> checkpoint;
  // The log's batch count when the checkpoint was activated. A shorter log may contradict it.
  uint64_t checkpoint_batch_count = 0;
  LogCursor log_start;  // Its segment number is 0 until the first segment exists.
  // The batches that this run found at its start. They are synced, and all later ones have run_id.
  uint64_t inherited_batch_count = 0;

  static constexpr size_t kVersion1FieldCount = 9;
  SharedPartitionId shared_partition_id;  // See WriteLog.
};

// Keeps a DirectoryState in two files, which are overwritten one after the other. Unlike a rename,
// that needs neither free space nor a journal commit, and it survives the corruption of one file.
class StateStore {
 public:
  explicit StateStore(FileSystem& file_system) : file_system_(file_system) {}

  // `names` lists the directory. The state of a new directory has generation 0.
  Status load_state(std::span<const std::string> names);

  // The state of the last successful load or write.
  const DirectoryState& get_state() const { return state_; }
  // True after a failed write: the disk then holds either that write's state or an earlier one.
  bool is_indeterminate() const { return last_generation_ != state_.generation; }

  // Assigns the generation. Once this succeeds, no restart finds an earlier state.
  Status write_state(DirectoryState state);

 private:
  static constexpr size_t kCopyCount = 2;

  Result<DirectoryState> read_copy(size_t copy_index);
  Status write_copy(size_t copy_index, std::string_view contents);

  FileSystem& file_system_;
  DirectoryState state_;
  uint64_t last_generation_ = 0;  // Failed writes included.
  size_t intact_copy_index_ = 1;  // Overwritten last.
  std::array<std::unique_ptr<File>, kCopyCount> files_;
};

}  // namespace slotkv
