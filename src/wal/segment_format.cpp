#include "wal/segment_format.h"

#include <xxhash.h>

#include "util/crc32c.h"

namespace slotkv {

ByteBuffer encode_segment_header(uint64_t segment_number, uint64_t salt) {
  ByteBuffer body;
  append_fixed(body, segment_number);
  append_fixed(body, salt);
  return encode_leading_record(kSegmentFile, body.get_view());
}

Result<uint64_t> read_segment_salt(const FileKind& kind, std::string_view contents,
                                   uint64_t segment_number) {
  const std::string name = format_file_name(kind, segment_number);
  ByteReader file_reader(contents);
  SLOTKV_ASSIGN_OR_RETURN(const std::string_view body,
                          read_leading_record(file_reader, kind, name));
  ByteReader reader(body);
  const auto stored_number = reader.read_fixed<uint64_t>();
  const auto salt = reader.read_fixed<uint64_t>();
  if (reader.has_failed() || stored_number != segment_number) {
    return make_corruption_error(name, kFileHeaderBytes,
                                 format_text("header names segment {}", stored_number));
  }
  return salt;
}

void append_batch_header(ByteBuffer& output, const BatchHeader& header) {
  const size_t header_offset = output.size();
  for (const uint64_t field :
       {header.salt, header.run_id, header.synced_batch_count, header.body_bytes, header.digest}) {
    append_fixed(output, field);
  }
  append_fixed(output, compute_crc32c(output.get_view().substr(header_offset)));
}

std::optional<BatchHeader> decode_batch_header(std::string_view bytes, uint64_t salt) {
  ByteReader reader(bytes);
  const BatchHeader header = {.salt = reader.read_fixed<uint64_t>(),
                              .run_id = reader.read_fixed<uint64_t>(),
                              .synced_batch_count = reader.read_fixed<uint64_t>(),
                              .body_bytes = reader.read_fixed<uint64_t>(),
                              .digest = reader.read_fixed<uint64_t>()};
  const auto checksum = reader.read_fixed<uint32_t>();
  if (reader.has_failed() || header.salt != salt ||
      checksum != compute_crc32c(bytes.substr(0, kBatchHeaderBytes - sizeof(checksum)))) {
    return std::nullopt;
  }
  return header;
}

uint64_t compute_batch_digest(uint64_t previous_digest, uint64_t run_id,
                              std::span<const std::string_view> body_parts) {
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  XXH3_64bits_update(&state, &previous_digest, sizeof(previous_digest));
  XXH3_64bits_update(&state, &run_id, sizeof(run_id));
  for (const std::string_view part : body_parts) {
    XXH3_64bits_update(&state, part.data(), part.size());
  }
  return XXH3_64bits_digest(&state);
}

}  // namespace slotkv
