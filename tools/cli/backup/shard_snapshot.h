#pragma once

#include <random>

#include "cli/backup/backup_manifest.h"
#include "client/connection.h"
#include "storage/keyspace.h"

namespace slotkv::cli {

// A copy, in this process's memory, of one committed state of a shard.
class ShardSnapshot {
 public:
  // `connection` leads to the shard's primary. Call it once.
  Status fetch_state(client::Connection& connection);

  SlotSet get_owned_slots() const;
  // Writes and syncs the keys of `file.slots` as `file.name`, and sets its time and counters.
  Status write_rdb_file(FileSystem& directory, BackupFile& file) const;

 private:
  Keyspace keyspace_{std::random_device()()};
  UnixTime snapshot_time_;
};

}  // namespace slotkv::cli
