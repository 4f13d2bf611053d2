#pragma once

#include "cli/backup/backup_manifest.h"
#include "cli/backup/effect_spool.h"
#include "client/connection.h"

namespace slotkv::cli {

// A copy, in a temporary file, of one committed state of a shard.
class ShardSnapshot {
 public:
  // `memory_bytes` is the approximate size of the shard's keys and values.
  explicit ShardSnapshot(uint64_t memory_bytes);

  // `connection` leads to the shard's primary. Call it once.
  Status fetch_state(client::Connection& connection, const std::filesystem::path& spool_directory);
  // The cause of a failed fetch_state, unless that was the server or the connection.
  const Status& get_spool_status() const { return spool_status_; }

  SlotSet get_owned_slots() const { return spool_.get_owned_slots(); }
  // Writes and syncs the keys of `file.slots` as `file.name`, and sets its time and counters.
  Status write_rdb_file(FileSystem& directory, BackupFile& file) const;

 private:
  EffectSpool spool_;
  Status spool_status_;
  UnixTime snapshot_time_;
};

}  // namespace slotkv::cli
