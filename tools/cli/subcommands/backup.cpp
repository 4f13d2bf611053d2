// Copies the shards a few at a time, follows the writes of those that are copied, and then cuts all
// streams at one instant. A failed stream is copied again while the others continue.
//
// A node serves one backup. Of several, the one that has the first shard's stream proceeds, and the
// others release their streams.

#include "cli/backup/archive_index.h"
#include "cli/backup/cluster_cut.h"
#include "cli/backup/cluster_follower.h"
#include "cli/console.h"
#include "cli/subcommands/subcommands.h"
#include "cli/task_group.h"
#include "util/retry_backoff.h"
#include "wal/posix_file_system.h"

namespace slotkv::cli {
namespace {

// With the commit of the delayed writes, this keeps their stall under 20 ms.
constexpr Milliseconds kInitialPause = 15ms;
// Only if that is too short again and again does the pause double, up to --max-pause-ms.
constexpr size_t kInitialPauseAttemptCount = 20;
constexpr size_t kLongerPauseAttemptCount = 4;
// --timeout limits the wait for this much of one shard, for the rest of it, or for the cut.
constexpr uint64_t kCopyStepBytes = 256 * kMiB;
// This many repeated copies of one shard count as progress, so recurring failures still time out.
constexpr size_t kMaxRepeatedCopyCount = 3;
constexpr Duration kMaxChunkTimeout = 10s;
constexpr Duration kBackupPollInterval = 2ms;

class BackupWriter {
 public:
  BackupWriter(ClusterClient& cluster, FileSystem& directory, const BackupOptions& options)
      : cluster_(cluster), directory_(directory), options_(options) {}

  Status write_backup() {
    SLOTKV_ASSIGN_OR_RETURN(const ClusterCut cut, copy_until_cut());
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<BackupFile> files, write_files(cut));
    const SlotSet reserved_slots = list_reserved_slots(cut);
    SLOTKV_RETURN_IF_ERROR(
        write_backup_manifest(directory_, files, list_slot_groups(cut), reserved_slots));
    if (!reserved_slots.is_empty()) {
      print_warning("slots {} are reserved for an import, so this backup cannot restore them",
                    sanitize_text(format_slot_set(reserved_slots)));
    }
    print_line("The backup is complete, with {} files", files.size());
    return {};
  }

 private:
  // Outlasts the attempts to copy one shard.
  struct ShardHistory {
    uint64_t step_count = 0;  // The most that an attempt has completed.
    size_t reset_count = 0;   // Of step_count.
    RetryBackoff backoff{20ms, 500ms};
    std::string last_error;
  };

  Result<ClusterCut> copy_until_cut() {
    std::optional<ClusterCut> cut;
    for (extend_deadline();; std::this_thread::sleep_for(kBackupPollInterval)) {
      SLOTKV_RETURN_IF_ERROR(tasks_.check_cancellation());
      if (read_monotonic_clock() >= deadline_) {
        return make_error("timed out after {} s: {}", cluster_.get_timeout() / 1s, describe_wait());
      }
      SLOTKV_RETURN_IF_ERROR(poll_copies());
      if (needs_map_) {
        cut.reset();  // A shard that a later map lists as removed may have had outcomes at the cut.
      }
      if (!start_copies()) {
        cut.reset();
      } else if (!cut) {
        cut = try_cut();
      } else if (is_spooled(*cut)) {
        const Status status = assign_slots(*cut);
        if (status) {
          return *std::move(cut);
        }
        record_cut_failure(status.get_error());
        cut.reset();
      }
    }
  }

  Status assign_slots(ClusterCut& cut) {
    ControlStates states;
    for (const auto& [shard_id, copy] : copies_) {
      SLOTKV_ASSIGN_OR_RETURN(states[shard_id], copy.build_control_state(cut.at(shard_id).offset));
    }
    return assign_cut_slots(states, cluster_.get_map().get_removed_shard_ids(), cut,
                            required_shard_ids_);
  }

  void extend_deadline() { deadline_ = read_monotonic_clock() + cluster_.get_timeout(); }

