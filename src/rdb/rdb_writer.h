#pragma once

#include "rdb/back_length_width.h"
#include "storage/key_reader.h"
#include "util/byte_buffer.h"

namespace slotkv {

// Returns the reply of DUMP for `entry`, which `reader` has found.
ByteBuffer encode_dump_payload(KeyReader& reader, const Entry& entry,
                               BackLengthWidth width = BackLengthWidth::kStandard);

// What a snapshot holds that needs a later RDB version.
struct RdbContents {
  bool has_field_deadlines = false;  // Redis cannot load those.
  bool has_streams = false;
  bool has_libraries = false;
};

// Encodes a snapshot of database 0 incrementally.
class RdbWriter {
 public:
  // The entries must not have what `contents` excludes.
  explicit RdbWriter(RdbContents contents);

  void append_library(std::string_view source);
  void append_entry(KeyReader& reader, const Entry& entry);
  // Appends the end marker and the checksum. No entry may follow.
  void finish_snapshot();

  size_t count_buffered_bytes() const { return output_.size(); }
  // Returns the bytes encoded since the last call.
  ByteBuffer take_output();

 private:
  ByteBuffer output_;
  uint64_t checksum_ = 0;  // Of the bytes that were taken.
};

}  // namespace slotkv
