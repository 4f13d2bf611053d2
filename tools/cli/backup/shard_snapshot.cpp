#include "cli/backup/shard_snapshot.h"

#include "rdb/rdb_writer.h"
#include "storage/key_reader.h"

namespace slotkv::cli {

Status ShardSnapshot::fetch_state(client::Connection& connection) {
  SLOTKV_RETURN_IF_ERROR(connection.run_checked_command({"BACKUP", "BEGIN"}));
  while (true) {
    SLOTKV_ASSIGN_OR_RETURN(const auto chunk, connection.run_checked_command({"BACKUP", "READ"}));
    if (chunk.elements.size() != 2) {
      return Error{"the reply to BACKUP READ is malformed"};
    }
    SLOTKV_RETURN_IF_ERROR(keyspace_.apply_effects(chunk.elements[0].text));
    if (!chunk.elements[1].is_null()) {
      snapshot_time_ = make_unix_time(chunk.elements[1].integer);
      return {};
    }
  }
}

SlotSet ShardSnapshot::get_owned_slots() const {
  SlotSet slots;
  for (size_t index = 0; index < kSlotCount; ++index) {
    if (keyspace_.get_slot_state(make_slot(index)) != SlotState::kAbsent) {
      slots.insert_slot(make_slot(index));
    }
  }
  return slots;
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
  KeyReader reader(keyspace_, snapshot_time_);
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
  writer.finish_snapshot();
  SLOTKV_RETURN_IF_ERROR(flush_output());
  return output->sync_data();
}

}  // namespace slotkv::cli
