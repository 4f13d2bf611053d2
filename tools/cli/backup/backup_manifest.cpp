#include "cli/backup/backup_manifest.h"

#include <nlohmann/json.hpp>

#include "util/text_file.h"

namespace slotkv::cli {
namespace {

constexpr int kManifestVersion = 1;

}  // namespace

Status write_backup_manifest(FileSystem& directory, std::span<const BackupFile> files,
                             std::span<const SlotGroup> slot_groups) {
  nlohmann::json manifest{{"version", kManifestVersion}};
  for (const BackupFile& file : files) {
    manifest["files"].push_back({{"name", file.name},
                                 {"shard_id", format_identifier(file.shard_id)},
                                 {"slots", format_slot_set(file.slots)},
                                 {"snapshot_time_ms", to_unix_ms(file.snapshot_time)},
                                 {"key_count", file.key_count},
                                 {"bytes", file.byte_count}});
  }
  for (const SlotGroup& group : slot_groups) {
    manifest["slot_groups"][group.name] = format_slot_set(group.slots);
  }
  // A group's name need not be UTF-8.
  const std::string text =
      manifest.dump(2, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
  const std::string temporary_name = format_text("{}.tmp", kBackupManifestName);
  SLOTKV_RETURN_IF_ERROR(directory.remove_file(temporary_name));
  SLOTKV_ASSIGN_OR_RETURN(const auto output,
                          directory.open_file(temporary_name, {.should_create = true}));
  SLOTKV_RETURN_IF_ERROR(output->write_at(0, text + '\n'));
  SLOTKV_RETURN_IF_ERROR(output->sync_data());
  SLOTKV_RETURN_IF_ERROR(directory.sync_directory());  // The RDB files become durable first.
  SLOTKV_RETURN_IF_ERROR(directory.rename_file(temporary_name, kBackupManifestName));
  return directory.sync_directory();
}

Result<BackupManifest> read_backup_manifest(const std::filesystem::path& directory) {
  const std::string path = directory / kBackupManifestName;
  const Result<std::string> text = read_text_file(path);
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
    return result;
  } catch (const nlohmann::json::exception& error) {
    return make_error("{}: {}", path, error.what());
  }
}

}  // namespace slotkv::cli
