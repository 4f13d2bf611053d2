#include "cli/import/file_source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "cli/backup/backup_manifest.h"
#include "cli/import/value_spooler.h"

namespace slotkv::cli {
namespace {

constexpr size_t kBlockBytes = 256 * kKiB;

Status add_file(SourceFiles& files, const std::string& path) {
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) != 0) {
    // A mistyped URL may have a password before the last '@'.
    const size_t offset = path.rfind('@');
    return make_system_error(offset == std::string::npos ? path : "..." + path.substr(offset));
  }
  files.paths.emplace_back(path);
  files.total_bytes += attributes.st_size;
  files.identity += format_text("{} {} {}.{};", attributes.st_ino, attributes.st_size,
                                attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
  return {};
}

Status spool_file(ImportContext& context, const std::filesystem::path& path,
                  DuplicateKeys duplicate_keys) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    return make_system_error("open");
  }
  std::string block(kBlockBytes, '\0');
  RdbInput input([&]() -> Result<std::string_view> {
    SLOTKV_RETURN_IF_ERROR(context.tasks.check_cancellation());
    const ssize_t byte_count = ::read(file.get(), block.data(), block.size());
    if (byte_count < 0) {
      return make_system_error("read");
    }
    context.counters.read_bytes += byte_count;
    return std::string_view(block.data(), byte_count);
  });
  const SlotSet source_slots{{kAllSlots}};
  ValueSpooler spooler(context, source_slots, duplicate_keys);
  SLOTKV_RETURN_IF_ERROR(read_rdb_snapshot(input, spooler));
  if (!input.is_at_end()) {
    input.mark_corrupt("bytes follow the checksum, as in an append-only file");
  }
  return input.get_status();
}

}  // namespace

Result<SourceFiles> list_source_files(std::span<const std::string> sources) {
  SourceFiles files;
  for (const std::string& source : sources) {
    if (std::error_code ignored; !std::filesystem::is_directory(source, ignored)) {
      SLOTKV_RETURN_IF_ERROR(add_file(files, source));
      continue;
    }
    SLOTKV_ASSIGN_OR_RETURN(const auto names, read_backup_file_names(source));
    for (const std::string& name : names) {
      SLOTKV_RETURN_IF_ERROR(add_file(files, std::filesystem::path(source) / name));
    }
  }
  return files;
}

Status spool_source_files(ImportContext& context, const SourceFiles& files) {
  context.counters.total_file_bytes = files.total_bytes;
  DuplicateKeys duplicate_keys = DuplicateKeys::kImpossible;
  for (const std::filesystem::path& path : files.paths) {
    if (const Status status = spool_file(context, path, duplicate_keys); !status) {
      return make_error("{}: {}", path.string(), status.get_error().message);
    }
    duplicate_keys = DuplicateKeys::kPossible;
  }
  return {};
}

}  // namespace slotkv::cli
