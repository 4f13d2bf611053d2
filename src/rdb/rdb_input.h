#pragma once

#include <functional>
#include <string>

#include "util/byte_codec.h"
#include "util/result.h"

namespace slotkv {

// Reads the primitives of RDB from untrusted bytes that arrive in blocks. Memory grows with the
// bytes received, never with a declared length. After the first failure every read returns zero or
// nothing, so only loops need to check has_failed.
class RdbInput {
 public:
  // Returns the next block, which must stay valid until the next call, or nothing at the end.
  using BlockSource = std::function<Result<std::string_view>()>;

  explicit RdbInput(std::string_view bytes) : block_(bytes) {}
  explicit RdbInput(BlockSource source) : source_(std::move(source)) {}

  // Decompression reports its output to `callback`, which may throw, as a WorkLimiter does.
  void set_expansion_callback(std::function<void(size_t)> callback) {
    expansion_callback_ = std::move(callback);
  }

  bool has_failed() const { return !status_; }
  const Status& get_status() const { return status_; }
  // Both keep an earlier failure. The second adds the present offset to `reason`.
  void mark_failed(Error error);
  void mark_corrupt(std::string_view reason);

  uint64_t get_offset() const { return block_offset_ + position_; }
  // The CRC-64 of the bytes before the present offset.
  uint64_t compute_checksum() const;
  // The unread bytes of the last block.
  size_t count_buffered_bytes() const { return block_.size() - position_; }
  // May request another block.
  bool is_at_end() { return count_buffered_bytes() == 0 && !fetch_block(); }

  // Reads a little-endian integer.
  template <std::integral Integer>
  Integer read_fixed() {
    if (count_buffered_bytes() < sizeof(Integer)) [[unlikely]] {
      std::string bytes;
      read_bytes(sizeof(Integer), bytes);
      return has_failed() ? Integer{} : load_fixed<Integer>(bytes.data());
    }
    position_ += sizeof(Integer);
    return load_fixed<Integer>(&block_[position_ - sizeof(Integer)]);
  }
  void read_bytes(uint64_t byte_count, std::string& output);
  uint64_t read_length() { return finish_length(read_fixed<uint8_t>()); }
  // Reads a string of any encoding. Skips one of over `max_bytes`, and then returns false.
  [[nodiscard]] bool read_string(size_t max_bytes, std::string& output);

  // Reads a count, and calls `read_item` that many times or until a failure.
  void read_sequence(const std::invocable auto& read_item) { read_items(read_length(), read_item); }
  void read_items(uint64_t count, const std::invocable auto& read_item) {
    for (; count > 0 && !has_failed(); --count) {
      read_item();
    }
  }

  void skip_bytes(uint64_t byte_count) { consume_bytes(byte_count, nullptr); }
  void skip_lengths(size_t count);
  void skip_string();

 private:
  bool fetch_block();
  void consume_bytes(uint64_t byte_count, std::string* output);
  uint64_t finish_length(uint8_t first_byte);
  bool read_compressed_string(size_t max_bytes, std::string& output);

  BlockSource source_;
  std::function<void(size_t)> expansion_callback_;
  std::string_view block_;
  size_t position_ = 0;
  uint64_t block_offset_ = 0;
  uint64_t checksum_before_block_ = 0;
  std::string compressed_bytes_;  // Kept for its capacity.
  Status status_;
};

}  // namespace slotkv
