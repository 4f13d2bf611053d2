#include "wal/entry_file.h"

#include <algorithm>

#include "util/byte_size.h"

namespace slotkv {
namespace {

// A group commit on the same disk may have to wait for the write of one chunk.
constexpr size_t kChunkBytes = 256 * kKiB;

}  // namespace

Status EntryFileWriter::append_write(std::span<const LogEntry> entries) {
  const LogIndex index = entries.front().get_position().index;
  if (!chunk_.empty() && (index != last_index_ + 1 || chunk_.size() >= kChunkBytes)) {
    SLOTKV_RETURN_IF_ERROR(write_chunk());
  }
  for (const LogEntry& entry : entries) {
    chunk_.append(entry.get_encoded());
  }
  last_index_ = entries.back().get_position().index;
  max_index_ = std::max(max_index_, last_index_);
  return {};
}

Result<std::optional<EntryFile>> EntryFileWriter::finish_file() {
  if (chunk_.empty()) {
    return {std::nullopt};
  }
  SLOTKV_RETURN_IF_ERROR(write_chunk());
  SLOTKV_ASSIGN_OR_RETURN(const CheckpointReference reference,
                          writer_.finish_file({.position = {.index = max_index_}}));
  return {EntryFile{reference, writer_.get_written_bytes()}};
}

Status EntryFileWriter::write_chunk() {
  if (writer_.get_written_bytes() == 0) {
    SLOTKV_RETURN_IF_ERROR(writer_.create_file());
  }
  SLOTKV_RETURN_IF_ERROR(writer_.append_chunk(chunk_.get_view()));
  chunk_.clear();
  return {};
}

Status read_entry_file(FileSystem& file_system, const EntryFile& file, bool reads_ahead,
                       const std::function<Status(std::vector<LogEntry>&)>& handle_write) {
  std::vector<LogEntry> entries;
  SLOTKV_RETURN_IF_ERROR(read_checkpoint_file(
      file_system, kEntryFile, file.reference, reads_ahead, [&](std::string_view chunk) {
        return decode_entries(chunk, entries) ? handle_write(entries)
                                              : make_error("a chunk has an invalid entry");
      }));
  return {};
}

}  // namespace slotkv
