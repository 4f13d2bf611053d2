#pragma once

// The file of an ArchivedStream is a sequence of blocks: the u32 checksum of the rest, the u32 size
// of the payload, the u64 ID of the stream, the u64 offset of the block, and a chunk of the stream.

#include "cli/backup/archive_index.h"
#include "util/file_descriptor.h"

namespace slotkv::cli {

// Writes `bytes` of the stream at `offset`, and advances that. Does not sync.
Status append_stream_blocks(File& file, uint64_t stream_id, std::string_view bytes,
                            uint64_t& offset);

// Reads the blocks that the index lists. Errors name the file.
class StreamFileReader {
 public:
  static Result<StreamFileReader> open_file(const std::filesystem::path& directory,
                                            const ArchivedStream& stream);

  // Fails if the file is shorter than the index says.
  Status check_size() const;
  bool is_at_end() const { return offset_ >= end_offset_; }
  // The result is valid until the next call.
  Result<std::string_view> read_chunk();

 private:
  Status read_bytes(size_t byte_count);

  std::string path_;
  FileDescriptor file_;
  uint64_t stream_id_ = 0;
  uint64_t offset_ = 0;
  uint64_t end_offset_ = 0;
  std::string block_;
};

}  // namespace slotkv::cli
