#include "node/backup_streams.h"

#include <algorithm>

#include "commands/backup_copier.h"
#include "replication/replicated_log.h"

namespace slotkv {
namespace {

constexpr Duration kChangeRetentionTimeout = std::chrono::hours(1);

}  // namespace

void BackupStreams::advance_streams(bool is_confirmed_primary) {
  ReplicatedLog& log = node_.log;
  if (const std::shared_ptr<BackupCopier> backup = node_.backup.lock();
      backup && log.get_serving_role() == ServingRole::kPrimary) {
    backup->advance_copy(keyspace_, log.get_state_time());
  }
  node_.changes->clear_readers();
  has_resumable_stream_ = false;
  for (const std::weak_ptr<BackupCopier>& pointer : node_.continuous_backups) {
    if (const std::shared_ptr<BackupCopier> backup = pointer.lock()) {
      backup->advance_continuous_copy(keyspace_, *node_.changes,
                                      {.term = log.get_term(),
                                       .is_confirmed_primary = is_confirmed_primary,
                                       .last_position = log.get_last_position(),
                                       .clocks = {node_.now.monotonic, log.get_shard_time()}});
      has_resumable_stream_ |= backup->get_options().is_resumable;
    }
  }
  if (has_resumable_stream_ || !is_confirmed_primary) {
    retention_end_time_ = node_.now.monotonic + kChangeRetentionTimeout;
  }
  log.set_proposals_paused(node_.now.monotonic < get_pause_end());
}

void BackupStreams::update_retention_record() {
  if (has_resumable_stream_ && !keyspace_.get_records().contains(kRetainedChangesRecordName)) {
    keyspace_.set_record(kRetainedChangesRecordName, "");
  } else if (node_.now.monotonic >= retention_end_time_) [[unlikely]] {
    keyspace_.delete_record(kRetainedChangesRecordName);
    retention_end_time_ = MonotonicTime::max();
  }
}

bool BackupStreams::has_streams() const {
  return !node_.backup.expired() || node_.log.are_proposals_paused() ||
         !std::ranges::all_of(node_.continuous_backups, &std::weak_ptr<BackupCopier>::expired);
}

MonotonicTime BackupStreams::get_pause_end() const {
  const std::shared_ptr<BackupCopier> backup = node_.backup.lock();
  return backup ? backup->get_pause_end_time() : MonotonicTime::min();
}

}  // namespace slotkv
