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
  std::string checksum;  // See format_rdb_checksum.
};

// Returns the CRC-64 at the end of `last_bytes`, which end an RDB file, as hexadecimal bytes.
std::string format_rdb_checksum(std::string_view last_bytes);

// What a restore needs.
struct BackupManifest {
  std::vector<std::string> file_names;
  std::vector<SlotGroup> slot_groups;
  SlotSet reserved_slots;
};

// Fails if a restore of `selected_slots` would serve one of a backup's `reserved_slots` as empty.
Status check_reserved_slots(const SlotSet& reserved_slots, const SlotSet& selected_slots);

// Atomic. The names of the other files in `directory` become durable first.
Status replace_file_durably(FileSystem& directory, const std::string& name, std::string_view bytes);

Status write_backup_manifest(FileSystem& directory, std::span<const BackupFile> files,
                             std::span<const SlotGroup> slot_groups, const SlotSet& reserved_slots);
// Fails if a file in `directory` has another size or checksum than the manifest lists.
Result<BackupManifest> read_backup_manifest(const std::filesystem::path& directory);

}  // namespace slotkv::cli
