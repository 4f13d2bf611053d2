#pragma once

#include <filesystem>

#include "placement/slot_group.h"
#include "util/clock.h"
#include "util/identifiers.h"
#include "util/slot_set.h"
#include "wal/file_system.h"

namespace slotkv::cli {

// Written last, so a directory without it is an incomplete backup.
inline constexpr const char* kBackupManifestName = "manifest.json";

struct BackupFile {
  std::string name;
  ShardId shard_id;
  SlotSet slots;
  UnixTime snapshot_time;
  uint64_t key_count = 0;
  uint64_t byte_count = 0;
};

Status write_backup_manifest(FileSystem& directory, std::span<const BackupFile> files,
                             std::span<const SlotGroup> slot_groups);
Result<std::vector<std::string>> read_backup_file_names(const std::filesystem::path& directory);

}  // namespace slotkv::cli
