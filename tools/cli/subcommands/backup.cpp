// Shards are copied at different instants, so a slot that moves can be in two snapshots or in none.
// The first snapshot that has a slot writes it. Further rounds copy the owners of missing slots.

#include "cli/backup/shard_snapshot.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "cli/task_group.h"
#include "wal/posix_file_system.h"

namespace slotkv::cli {
namespace {

class BackupWriter {
 public:
  BackupWriter(ClusterClient& cluster, FileSystem& directory, const BackupOptions& options)
      : cluster_(cluster), directory_(directory), options_(options) {}

  Status write_backup() {
    while (!missing_slots_.is_empty()) {
      SLOTKV_RETURN_IF_ERROR(retry_until_success(
          cluster_.get_timeout(), [this] { return run_round(); },
          [this] { return tasks_.check_cancellation(); }));
    }
    SLOTKV_RETURN_IF_ERROR(write_backup_manifest(directory_, files_));
    print_line("The backup is complete, with {} files", files_.size());
    return {};
  }

 private:
  // Succeeds if it adds any file.
  Status run_round() {
    SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
    std::vector<const ShardRecord*> shards;
    for (const auto& [shard_id, slots] : cluster_.get_map().group_slots_by_owner()) {
      const ShardRecord* shard = cluster_.get_map().find_shard(shard_id);
      if (shard != nullptr && slots.overlaps(missing_slots_)) {
        shards.push_back(shard);
      }
    }
    const size_t previous_file_count = files_.size();
    last_error_ =
        make_error("no shard has slots {}", sanitize_text(format_slot_set(missing_slots_)));
    std::atomic<size_t> next_index = 0;
    for (size_t count = 0; count < options_.parallel_shard_count; ++count) {
      tasks_.start_task([&]() -> Status {
        for (size_t index = next_index++; index < shards.size(); index = next_index++) {
          SLOTKV_RETURN_IF_ERROR(tasks_.check_cancellation());
          SLOTKV_RETURN_IF_ERROR(copy_shard(*shards[index]));
        }
        return {};
      });
    }
    SLOTKV_RETURN_IF_ERROR(tasks_.join_tasks());
    return files_.size() > previous_file_count ? Status{} : last_error_;
  }

  Status fetch_snapshot(const ShardRecord& shard, std::optional<ShardSnapshot>& snapshot) {
    SLOTKV_ASSIGN_OR_RETURN(
        client::Connection connection,
        client::Connection::open(shard.get_primary().address.get_client_endpoint(),
                                 cluster_.get_connections().get_options()));
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply state,
                            connection.run_checked_command({"CLUSTER", "NODESTATE"}));
    snapshot.emplace(parse_node_state(state).memory_bytes);
    return snapshot->fetch_state(connection, options_.output_directory);
  }

  // Fails only for an error of the output directory. A failed shard is left for the next round.
  Status copy_shard(const ShardRecord& shard) {
    std::optional<ShardSnapshot> snapshot;
    const Status status = fetch_snapshot(shard, snapshot);
    if (snapshot) {
      SLOTKV_RETURN_IF_ERROR(snapshot->get_spool_status());
    }

    std::unique_lock lock(mutex_);
    if (!status) {
      last_error_ = status.get_error();
      return {};
    }
    BackupFile file{.shard_id = shard.id, .slots = missing_slots_};
    missing_slots_.erase_set(snapshot->get_owned_slots());
    file.slots.erase_set(missing_slots_);
    if (file.slots.is_empty()) {
      return {};
    }
    file.name = format_text("shard-{:016x}-{}.rdb", shard.id.value, ++file_counts_[shard.id]);
    lock.unlock();

    SLOTKV_RETURN_IF_ERROR(snapshot->write_rdb_file(directory_, file));
    print_line("Wrote {}: {} slots, {} keys, {}", file.name, file.slots.count_slots(),
               file.key_count, format_byte_size(file.byte_count));
    lock.lock();
    files_.push_back(std::move(file));
    return {};
  }

  ClusterClient& cluster_;
  FileSystem& directory_;
  const BackupOptions& options_;
  TaskGroup tasks_;

  std::mutex mutex_;  // Guards the remaining members while tasks run.
  SlotSet missing_slots_{{kAllSlots}};
  std::map<ShardId, size_t> file_counts_;
  std::vector<BackupFile> files_;
  Error last_error_;
};

}  // namespace

Status run_backup(ClusterClient& cluster, const BackupOptions& options) {
  SLOTKV_ASSIGN_OR_RETURN(const auto directory, open_posix_file_system(options.output_directory));
  SLOTKV_ASSIGN_OR_RETURN(const auto names, directory->list_names());
  if (std::ranges::count(names, kBackupManifestName) > 0) {
    return make_error("{} already holds a complete backup", options.output_directory);
  }
  return BackupWriter(cluster, *directory, options).write_backup();
}

}  // namespace slotkv::cli
