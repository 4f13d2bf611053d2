#include "wal/file_system.h"

#include <filesystem>

#include "util/log.h"

namespace slotkv {

std::string make_relative_path(const std::string& origin, const std::string& target) {
  return std::filesystem::path(target).lexically_relative(origin);
}

std::string resolve_relative_path(const std::string& origin, const std::string& relative_path) {
  // Appending "" makes every result end with a separator, which parent_path then removes.
  return (std::filesystem::path(origin) / relative_path / "").lexically_normal().parent_path();
}

Status read_durable_file(FileSystem& file_system, const std::string& name, ByteBuffer& contents) {
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system.open_file(name, {}));
  SLOTKV_RETURN_IF_ERROR(file->sync_data());
  file->drop_cache();
  SLOTKV_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  contents.clear();
  SLOTKV_RETURN_IF_ERROR(file->read_at(0, {contents.prepare_append(size), size}));
  contents.commit_append(size);
  return {};
}

Status remove_files(FileSystem& file_system, std::span<const FileKind> kinds) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_names());
  for (const FileKind& kind : kinds) {
    for (const uint64_t number : find_file_numbers(kind, names)) {
      SLOTKV_RETURN_IF_ERROR(file_system.remove_file(format_file_name(kind, number)));
    }
  }
  return {};
}

Status quarantine_files(FileSystem& file_system, std::span<const FileKind> kinds,
                        const Error& corruption) {
  constexpr FileKind kQuarantineDirectory = {.name_prefix = "quarantine-"};
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_names());
  const std::vector<uint64_t> used_numbers = find_file_numbers(kQuarantineDirectory, names);
  const std::string subdirectory =
      format_file_name(kQuarantineDirectory, used_numbers.empty() ? 1 : used_numbers.back() + 1);
  log_error("{}; moving the data files to the subdirectory {} and recovering from peers",
            corruption.message, subdirectory);
  for (const FileKind& kind : kinds) {
    for (const uint64_t number : find_file_numbers(kind, names)) {
      SLOTKV_RETURN_IF_ERROR(
          file_system.move_to_subdirectory(format_file_name(kind, number), subdirectory));
    }
  }
  return {};
}

}  // namespace slotkv