  // Records the progress of the copies and removes those that have failed. Fails only for an error
  // of the output directory.
  Status poll_copies() {
    for (auto position = copies_.begin(); position != copies_.end();) {
      auto& [shard_id, copy] = *position;
      ShardCopy::Progress progress = copy.get_progress();
      if (progress.status && progress.has_caught_up) {
        progress.status = copy.open_control_connection();
      }
      if (progress.status) {
        record_progress(histories_[shard_id], progress);
        awaits_other_backup_ &= progress.spooled_bytes == 0 && !progress.has_caught_up;
        ++position;
      } else if (progress.has_spool_error) {
        return progress.status;
      } else {
        awaits_other_backup_ = shard_id == *required_shard_ids_.begin() &&
                               progress.status.get_error().code == ErrorCode::kBackupBusy;
        record_copy_failure(shard_id, progress.status.get_error());
        if (awaits_other_backup_) {
          release_streams();
          break;
        }
        position = copies_.erase(position);
      }
    }
    return {};
  }

  void release_streams() {
    copies_.clear();
    for (auto& [shard_id, history] : histories_) {
      history.step_count = 0;
    }
  }

  // A stream that outgrows its shard, or that is repeated too often, makes no progress.
  void record_progress(ShardHistory& history, const ShardCopy::Progress& progress) {
    const uint64_t step_count =
        progress.has_caught_up
            ? UINT64_MAX
            : std::min(progress.spooled_bytes, 2 * progress.expected_bytes) / kCopyStepBytes;
    if (step_count > history.step_count) {
      history.step_count = step_count;
      extend_deadline();
    }
  }

  void record_copy_failure(ShardId shard_id, const Error& error) {
    ShardHistory& history = histories_[shard_id];
    if (history.step_count > 0 && history.reset_count < kMaxRepeatedCopyCount) {
      history.step_count = 0;
      ++history.reset_count;
      extend_deadline();
    }
    history.backoff.record_failure(read_monotonic_clock());
    if (std::exchange(history.last_error, error.message) != error.message) {
      print_line("Copying shard {} again: {}", abbreviate_id(shard_id), error.message);
    }
    // The shard is required again if it still owns a slot.
    required_shard_ids_.erase(shard_id);
    needs_map_ = true;
  }

  void record_cut_failure(const Error& error) {
    cut_error_ = error.message;
    cut_backoff_.record_failure(read_monotonic_clock());
    needs_map_ = true;
  }

  void update_required_shards() {
    if (const Status status = cluster_.refresh_map(); !status) {
      cut_error_ = status.get_error().message;
    }
    for (const auto& [shard_id, slots] : cluster_.get_map().group_slots_by_owner()) {
      required_shard_ids_.insert(shard_id);
    }
    std::erase_if(required_shard_ids_, [this](ShardId shard_id) {
      return cluster_.get_map().find_shard(shard_id) == nullptr && !copies_.contains(shard_id);
    });
  }

  // Returns whether every required shard has a copy that has caught up.
  bool start_copies() {
    if (std::exchange(needs_map_, false)) {
      update_required_shards();
    }
    size_t running_count = std::ranges::count_if(
        copies_, [](const auto& copy) { return !copy.second.get_progress().has_caught_up; });
    for (const ShardId shard_id : required_shard_ids_) {
      if (running_count < options_.parallel_shard_count && !copies_.contains(shard_id) &&
          (!awaits_other_backup_ || shard_id == *required_shard_ids_.begin()) &&
          read_monotonic_clock() >= histories_[shard_id].backoff.get_retry_time()) {
        const Result<ShardRecord> shard = copy_shard_record(cluster_.get_map(), shard_id);
        if (!shard) {
          needs_map_ = true;  // The next call drops it from `required_shard_ids_`.
          return false;
        }
        copies_.try_emplace(shard_id, cluster_.get_connections().get_options(), shard_id,
                            shard->get_primary().address.get_client_endpoint(),
                            options_.output_directory,
                            std::min(cluster_.get_timeout(), kMaxChunkTimeout));
        ++running_count;
      }
    }
    return running_count == 0 && copies_.size() == required_shard_ids_.size();
  }

