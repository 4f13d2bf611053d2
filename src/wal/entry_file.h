#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "wal/state_records.h"

namespace slotkv {

// Writes one entry file, which it creates with the first chunk. After a failure it must not be used
// again.
class EntryFileWriter {
 public:
  EntryFileWriter(FileSystem& file_system, uint64_t file_number, uint32_t salt)
      : writer_(file_system, kEntryFile, file_number, salt) {}

  // An entry whose index the log already has replaces the log from there on.
  Status append_entry(const LogEntry& entry);
  // Makes the file durable. Returns no file if there was no entry.
  Result<std::optional<EntryFile>> finish_file();

 private:
  Status write_chunk();

  CheckpointWriter writer_;
  ByteBuffer chunk_;
  LogIndex last_index_;
  LogIndex max_index_;
};

// Passes the entries of each chunk to `handle_write`.
Status read_entry_file(FileSystem& file_system, const EntryFile& file, bool reads_ahead,
                       const std::function<Status(std::vector<LogEntry>&)>& handle_write);

}  // namespace slotkv
