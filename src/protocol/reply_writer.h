#pragma once

#include <cstdint>
#include <string_view>

#include "util/byte_buffer.h"
#include "util/result.h"

namespace slotkv {

enum class RespVersion : uint8_t { kResp2 = 2, kResp3 = 3 };

// Appends one command's reply to `output`, using the RESP2 equivalents of RESP3 types as needed.
class ReplyWriter {
 public:
  ReplyWriter(ByteBuffer& output, RespVersion version) : output_(output), version_(version) {}

  RespVersion get_version() const { return version_; }
  void set_version(RespVersion version) { version_ = version; }
  // Whether write_error was called, which fails the command.
  bool has_error() const { return has_error_; }

  void write_ok();
  void write_simple_string(std::string_view text);
  // `message` starts with the error code. Line breaks in it become spaces.
  void write_error(std::string_view message);
  void write_error(const Error& error) { write_error(error.message); }
  // Writes OK or the error.
  void write_status(const Status& status);
  void write_integer(int64_t value);
  void write_count(uint64_t count) { write_integer(static_cast<int64_t>(count)); }
  void write_double(double value);
  void write_bulk_string(std::string_view bytes);
  void write_verbatim_text(std::string_view text);
  void write_null();
  void write_null_array();
  void write_array_header(size_t element_count);
  void write_set_header(size_t element_count);
  void write_map_header(size_t pair_count);
  // Appends bytes that are already RESP.
  void write_encoded(std::string_view bytes) { output_.append(bytes); }

 private:
  ByteBuffer& output_;
  RespVersion version_;
  bool has_error_ = false;
};

}  // namespace slotkv
