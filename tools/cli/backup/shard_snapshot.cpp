#include "cli/backup/shard_snapshot.h"

#include "rdb/rdb_writer.h"
#include "storage/key_reader.h"

namespace slotkv::cli {
namespace {

constexpr uint64_t kPartitionBytes = 8 * kMiB;
constexpr uint64_t kMaxPartitionCount = 4096;

}  // namespace

ShardSnapshot::ShardSnapshot(uint64_t memory_bytes)
    : spool_(std::min(memory_bytes / kPartitionBytes + 1, kMaxPartitionCount)) {}

Status ShardSnapshot::fetch_state(client::Connection& connection,
                                  const std::filesystem::path& spool_directory) {
  spool_status_ = spool_.open_file(spool_directory);
  SLOTKV_RETURN_IF_ERROR(spool_status_);
  SLOTKV_RETURN_IF_ERROR(connection.run_checked_command({"BACKUP", "BEGIN"}));
  while (true) {
    SLOTKV_ASSIGN_OR_RETURN(const auto chunk, connection.run_checked_command({"BACKUP", "READ"}));
    if (chunk.elements.size() != 2) {
      return Error{"the reply to BACKUP READ is malformed"};
    }
    spool_status_ = spool_.append_effects(chunk.elements[0].text);
    SLOTKV_RETURN_IF_ERROR(spool_status_);
    if (!chunk.elements[1].is_null()) {
      snapshot_time_ = make_unix_time(chunk.elements[1].integer);
      return {};
    }
  }
}

Status ShardSnapshot::write_rdb_file(FileSystem& directory, BackupFile& file) const {
  SLOTKV_RETURN_IF_ERROR(directory.remove_file(file.name));
  SLOTKV_ASSIGN_OR_RETURN(const auto output,
                          directory.open_file(file.name, {.should_create = true}));
  RdbWriter writer;
  const auto flush_output = [&] {
    const ByteBuffer bytes = writer.take_output();
    return output->write_at(std::exchange(file.byte_count, file.byte_count + bytes.size()),
                            bytes.get_view());
  };
  file.snapshot_time = snapshot_time_;
  const auto write_partition = [&](const Keyspace& partition) -> Status {
    KeyReader reader(partition, snapshot_time_);
    for (const Slot slot : file.slots.list_slots()) {
      std::vector<const Entry*> entries;
      reader.scan_slot(slot, 0, SIZE_MAX, {}, entries);
      file.key_count += entries.size();
      for (const Entry* entry : entries) {
        writer.append_entry(*entry);
        if (writer.count_buffered_bytes() >= kMiB) {
          SLOTKV_RETURN_IF_ERROR(flush_output());
        }
      }
    }
    return {};
  };
  SLOTKV_RETURN_IF_ERROR(spool_.visit_partitions(write_partition));
  writer.finish_snapshot();
  SLOTKV_RETURN_IF_ERROR(flush_output());
  return output->sync_data();
}

}  // namespace slotkv::cli
