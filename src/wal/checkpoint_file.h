#pragma once

// A checkpoint file is a header, one record for each chunk, and a last record with the metadata.
// An entry file has the same layout.

#include <cstdint>
#include <functional>
#include <memory>

#include "wal/disk_request.h"
#include "wal/file_format.h"
#include "wal/file_system.h"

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
  CheckpointWriter(FileSystem& file_system, const FileKind& kind, uint64_t file_number,
                   uint32_t salt)
      : file_system_(file_system),
        kind_(kind),
        reference_{.file_number = file_number, .salt = salt} {}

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
  FileKind kind_;
  CheckpointReference reference_;
  std::unique_ptr<File> file_;
  uint64_t written_bytes_ = 0;
  uint64_t synced_bytes_ = 0;
};

// Passes the chunks to `load_chunk`, holding few of them in memory at a time.
Result<CheckpointMetadata> read_checkpoint_file(
    FileSystem& file_system, const FileKind& kind, const CheckpointReference& reference,
    bool reads_ahead, const std::function<Status(std::string_view)>& load_chunk);

}  // namespace slotkv
