#pragma once

// Rebuilds one state of a continuous backup, as the RDB files of an ordinary one.

#include <set>

#include "cli/backup/archive_index.h"
#include "cli/backup/backup_manifest.h"

namespace slotkv::cli {

struct RestorePoint {
  struct Source {
    ArchivedStream stream;
    uint64_t max_mark_count = UINT64_MAX;
    bool ends_at_event = false;  // The shard ends just before its own part of the event.
  };

  // No later write is restored, unless it has committed before a part of the event.
  UnixTime time;
  std::string description;
  std::map<ShardId, Source> sources;
  std::set<ShardId> removed_shard_ids;  // Before `time`.
  bool precedes_event = false;
};

// Selects the state at `until_time`, that before the event at `event_time`, or the newest one that
// has `required_slots`. Fails if it is not restorable.
Result<RestorePoint> select_restore_point(const ArchiveIndex& index,
                                          std::optional<UnixTime> until_time,
                                          std::optional<UnixTime> event_time,
                                          const SlotSet& required_slots);

// Fails if one of `required_slots` is lost or reserved. `output_directory` also holds temporary
// files.
Result<BackupManifest> write_restored_files(const std::filesystem::path& archive_directory,
                                            const RestorePoint& point,
                                            const SlotSet& required_slots,
                                            const std::string& output_directory);

}  // namespace slotkv::cli
