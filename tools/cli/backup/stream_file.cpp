#include "cli/backup/stream_file.h"

#include <fcntl.h>

#include "util/byte_codec.h"
#include "util/byte_size.h"
#include "util/crc32c.h"

namespace slotkv::cli {
namespace {

struct StreamBlockHeader {
  uint32_t checksum;
  uint32_t payload_bytes;
  uint64_t stream_id;
  uint64_t offset;
};

constexpr size_t kMaxBlockPayloadBytes = 4 * kMiB;

uint32_t compute_block_checksum(std::string_view block) {
  return compute_crc32c(block.substr(sizeof(StreamBlockHeader::checksum)));
}

}  // namespace

Status append_stream_blocks(File& file, uint64_t stream_id, std::string_view bytes,
                            uint64_t& offset) {
  while (!bytes.empty()) {
    const std::string_view payload = bytes.substr(0, kMaxBlockPayloadBytes);
    const StreamBlockHeader header{0, static_cast<uint32_t>(payload.size()), stream_id, offset};
    std::string block(sizeof(header), '\0');
    std::memcpy(block.data(), &header, sizeof(header));
    block += payload;
    store_fixed(block.data(), compute_block_checksum(block));
    SLOTKV_RETURN_IF_ERROR(file.write_at(offset, block));
    offset += block.size();
    bytes.remove_prefix(payload.size());
  }
  return {};
}

Result<StreamFileReader> StreamFileReader::open_file(const std::filesystem::path& directory,
                                                     const ArchivedStream& stream) {
  StreamFileReader reader;
  reader.path_ = directory / stream.get_file_name();
  reader.file_ = FileDescriptor(::open(reader.path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!reader.file_) {
    return make_system_error("open " + reader.path_);
  }
  reader.stream_id_ = stream.id;
  reader.end_offset_ = stream.file_bytes;
  return reader;
}

Status StreamFileReader::check_size() const {
  if (const off_t size = ::lseek(file_.get(), 0, SEEK_END); std::cmp_less(size, end_offset_)) {
    return make_error("{} is truncated: it has {} bytes, and {} lists {}", path_, size,
                      kArchiveIndexName, end_offset_);
  }
  return {};
}

Status StreamFileReader::read_bytes(size_t byte_count) {
  block_.resize(byte_count);
  if (::pread(file_.get(), block_.data(), byte_count, static_cast<off_t>(offset_)) < 0) {
    return make_system_error("read " + path_);
  }
  return {};
}

// A short read leaves other bytes in the block, which fail its checks.
Result<std::string_view> StreamFileReader::read_chunk() {
  StreamBlockHeader header{};
  block_.clear();
  SLOTKV_RETURN_IF_ERROR(read_bytes(sizeof(header)));
  std::memcpy(&header, block_.data(), sizeof(header));
  if (header.stream_id == stream_id_ && header.offset == offset_ &&
      header.payload_bytes <= kMaxBlockPayloadBytes) {
    SLOTKV_RETURN_IF_ERROR(read_bytes(sizeof(header) + header.payload_bytes));
    if (header.checksum == compute_block_checksum(block_)) {
      offset_ += block_.size();
      return std::string_view(block_).substr(sizeof(header));
    }
  }
  SLOTKV_RETURN_IF_ERROR(check_size());
  return make_error("{} is corrupt in the block at offset {}", path_, offset_);
}

}  // namespace slotkv::cli