  std::optional<ClusterCut> try_cut() {
    if (read_monotonic_clock() < cut_backoff_.get_retry_time()) {
      return std::nullopt;
    }
    Result<ClusterCut> cut = take_cluster_cut(copies_, pause_);
    if (cut) {
      return *std::move(cut);
    }
    record_cut_failure(cut.get_error());
    if (--remaining_attempt_count_ == 0) {
      remaining_attempt_count_ = kLongerPauseAttemptCount;
      pause_ = std::min(2 * pause_, Milliseconds(options_.max_pause_ms));
    }
    print_line("Repeating the cut, with a pause of at most {} ms: {}", pause_.count(), cut_error_);
    return std::nullopt;
  }

  bool is_spooled(const ClusterCut& cut) const {
    return std::ranges::all_of(copies_, [&](const auto& copy) {
      return copy.second.get_progress().spooled_bytes >= cut.at(copy.first).offset;
    });
  }

  std::string describe_wait() {
    for (const ShardId shard_id : required_shard_ids_) {
      const auto copy = copies_.find(shard_id);
      const ShardCopy::Progress progress =
          copy == copies_.end() ? ShardCopy::Progress{} : copy->second.get_progress();
      if (const std::string& error = histories_[shard_id].last_error; !progress.has_caught_up) {
        return format_text("the copy of shard {} is unfinished after {}{}", abbreviate_id(shard_id),
                           format_byte_size(progress.spooled_bytes),
                           error.empty() ? "" : "; an attempt failed with " + error);
      }
    }
    return cut_error_.empty() ? "a stream has not reached the cut"
                              : "no cut succeeded: " + cut_error_;
  }

  Result<std::vector<BackupFile>> write_files(const ClusterCut& cut) {
    std::vector<BackupFile> files;
    for (auto& [shard_id, copy] : copies_) {
      copy.request_stop();
      if (!cut.at(shard_id).slots.is_empty()) {
        files.push_back({.shard_id = shard_id});
      }
    }
    const auto write_file = [&](size_t index) -> Status {
      BackupFile& file = files[index];
      SLOTKV_ASSIGN_OR_RETURN(file,
                              write_shard_file(directory_, file.shard_id, cut.at(file.shard_id),
                                               *copies_.at(file.shard_id).take_spool()));
      print_line("Wrote {}: {} slots, {} keys, {}", file.name, file.slots.count_slots(),
                 file.key_count, format_byte_size(file.byte_count));
      return {};
    };
    SLOTKV_RETURN_IF_ERROR(
        tasks_.run_indexed_tasks(files.size(), options_.parallel_shard_count, write_file));
    return files;
  }

  ClusterClient& cluster_;
  FileSystem& directory_;
  const BackupOptions& options_;
  TaskGroup tasks_;
  MonotonicTime deadline_;

  bool needs_map_ = true;
  std::set<ShardId> required_shard_ids_;  // Includes those of `copies_`.
  std::map<ShardId, ShardHistory> histories_;
  ShardCopies copies_;
  bool awaits_other_backup_ = false;

  Milliseconds pause_ = std::min(kInitialPause, Milliseconds(options_.max_pause_ms));
  size_t remaining_attempt_count_ = kInitialPauseAttemptCount;
  RetryBackoff cut_backoff_{50ms, 200ms};
  std::string cut_error_;
};

}  // namespace

Status run_backup(ClusterClient& cluster, const BackupOptions& options) {
  SLOTKV_ASSIGN_OR_RETURN(const auto directory, open_posix_file_system(options.output_directory));
  SLOTKV_ASSIGN_OR_RETURN(const auto names, directory->list_names());
  if (std::ranges::count(names, kBackupManifestName) > 0) {
    return make_error("{} already holds a complete backup", options.output_directory);
  }
  if (options.follows_writes) {
    return follow_cluster(cluster, *directory, options);
  }
  if (std::ranges::count(names, kArchiveIndexName) > 0) {
    return make_error("{} holds a continuous backup, which only --follow extends",
                      options.output_directory);
  }
  return BackupWriter(cluster, *directory, options).write_backup();
}

}  // namespace slotkv::cli
