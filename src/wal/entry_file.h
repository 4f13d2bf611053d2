#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "wal/state_records.h"

namespace slotkv {

// Writes one entry file, which it creates with the first chunk. After a failure it must not be used
// again.
class EntryFileWriter {
 public:
  EntryFileWriter(FileSystem& file_system, uint64_t file_number, uint32_t salt)
      : writer_(file_system, kEntryFile, file_number, salt) {}

  // `entries` are consecutive and not empty. If the log has the first one's index, they replace it
  // from there on. They stay in one chunk: a load takes the entries of earlier chunks as final once
  // they are committed, but the retry of a write repeats all of it.
  Status append_write(std::span<const LogEntry> entries);
  Status append_entry(const LogEntry& entry) { return append_write({&entry, 1}); }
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
