#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <set>

#include "util/random.h"
#include "wal/checkpoint_store.h"
#include "wal/common_log.h"
#include "wal/legacy_log.h"
#include "wal/log_export.h"
#include "wal/marker_store.h"
#include "wal/stored_log.h"
#include "wal/stored_state.h"

namespace slotkv {

enum class LoadOutcome : uint8_t {
  kLoaded,
  // The directory was corrupt, and its files were moved to a subdirectory. The loader may have
  // received some of them: discard it and load again, which reports DiskTrust::kDamaged.
  kQuarantined,
};

class DataDirectory;

// One node's part of a group commit.
struct GroupWrite {
  DataDirectory* directory = nullptr;
  const WriteLog* request = nullptr;
  DiskCompletion* completion = nullptr;  // As prepare_write has returned it.
};

// A node's persistent state: its own files, and its partitions of its server's log. Every call
// blocks until its I/O is done. One call for each DiskLane may run concurrently, and each function
// belongs to the log lane unless it says otherwise.
class DataDirectory {
 public:
  // `path` is the canonical path of `file_system`. `random_seed` must differ between starts.
  DataDirectory(FileSystem& file_system, std::string path, MarkerStore& marker_store,
                CommonLog& log, uint64_t random_seed);

  const std::string& get_path() const { return path_; }

  // Also loads the common log, if no other node has. Fails after an I/O error, for a newer format
  // version, or if `loader` fails. The object must then not be used again. The functions below
  // require LoadOutcome::kLoaded.
  Result<LoadOutcome> load_contents(StoredStateLoader& loader,
                                    const SharedPartitionReader& read_partition = {});

  // On the lane of `request`. A WriteLog is prepare_write and a group commit of its own.
  DiskCompletion execute_request(const DiskRequest& request);

  // Whether prepare_write does I/O.
  bool needs_state_write(const WriteLog& request) const;
  // Writes the hard state. If that succeeds and there are entries, commit_writes must follow.
  DiskCompletion prepare_write(const WriteLog& request);
  static void commit_writes(CommonLog& log, std::span<const GroupWrite> writes);

  // An export copies the entries that only the common log has to an entry file. The node may write
  // between its steps. The first one does no I/O, and copy_entries belongs to no lane.
  LogExport plan_export();
  Status copy_entries(LogExport& log_export);
  Status activate_export(const LogExport& log_export);
  // Whether a checkpoint has released writes of `log_export`, so that its copy may have failed.
  bool is_export_cancelled(const LogExport& log_export) const {
    return log_export.activation_count != activation_count_;
  }
  // Belongs to no lane.
  Status remove_unused_entry_files();
  // These two belong to no lane. See DirectoryProbeState.
  Status write_probe();
  Status sync_file_names() { return file_system_.sync_directory(); }
  // Makes the directory complete by itself, if it `has_space`. No other call may be running or
  // follow.
  Status leave_log(bool has_space = true);

 private:
  bool has_log_in_directory() const { return path_ == log_.get_path(); }
  const DirectoryState& get_state() const { return state_store_.get_state(); }

  Status load_files(StoredStateLoader& loader, const SharedPartitionReader& read_partition);
  Status load_checkpoint(StoredStateLoader& loader);
  Result<StoredLog> load_entries(StoredStateLoader& loader,
                                 const SharedPartitionReader& read_partition,
                                 std::optional<SharedPartition>& legacy_partition);
  Result<PartitionSource> open_foreign_log();
  // Records a new run ID and, unless the log is missing, a new partition.
  Status begin_run(StoredLog stored, DiskTrust trust, const std::optional<Marker>& marker);
  Status add_partition(DirectoryState& state);
  // Ends `is_log_missing_`, with a state write.
  Status abandon_missing_log();
  Status remove_leftover_files();
  Status quarantine_directory(const Error& corruption);

  Status run_request(const ActivateCheckpoint& request);
  Status run_request(const BeginCheckpoint& request);
  Status run_request(const AppendCheckpoint& request);
  Status run_request(const AbortCheckpoint& request);
  Status run_request(const FinishCheckpoint& request);
  Status run_request(const MaintainFiles& request);

  // Writes the state if it has a new hard state, or if its last write failed.
  Status flush_state();
  // Also releases the files and the writes that `state` does not need.
  Status write_state(const DirectoryState& state);
  Status update_marker();
  // Appends one batch, and advances the write counts if that succeeds.
  static Status append_writes(CommonLog& log, std::span<const GroupWrite> writes);

  FileSystem& file_system_;
  const std::string path_;
  MarkerStore& marker_store_;
  CommonLog& log_;
  Random random_;

  // Shared by the lanes.
  CheckpointStore checkpoint_store_;
  std::mutex entry_file_mutex_;
  std::vector<uint64_t> unused_entry_file_numbers_;
  std::atomic<uint64_t> appended_bytes_ = 0;

  // Bulk lane. What the other nodes had appended at the last request to remove unused files.
  uint64_t other_appended_bytes_ = 0;

  // Log lane.
  StateStore<DirectoryState> state_store_;
  // The log that the state names has none of its partitions, perhaps only because its disk is not
  // mounted. The state keeps naming them until the node changes its log or has recovered.
  bool is_log_missing_ = false;
  uint64_t partition_tag_ = 0;
  uint64_t write_count_ = 0;
  bool has_failed_write_ = false;  // Of the last write with entries.
  LogIndex last_index_;            // At least the checkpoint's index.
  WriteSpans spans_;
  uint64_t activation_count_ = 0;  // Attempts included.
  uint64_t next_entry_file_number_ = 1;
  std::set<uint64_t> pinned_entry_file_numbers_;  // A state file may refer to these.
  std::optional<HardState> unwritten_hard_state_;
  bool is_marker_enabled_ = false;  // False until the disk is known to be current.
};

}  // namespace slotkv
