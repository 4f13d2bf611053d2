#include "protocol/reply_writer.h"

#include <array>
#include <charconv>

#include "protocol/double_text.h"
#include "util/check.h"

namespace slotkv {

void ReplyWriter::write_error(std::string_view message) {
  has_error_ = true;
  char* begin = output_.prepare_append(message.size() + 3);
  *begin = '-';
  char* end = std::replace_copy_if(
      message.begin(), message.end(), begin + 1,
      [](char byte) { return byte == '\r' || byte == '\n'; }, ' ');
  output_.commit_append(encode_line_end(end) - begin);
}

void ReplyWriter::write_double(double value) {
  const DoubleText text(value);
  if (!is_resp3()) {
    return write_bulk_string(text.get_view());
  }
  if (!admit_bytes(text.get_view().size())) {
    return;
  }
  char* begin = output_.prepare_append(text.get_view().size() + 3);
  *begin = ',';
  output_.commit_append(encode_line(begin + 1, text.get_view()) - begin);
}

void ReplyWriter::write_shared_bulk_string(SharedBytes bytes) {
  if (shared_values_ == nullptr) {
    SLOTKV_CHECK(bytes->get_part(0).size() == bytes->size());  // A new snapshot is contiguous.
    return write_bulk_string(bytes->get_part(0));
  }
  if (!admit_bytes(bytes->size())) {
    return;
  }
  write_header('$', static_cast<int64_t>(bytes->size()));
  max_output_size_ -= bytes->size();
  shared_values_->push_back({output_.size(), std::move(bytes)});
  output_.append("\r\n");
}

void ReplyWriter::write_bulk_unsigned(uint64_t value) {
  std::array<char, 20> digits;
  write_bulk_string({digits.data(), std::to_chars(digits.begin(), digits.end(), value).ptr});
}

void ReplyWriter::write_verbatim_text(std::string_view text, std::string_view format) {
  if (!is_resp3()) {
    return write_bulk_string(text);
  }
  if (!admit_bytes(text.size())) {
    return;
  }
  write_header('=', static_cast<int64_t>(format.size() + 1 + text.size()));
  output_.append(format);
  output_.push_back(':');
  output_.append(text);
  output_.append("\r\n");
}

char* ReplyWriter::encode_integer(char* cursor, int64_t value) {
  return std::to_chars(cursor, cursor + 20, value).ptr;
}

}  // namespace slotkv
