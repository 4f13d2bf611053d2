#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "util/random.h"
#include "wal/checkpoint_store.h"
#include "wal/log_options.h"
#include "wal/marker_store.h"
#include "wal/segment_writer.h"
#include "wal/shared_log.h"
#include "wal/state_store.h"
#include "wal/stored_state.h"

namespace slotkv {

enum class LoadOutcome : uint8_t {
  kLoaded,
  // The directory was corrupt, and its files were moved to a subdirectory. The loader may have
  // received some of them: discard it and load again, which reports DiskTrust::kDamaged.
  kQuarantined,
};

// Returns a partition of the shared log, or nullopt if that lacks it.
using SharedPartitionReader =
    std::function<Result<std::optional<SharedPartition>>(SharedPartitionId)>;

// A node's persistent state. Every call blocks until its I/O is done.
class DataDirectory {
 public:
  // `random_seed` must differ between starts.
  DataDirectory(FileSystem& file_system, MarkerStore& marker_store, const LogOptions& options,
                uint64_t random_seed);

  // Fails after an I/O error, for a newer format version, or if `loader` fails. The object must
  // then not be used again.
  Result<LoadOutcome> load_contents(StoredStateLoader& loader,
                                    const SharedPartitionReader& read_partition = {});

  // Requires LoadOutcome::kLoaded. One thread for each lane may call it concurrently.
  DiskCompletion execute_request(const DiskRequest& request);

 private:
  Status load_files(std::span<const std::string> names, StoredStateLoader& loader,
                    const SharedPartitionReader& read_partition);
  // Appends the entries that only `partition` holds, and ends the dependency on it.
  Status absorb_partition(const SharedPartition& partition, LogPosition last,
                          StoredStateLoader& loader);
  Status create_log();
  // Records a new run ID, and opens the log for writing.
  Status begin_run(LoadedLog log, DiskTrust trust, const std::optional<Marker>& marker);
  Status quarantine_files(std::span<const std::string> names, const Error& corruption);

  Status run_request(const WriteLog& request);
  Status run_request(const ActivateCheckpoint& request);
  Status run_request(const BeginCheckpoint& request);
  Status run_request(const AppendCheckpoint& request);
  Status run_request(const AbortCheckpoint& request);
  Status run_request(const FinishCheckpoint& request);
  Status run_request(const MaintainFiles& request);

  // Writes the state if it has a new hard state, or if its last write failed.
  Status flush_state();
  // Also releases the files that `state` does not need.
  Status write_state(const DirectoryState& state);
  Status update_marker();

  FileSystem& file_system_;
  MarkerStore& marker_store_;
  Durability durability_;
  bool reads_ahead_;
  Random random_;

  // Shared by the lanes.
  SegmentPool segment_pool_;
  CheckpointStore checkpoint_store_;

  // Log lane.
  StateStore state_store_;
  std::optional<SegmentWriter> writer_;
  std::optional<HardState> unwritten_hard_state_;
  bool is_marker_enabled_ = false;  // False until the disk is known to be current.
};

}  // namespace slotkv
