#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <vector>

#include "util/byte_buffer.h"
#include "util/file_descriptor.h"

namespace slotkv::cli {

struct SpoolRecord {
  uint64_t tag = 0;  // Stored with the bytes, and not interpreted.
  std::string_view bytes;
};

// Append-only sequences of records, in a temporary file that has no name. Each sequence is a linked
// list of 4 KiB pages, of which only the last is in memory. Thread-safe.
class RecordSpool {
 public:
  explicit RecordSpool(size_t sequence_count) : sequences_(sequence_count) {}

  // Errors refer to `directory` by `flag_name`.
  Status open_file(const std::filesystem::path& directory, std::string_view flag_name);

  size_t count_sequences() const { return sequences_.size(); }
  Status append_record(size_t sequence_index, const SpoolRecord& record);
  // No RecordReader may have read the sequence.
  void clear_sequence(size_t sequence_index);

 private:
  friend class RecordReader;

  struct Sequence {
    mutable std::mutex mutex;
    uint64_t first_page_offset = 0;
    uint64_t last_page_offset = 0;
    std::string last_page;
  };

  struct Cursor {
    size_t sequence_index = 0;
    uint64_t page_offset = 0;  // Zero before the first page is known.
    size_t position = 0;       // In the page.
  };

  Status append_bytes(Sequence& sequence, std::string_view bytes);
  // Appends the rest of the cursor's page to `output`. Returns whether that was the last page.
  Result<bool> read_page(Cursor& cursor, ByteBuffer& output) const;
  Status check_page_transfer(ssize_t byte_count, std::string_view operation) const;

  FileDescriptor file_;
  std::string flag_name_;
  std::atomic<uint64_t> page_count_ = 0;
  std::vector<Sequence> sequences_;
};

// Reads the records of some sequences in passes. A pass returns those appended since the last one,
// in the order of each sequence.
class RecordReader {
 public:
  explicit RecordReader(const RecordSpool& spool) : spool_(spool) {}

  void add_sequence(size_t sequence_index) { cursors_.push_back({sequence_index}); }
  // Returns false at the end of a pass. `record` is valid until the next call.
  Result<bool> read_record(SpoolRecord& record);

 private:
  const RecordSpool& spool_;
  std::vector<RecordSpool::Cursor> cursors_;
  size_t cursor_index_ = 0;
  ByteBuffer buffer_;
};

}  // namespace slotkv::cli
