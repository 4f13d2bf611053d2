#pragma once

// Binary encodings that the libraries cmsgpack and struct share.

#include <bit>

#include "scripting/lua_support.h"

namespace slotkv {

// Builds a Lua string, and aborts the script if that exceeds its limits.
class BinaryStringBuilder {
 public:
  explicit BinaryStringBuilder(lua_State* lua) : lua_(lua), runtime_(get_runtime(lua)) {}

  size_t get_size() const { return bytes_.size(); }

  void append_bytes(std::string_view bytes);
  // Truncates `value` to `byte_count` bytes, or extends it with zeros.
  void append_integer(uint64_t value, size_t byte_count, std::endian order = std::endian::big);
  // `byte_count` is 4 or 8.
  void append_float(double value, size_t byte_count, std::endian order = std::endian::big);

  void push_result() { push_string(lua_, bytes_.get_view()); }

 private:
  char* extend_string(size_t byte_count);

  lua_State* lua_;
  LuaRuntime& runtime_;
  ByteBuffer bytes_;
};

// Both keep the low 64 bits of a longer integer.
uint64_t decode_unsigned_integer(std::string_view bytes, std::endian order = std::endian::big);
int64_t decode_signed_integer(std::string_view bytes, std::endian order = std::endian::big);
// `bytes` has 4 or 8 bytes.
double decode_float(std::string_view bytes, std::endian order = std::endian::big);

}  // namespace slotkv
