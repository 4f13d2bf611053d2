#include "rdb/rdb_input.h"

#include <tuple>

#include "rdb/crc64.h"
#include "rdb/lzf.h"
#include "rdb/rdb_format.h"

namespace slotkv {
namespace {

// First bytes of a string that are not a length.
constexpr uint8_t kInt8String = 0xc0;
constexpr uint8_t kInt16String = 0xc1;
constexpr uint8_t kInt32String = 0xc2;
constexpr uint8_t kCompressedString = 0xc3;

}  // namespace

void RdbInput::mark_corrupt(std::string_view reason) {
  mark_failed(make_error("the RDB data is corrupt at offset {}: {}", get_offset(), reason));
}

void RdbInput::mark_failed(Error error) {
  if (!has_failed()) {
    status_ = std::move(error);
    block_ = block_.substr(0, position_);
  }
}

uint64_t RdbInput::compute_checksum() const {
  return extend_crc64(checksum_before_block_, block_.substr(0, position_));
}

bool RdbInput::fetch_block() {
  if (has_failed() || !source_) {
    return false;
  }
  checksum_before_block_ = compute_checksum();
  block_offset_ += std::exchange(position_, 0);
  block_ = {};
  if (const Result<std::string_view> block = source_()) {
    block_ = *block;
  } else {
    status_ = block.get_error();
  }
  return !block_.empty();
}

void RdbInput::consume_bytes(uint64_t byte_count, std::string* output) {
  while (byte_count > 0 && !is_at_end()) {
    const std::string_view bytes = block_.substr(position_, byte_count);
    if (output != nullptr) {
      output->append(bytes);
    }
    position_ += bytes.size();
    byte_count -= bytes.size();
  }
  if (byte_count > 0 && !has_failed()) {
    status_ = make_error("the RDB data is truncated at offset {}", get_offset());
  }
}

void RdbInput::read_bytes(uint64_t byte_count, std::string& output) {
  output.clear();
  consume_bytes(byte_count, &output);
}

uint64_t RdbInput::finish_length(uint8_t first_byte) {
  if (first_byte < kRdbLength14Bits) {
    return first_byte;
  }
  if (first_byte < kRdbLength32Bits) {
    return (first_byte - kRdbLength14Bits) << 8 | read_fixed<uint8_t>();
  }
  if (first_byte == kRdbLength32Bits) {
    return __builtin_bswap32(read_fixed<uint32_t>());
  }
  if (first_byte == kRdbLength64Bits) {
    return __builtin_bswap64(read_fixed<uint64_t>());
  }
  mark_corrupt(format_text("unknown length encoding {}", first_byte));
  return 0;
}

bool RdbInput::read_string(size_t max_bytes, std::string& output) {
  const auto first_byte = read_fixed<uint8_t>();
  switch (first_byte) {
    case kInt8String:
      output = std::to_string(read_fixed<int8_t>());
      return true;
    case kInt16String:
      output = std::to_string(read_fixed<int16_t>());
      return true;
    case kInt32String:
      output = std::to_string(read_fixed<int32_t>());
      return true;
    case kCompressedString:
      return read_compressed_string(max_bytes, output);
    default:
      const uint64_t size = finish_length(first_byte);
      output.clear();
      consume_bytes(size, size <= max_bytes ? &output : nullptr);
      return size <= max_bytes;
  }
}

bool RdbInput::read_compressed_string(size_t max_bytes, std::string& output) {
  const uint64_t compressed_size = read_length();
  const uint64_t size = read_length();
  if (std::max(size, compressed_size) > max_bytes) {
    output.clear();
    skip_bytes(compressed_size);
    return false;
  }
  read_bytes(compressed_size, compressed_bytes_);
  if (expansion_callback_) {
    expansion_callback_(size);
  }
  if (!decompress_lzf(compressed_bytes_, size, output)) {
    mark_corrupt("invalid LZF data");
  }
  return true;
}

void RdbInput::skip_lengths(size_t count) {
  read_items(count, [this] { read_length(); });
}

void RdbInput::skip_string() {
  std::string ignored;
  std::ignore = read_string(0, ignored);
}

}  // namespace slotkv
