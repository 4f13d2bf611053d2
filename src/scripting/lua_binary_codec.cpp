#include "scripting/lua_binary_codec.h"

namespace slotkv {

void BinaryStringBuilder::append_bytes(std::string_view bytes) {
  bytes.copy(extend_string(bytes.size()), bytes.size());
}

void BinaryStringBuilder::append_integer(uint64_t value, size_t byte_count, std::endian order) {
  char* destination = extend_string(byte_count);
  for (size_t index = 0; index < byte_count; ++index, value >>= 8) {
    destination[order == std::endian::little ? index : byte_count - 1 - index] =
        static_cast<char>(value);
  }
}

void BinaryStringBuilder::append_float(double value, size_t byte_count, std::endian order) {
  append_integer(byte_count == sizeof(float) ? std::bit_cast<uint32_t>(static_cast<float>(value))
                                             : std::bit_cast<uint64_t>(value),
                 byte_count, order);
}

char* BinaryStringBuilder::extend_string(size_t byte_count) {
  constexpr size_t kWorkPerAppend = 256;
  if (bytes_.size() + byte_count > runtime_.get_available_bytes()) {
    runtime_.abort_script(lua_, AbortReason::kMemory);
  }
  runtime_.charge_work(lua_, kWorkPerAppend + byte_count);
  char* destination = bytes_.prepare_append(byte_count);
  bytes_.commit_append(byte_count);
  return destination;
}

uint64_t decode_unsigned_integer(std::string_view bytes, std::endian order) {
  uint64_t value = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const char byte = bytes[order == std::endian::big ? index : bytes.size() - 1 - index];
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value;
}

int64_t decode_signed_integer(std::string_view bytes, std::endian order) {
  const size_t shift = 64 - 8 * std::clamp<size_t>(bytes.size(), 1, sizeof(int64_t));
  return static_cast<int64_t>(decode_unsigned_integer(bytes, order) << shift) >> shift;
}

double decode_float(std::string_view bytes, std::endian order) {
  const uint64_t bits = decode_unsigned_integer(bytes, order);
  return bytes.size() == sizeof(float) ? std::bit_cast<float>(static_cast<uint32_t>(bits))
                                       : std::bit_cast<double>(bits);
}

}  // namespace slotkv
