#include "wal/log_export.h"

#include <algorithm>
#include <deque>
#include <map>
#include <tuple>

#include "wal/entry_file.h"

namespace slotkv {
namespace {

std::vector<EntryFile> select_merged_files(const std::vector<EntryFile>& files,
                                           const PartitionSource& source) {
  uint64_t byte_count = source.count_bytes();
  auto first = files.end();
  // The header and the metadata of a file must not keep tiny exports from being merged.
  while (first != files.begin() && first[-1].byte_count <= 2 * byte_count + kKiB) {
    byte_count += (--first)->byte_count;
  }
  return {first, files.end()};
}

using WriteHandler = std::function<Status(const WriteHeader&, std::vector<LogEntry>&)>;

// Fails unless all writes of `log_export` are intact.
Status read_exported_writes(const CommonLog& log, const PartitionSource& source,
                            const LogExport& log_export, const WriteHandler& handle_write) {
  uint64_t next_write = log_export.first_write;
  for (const PartitionReference& reference : log_export.partitions) {
    const uint64_t end_write = reference.end_write.value_or(log_export.end_write);
    if (const Partition* partition = source.find_partition(reference.id);
        partition != nullptr && next_write < end_write) {
      SLOTKV_RETURN_IF_ERROR(read_partition_writes(
          *source.file_system, *partition, next_write,
          [&](const WriteHeader& header, std::vector<LogEntry>& entries) -> Result<bool> {
            SLOTKV_RETURN_IF_ERROR(handle_write(header, entries));
            return ++next_write < end_write;
          }));
    }
    if (next_write < end_write) {
      return make_error("the log in {} lacks an intact write {} of partition {:x}", log.get_path(),
                        next_write, reference.id.value);
    }
  }
  return {};
}

Status copy_entries(FileSystem& file_system, CommonLog& log, LogExport& log_export) {
  EntryFileWriter writer(file_system, log_export.file_number, log_export.salt);
  const auto append_write = [&](std::vector<LogEntry>& entries) -> Status {
    return writer.append_write(entries);
  };
  const PartitionSource source = log.copy_partitions(log_export.partitions);
  log_export.merged_files = select_merged_files(log_export.merged_files, source);
  for (const EntryFile& file : log_export.merged_files) {
    SLOTKV_RETURN_IF_ERROR(read_entry_file(file_system, file, /*reads_ahead=*/false, append_write));
  }
  SLOTKV_RETURN_IF_ERROR(read_exported_writes(
      log, source, log_export, [&](const WriteHeader& /*header*/, std::vector<LogEntry>& entries) {
        return append_write(entries);
      }));
  SLOTKV_ASSIGN_OR_RETURN(log_export.file, writer.finish_file());
  return {};
}

}  // namespace

Status write_export_file(FileSystem& file_system, CommonLog& log, LogExport& log_export) {
  if (log_export.first_write == log_export.end_write) {
    log_export.merged_files.clear();
    return {};
  }
  Status status = copy_entries(file_system, log, log_export);
  if (!status) {
    // This frees space on a full disk. The next start repeats a failed removal.
    std::ignore = file_system.remove_file(format_file_name(kEntryFile, log_export.file_number));
  }
  return status;
}

// Each batch is synced, because the log releases the former records without waiting for a sync.
Status relocate_writes(CommonLog& log, const LogExport& log_export) {
  // Bounds the memory, and the delay of other nodes' writes.
  const uint64_t max_batch_bytes = log.get_options().max_segment_bytes / 8;
  const PartitionSource source = log.copy_partitions(log_export.partitions);
  // The first pass keeps each retry for a corrupt write from appending its predecessors again.
  std::map<uint64_t, uint64_t> last_writes_by_tag;
  SLOTKV_RETURN_IF_ERROR(read_exported_writes(
      log, source, log_export, [&](const WriteHeader& header, std::vector<LogEntry>& /*entries*/) {
        last_writes_by_tag[header.get_partition_tag()] = header.write_number;
        return Status();
      }));

  std::deque<std::vector<LogEntry>> entry_lists;
  std::vector<PartitionWrite> writes;
  uint64_t batch_bytes = 0;
  return read_exported_writes(
      log, source, log_export, [&](WriteHeader header, std::vector<LogEntry>& entries) -> Status {
        const uint64_t tag = header.get_partition_tag();
        const bool is_last = header.write_number == last_writes_by_tag.at(tag);
        header.tag = is_last ? tag : tag | kStagedTagBit;
        batch_bytes += std::exchange(header.entry_bytes, 0);
        writes.push_back({header, entry_lists.emplace_back(std::exchange(entries, {}))});
        if (is_last || batch_bytes >= max_batch_bytes) {
          SLOTKV_RETURN_IF_ERROR(log.append_batch(writes, /*requires_sync=*/true));
          writes.clear();
          entry_lists.clear();
          batch_bytes = 0;
        }
        return {};
      });
}

}  // namespace slotkv
