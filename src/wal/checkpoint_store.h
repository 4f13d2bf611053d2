#pragma once

#include <mutex>
#include <optional>
#include <set>

#include "util/random.h"
#include "wal/checkpoint_file.h"

namespace slotkv {

// The life cycle of checkpoint files: the bulk lane writes and removes them, and the log lane
// activates them. A file is pinned while a state file may refer to it.
//
// One unused file is kept for the next checkpoint to overwrite, because freeing its blocks stalls
// log writes for tens of milliseconds on a file system that discards them (journal/flat-tails.md).
class CheckpointStore {
 public:
  CheckpointStore(FileSystem& file_system, uint64_t random_seed)
      : file_system_(file_system), random_(random_seed) {}

  // Before the lanes start. Removes every checkpoint file except `active`.
  Status open_store(const std::optional<CheckpointReference>& active);

  // Bulk lane.
  Status begin_checkpoint();
  Status append_chunk(std::string_view chunk);
  Status finish_checkpoint(const CheckpointMetadata& metadata);
  Status abort_checkpoint();
  // Keeps one of them, unless it is over twice as large as the last finished checkpoint.
  Status remove_unused_files();
  // Frees space for the log on a full disk, and keeps no unused file until a checkpoint finishes.
  void remove_spare_file();

  // Log lane.
  Result<CheckpointReference> pin_finished_checkpoint();
  // Reports that both state files refer to `active`.
  void unpin_other_checkpoints(const std::optional<CheckpointReference>& active);

 private:
  Result<std::vector<uint64_t>> list_unused_numbers();
  Result<bool> is_worth_reusing(const std::string& name);
  Status reuse_spare_file(uint64_t new_number);
  // If `status` is an error, discards the unfinished checkpoint and fails its remaining requests.
  Status abort_on_error(Status status);

  FileSystem& file_system_;
  Random random_;
  std::optional<CheckpointWriter> writer_;
  Error writer_error_ = {"no checkpoint has begun"};  // Why there is no writer.
  uint64_t next_file_number_ = 1;
  uint64_t max_spare_bytes_ = 0;

  std::mutex mutex_;  // Guards the members below. Never held during I/O.
  std::optional<CheckpointReference> finished_;
  std::set<uint64_t> pinned_file_numbers_;
};

}  // namespace slotkv
