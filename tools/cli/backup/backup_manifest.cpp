#include "cli/backup/backup_manifest.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "util/text_file.h"

namespace slotkv::cli {
namespace {

constexpr int kManifestVersion = 1;
constexpr size_t kRdbChecksumBytes = 8;

// All backups of a cluster have the same file names. A manifest of an earlier release has no
// checksum. The import itself reports a missing file, and compares the checksum with the contents.
Status check_file_matches(const std::filesystem::path& path, const nlohmann::json& entry) {
  std::error_code error;
  const uint64_t byte_count = std::filesystem::file_size(path, error);
  if (error) {
    return {};
  }
  std::string last_bytes(kRdbChecksumBytes, '\0');
  std::ifstream(path, std::ios::binary)
      .seekg(-std::ssize(last_bytes), std::ios::end)
      .read(last_bytes.data(), std::ssize(last_bytes));
  const std::string checksum = format_rdb_checksum(last_bytes);
  const uint64_t expected_byte_count = entry.value("bytes", byte_count);
  const std::string expected_checksum = entry.value("checksum", checksum);
  if (byte_count != expected_byte_count || checksum != expected_checksum) {
    return make_error(
        "{} is unreadable, damaged or from another backup: it has bytes={} checksum={}, but {} "
        "expects bytes={} checksum={}",
        path.string(), byte_count, checksum, kBackupManifestName, expected_byte_count,
        sanitize_text(expected_checksum));
  }
  return {};
}

}  // namespace

std::string format_rdb_checksum(std::string_view last_bytes) {
  std::string text;
  for (const char byte : last_bytes.substr(last_bytes.size() - kRdbChecksumBytes)) {
    text += format_text("{:02x}", static_cast<uint8_t>(byte));
  }
  return text;
}

Status check_reserved_slots(const SlotSet& reserved_slots, const SlotSet& selected_slots) {
  if (!reserved_slots.overlaps(selected_slots)) {
    return {};
  }
  return make_error(
      "the backup has no data of slots {}, which were reserved for an import. Restore them from an "
      "earlier time, or omit them with --slots",
      sanitize_text(format_slot_set(reserved_slots)));
}

Status write_backup_manifest(FileSystem& directory, std::span<const BackupFile> files,
                             std::span<const SlotGroup> slot_groups,
                             const SlotSet& reserved_slots) {
  nlohmann::json manifest{{"version", kManifestVersion}};
  for (const BackupFile& file : files) {
    manifest["files"].push_back({{"name", file.name},
                                 {"shard_id", format_identifier(file.shard_id)},
                                 {"slots", format_slot_set(file.slots)},
                                 {"snapshot_time_ms", to_unix_ms(file.snapshot_time)},
                                 {"key_count", file.key_count},
                                 {"bytes", file.byte_count},
                                 {"checksum", file.checksum}});
  }
  for (const SlotGroup& group : slot_groups) {
    manifest["slot_groups"][group.name] = format_slot_set(group.slots);
  }
  if (!reserved_slots.is_empty()) {
    manifest["reserved_slots"] = format_slot_set(reserved_slots);
  }
  // A group's name need not be UTF-8.
  const std::string text =
      manifest.dump(2, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
  return replace_file_durably(directory, kBackupManifestName, text + '\n');
}

Status replace_file_durably(FileSystem& directory, const std::string& name,
                            std::string_view bytes) {
  const std::string temporary_name = get_temporary_path(name);
  SLOTKV_RETURN_IF_ERROR(directory.remove_file(temporary_name));
  SLOTKV_ASSIGN_OR_RETURN(const auto output,
                          directory.open_file(temporary_name, {.should_create = true}));
  SLOTKV_RETURN_IF_ERROR(output->write_at(0, bytes));
  SLOTKV_RETURN_IF_ERROR(output->sync_data());
  SLOTKV_RETURN_IF_ERROR(directory.sync_directory());
  SLOTKV_RETURN_IF_ERROR(directory.rename_file(temporary_name, name));
  return directory.sync_directory();
}

Result<BackupManifest> read_backup_manifest(const std::filesystem::path& directory) {
  const std::string path = directory / kBackupManifestName;
  const Result<std::string> text = read_text_file(path, /*max_bytes=*/SIZE_MAX);
  if (!text) {
    return make_error("{} is not a complete backup: {}", directory.string(),
                      text.get_error().message);
  }
  try {
    const auto manifest = nlohmann::json::parse(*text);
    if (manifest.at("version") != kManifestVersion || manifest.at("files").empty()) {
      return make_error("{}: expected version {} and at least one file", path, kManifestVersion);
    }
    BackupManifest result;
    for (const nlohmann::json& file : manifest.at("files")) {
      result.file_names.push_back(file.at("name").get<std::string>());
      SLOTKV_RETURN_IF_ERROR(check_file_matches(directory / result.file_names.back(), file));
    }
    for (const auto& [name, text] :
         manifest.value("slot_groups", std::map<std::string, std::string>())) {
      const Result<SlotSet> slots = parse_slot_set(text);
      if (!slots) {
        return make_error("{}: slot group '{}': {}", path, sanitize_text(name),
                          slots.get_error().message);
      }
      result.slot_groups.push_back({name, *slots});
    }
    if (manifest.contains("reserved_slots")) {
      Result<SlotSet> slots = parse_slot_set(manifest.at("reserved_slots").get<std::string>());
      if (!slots) {
        return make_error("{}: reserved_slots: {}", path, slots.get_error().message);
      }
      result.reserved_slots = *std::move(slots);
    }
    return result;
  } catch (const nlohmann::json::exception& error) {
    return make_error("{}: {}", path, error.what());
  }
}

}  // namespace slotkv::cli
