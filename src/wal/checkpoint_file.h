#pragma once

// A checkpoint file is a header, one record for each chunk, and a last record with the metadata.

#include <cstdint>
#include <memory>

#include "wal/file_system.h"
#include "wal/stored_state.h"

namespace slotkv {

// Identifies a finished checkpoint file.
struct CheckpointReference {
  uint64_t file_number = 0;
  uint64_t chunk_count = 0;
  LogPosition position;

  static constexpr size_t kVersion2FieldCount = 3;
  // XORed into each record's checksum, so that no record of an overwritten checkpoint is valid.
  uint32_t salt = 0;
};

// Writes one checkpoint file. After a failure it must not be used again.
class CheckpointWriter {
 public:
  CheckpointWriter(FileSystem& file_system, uint64_t file_number, uint32_t salt)
      : file_system_(file_system), reference_{.file_number = file_number, .salt = salt} {}

  uint64_t get_file_number() const { return reference_.file_number; }
  uint64_t get_written_bytes() const { return written_bytes_; }

  // An existing file is overwritten, and keeps whatever follows the last record.
  Status create_file();
  Status append_chunk(std::string_view chunk);
  // Makes the file and its name durable.
  Result<CheckpointReference> finish_file(const CheckpointMetadata& metadata);

 private:
  Status append_record(std::string_view body);
  Status sync_file();

  FileSystem& file_system_;
  CheckpointReference reference_;
  std::unique_ptr<File> file_;
  uint64_t written_bytes_ = 0;
  uint64_t synced_bytes_ = 0;
};

// Passes the chunks and the metadata to `loader`, holding one chunk in memory at a time.
Status load_checkpoint(FileSystem& file_system, const CheckpointReference& reference,
                       bool reads_ahead, StoredStateLoader& loader);

}  // namespace slotkv
