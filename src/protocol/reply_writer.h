#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/shared_value_queue.h"
#include "util/byte_buffer.h"
#include "util/result.h"

namespace slotkv {

enum class RespVersion : uint8_t { kResp2 = 2, kResp3 = 3 };

// Appends one command's reply to `output`, using the RESP2 equivalents of RESP3 types as needed.
class ReplyWriter {
 public:
  static constexpr size_t kMinBulkFramingBytes = 6;

  // `shared_values` receives what write_shared_bulk_string leaves out of `output`.
  ReplyWriter(ByteBuffer& output, RespVersion version, size_t max_output_size = SIZE_MAX,
              std::vector<SharedValue>* shared_values = nullptr)
      : output_(output),
        shared_values_(shared_values),
        max_output_size_(max_output_size),
        version_(version) {}

  RespVersion get_version() const { return version_; }
  bool is_resp3() const { return version_ == RespVersion::kResp3; }
  void set_version(RespVersion version) { version_ = version; }
  // Whether write_error was called, which fails the command.
  bool has_error() const { return has_error_; }
  // Whether a part was dropped because `output` would have exceeded `max_output_size`. The
  // reply is then malformed and must be discarded.
  bool has_overflowed() const { return has_overflowed_; }

  size_t get_available_bytes() const {
    return max_output_size_ - std::min(max_output_size_, output_.size());
  }
  // Returns whether `byte_count` more bytes fit. Otherwise the reply overflows, and the writer
  // drops all further strings, numbers and headers.
  bool admit_bytes(size_t byte_count) {
    if (output_.size() + byte_count > max_output_size_) [[unlikely]] {
      has_overflowed_ = true;
      max_output_size_ = 0;
      return false;
    }
    return true;
  }

  void write_ok() { output_.append("+OK\r\n"); }
  // `text` must not contain a line break.
  void write_simple_string(std::string_view text) {
    char* begin = output_.prepare_append(text.size() + 3);
    *begin = '+';
    output_.commit_append(encode_line(begin + 1, text) - begin);
  }
  // `message` starts with the error code. Line breaks in it become spaces.
  void write_error(std::string_view message);
  void write_error(const Error& error) { write_error(error.message); }
  // Writes OK or the error.
  void write_status(const Status& status) { status ? write_ok() : write_error(status.get_error()); }
  void write_integer(int64_t value) { write_header(':', value); }
  void write_count(uint64_t count) { write_integer(static_cast<int64_t>(count)); }
  void write_double(double value);
  void write_bulk_string(std::string_view bytes) {
    if (!admit_bytes(bytes.size())) [[unlikely]] {
      return;
    }
    char* begin = output_.prepare_append(kMaxHeaderBytes + bytes.size() + 2);
    char* body = encode_header(begin, '$', static_cast<int64_t>(bytes.size()));
    output_.commit_append(encode_line(body, bytes) - begin);
  }
  // Copies `bytes` only if there is no `shared_values`. They count toward `max_output_size`.
  void write_shared_bulk_string(SharedBytes bytes);
  // Allocates at once for about `count` bulk strings of `byte_count` bytes in all. Growing a large
  // reply by doubling takes twice the page faults. If they cannot fit, the reply overflows at once.
  void reserve_bulk_strings(size_t count, size_t byte_count) {
    constexpr size_t kTypicalFramingBytes = 9;
    if (count > 0 && admit_bytes(byte_count + (count - 1) * kMinBulkFramingBytes)) {
      output_.prepare_append(
          std::min(byte_count + count * kTypicalFramingBytes + kMaxHeaderBytes, max_output_size_));
    }
  }
  // Writes the decimal digits of `value` as a bulk string, as cursors are sent.
  void write_bulk_unsigned(uint64_t value);
  // Writes a bulk string, or null.
  void write_optional_string(std::optional<std::string_view> bytes) {
    bytes ? write_bulk_string(*bytes) : write_null();
  }
  // `format` has three characters.
  void write_verbatim_text(std::string_view text, std::string_view format = "txt");
  void write_null() { is_resp3() ? write_encoded("_\r\n") : write_encoded("$-1\r\n"); }
  void write_null_array() { is_resp3() ? write_encoded("_\r\n") : write_encoded("*-1\r\n"); }
  void write_array_header(size_t element_count) {
    write_header('*', static_cast<int64_t>(element_count));
  }
  void write_push_header(size_t element_count) {
    write_header(is_resp3() ? '>' : '*', static_cast<int64_t>(element_count));
  }
  void write_set_header(size_t element_count) {
    write_header(is_resp3() ? '~' : '*', static_cast<int64_t>(element_count));
  }
  void write_map_header(size_t pair_count) {
    is_resp3() ? write_header('%', static_cast<int64_t>(pair_count))
               : write_array_header(2 * pair_count);
  }
  // Appends bytes that are already RESP.
  void write_encoded(std::string_view bytes) {
    if (admit_bytes(bytes.size())) {
      output_.append(bytes);
    }
  }

 private:
  static constexpr size_t kMaxHeaderBytes = 23;  // The type, a signed 64-bit integer and CRLF.

  // The encode functions write at `cursor` and return the end of what they wrote.

  static char* encode_line_end(char* cursor) {
    cursor[0] = '\r';
    cursor[1] = '\n';
    return cursor + 2;
  }
  static char* encode_line(char* cursor, std::string_view bytes) {
    return encode_line_end(std::copy_n(bytes.data(), bytes.size(), cursor));
  }
  static char* encode_integer(char* cursor, int64_t value);
  static char* encode_header(char* cursor, char type, int64_t value) {
    *cursor++ = type;
    const auto magnitude = static_cast<uint64_t>(value);
    if (magnitude >= 100) {
      return encode_line_end(encode_integer(cursor, value));
    }
    // Without a branch: a tens digit of zero is overwritten.
    *cursor = static_cast<char>('0' + magnitude / 10);
    cursor += magnitude >= 10 ? 1 : 0;
    *cursor = static_cast<char>('0' + magnitude % 10);
    return encode_line_end(cursor + 1);
  }

  void write_header(char type, int64_t value) {
    if (!admit_bytes(1)) [[unlikely]] {
      return;
    }
    char* begin = output_.prepare_append(kMaxHeaderBytes);
    output_.commit_append(encode_header(begin, type, value) - begin);
  }

  ByteBuffer& output_;
  std::vector<SharedValue>* shared_values_;
  size_t max_output_size_;
  RespVersion version_;
  bool has_error_ = false;
  bool has_overflowed_ = false;
};

}  // namespace slotkv
