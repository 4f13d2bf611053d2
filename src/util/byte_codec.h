#pragma once

// Primitives of the disk and peer formats: little-endian integers, LEB128 varints and
// length-prefixed byte strings.

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "util/byte_buffer.h"

namespace slotkv {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kMaxVarintBytes = 10;

template <std::integral Integer>
Integer load_fixed(const char* source) {
  Integer value;
  std::memcpy(&value, source, sizeof(value));
  return value;
}

template <std::integral Integer>
void store_fixed(char* destination, Integer value) {
  std::memcpy(destination, &value, sizeof(value));
}

// Writes at most kMaxVarintBytes and returns the end of the written bytes.
inline char* store_varint(char* destination, uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    *destination++ = static_cast<char>(value | 0x80);
  }
  *destination++ = static_cast<char>(value);
  return destination;
}

template <std::integral Integer>
void append_fixed(ByteBuffer& output, Integer value) {
  store_fixed(output.prepare_append(sizeof(value)), value);
  output.commit_append(sizeof(value));
}

inline void append_varint(ByteBuffer& output, uint64_t value) {
  char* begin = output.prepare_append(kMaxVarintBytes);
  output.commit_append(store_varint(begin, value) - begin);
}

inline void append_sized_bytes(ByteBuffer& output, std::string_view bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

// Reads untrusted bytes. After the first failure every read returns zero or an empty view, so a
// caller checks has_failed once, before it uses the values.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  bool has_failed() const { return has_failed_; }
  bool is_at_end() const { return input_.empty(); }
  std::string_view get_remaining() const { return input_; }

  void mark_failed() {
    has_failed_ = true;
    input_ = {};
  }

  std::string_view read_bytes(size_t byte_count) {
    if (byte_count > input_.size()) [[unlikely]] {
      mark_failed();
      return {};
    }
    const std::string_view bytes(input_.data(), byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }

  template <std::integral Integer>
  Integer read_fixed() {
    const std::string_view bytes = read_bytes(sizeof(Integer));
    return bytes.empty() ? Integer{} : load_fixed<Integer>(bytes.data());
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const auto byte = read_fixed<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) {
        return has_failed_ ? 0 : value;
      }
    }
    mark_failed();
    return 0;
  }

  std::string_view read_sized_bytes() { return read_bytes(read_varint()); }

 private:
  std::string_view input_;
  bool has_failed_ = false;
};

}  // namespace slotkv
