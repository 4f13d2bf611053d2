#include "wal/file_format.h"

#include <algorithm>
#include <charconv>

#include "util/crc32c.h"

namespace slotkv {

std::string format_file_name(const FileKind& kind, uint64_t number) {
  return format_text("{}{:08}", kind.name_prefix, number);
}

std::vector<uint64_t> find_file_numbers(const FileKind& kind, std::span<const std::string> names) {
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    if (!name.starts_with(kind.name_prefix)) {
      continue;
    }
    uint64_t number = 0;
    std::from_chars(name.data() + kind.name_prefix.size(), name.data() + name.size(), number);
    if (name == format_file_name(kind, number)) {
      numbers.push_back(number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

Error make_corruption_error(std::string_view file_name, uint64_t offset, std::string_view reason) {
  return make_error("corrupt file {} at offset {}: {}", file_name, offset, reason)
      .with_code(ErrorCode::kCorruption);
}

Status require_file(const FileKind& kind, uint64_t number, std::span<const std::string> names) {
  const std::string name = format_file_name(kind, number);
  if (!std::ranges::binary_search(names, name)) {
    return make_corruption_error(name, 0, "the file is missing");
  }
  return {};
}

void append_file_header(ByteBuffer& output, const FileKind& kind, uint32_t version) {
  const size_t header_offset = output.size();
  output.append(kind.magic);
  append_fixed(output, version);
  append_fixed(output, compute_crc32c(output.get_view().substr(header_offset)));
}

Status read_file_header(ByteReader& reader, const FileKind& kind, std::string_view file_name) {
  const std::string_view fields = reader.read_bytes(kFileHeaderBytes - sizeof(uint32_t));
  if (reader.read_fixed<uint32_t>() != compute_crc32c(fields) || !fields.starts_with(kind.magic)) {
    return make_corruption_error(file_name, 0, "invalid file header");
  }
  const auto version = load_fixed<uint32_t>(fields.data() + kind.magic.size());
  if (version > kLatestFormatVersion) {
    return make_error("{} has format version {}, but this server reads only up to version {}",
                      file_name, version, kLatestFormatVersion);
  }
  return {};
}

RecordHeader make_record_header(std::string_view body, uint32_t salt) {
  // The CRC of no bytes is 0. Without the complement, zeroed blocks would be valid empty records.
  return {.body_bytes = body.size(), .checksum = ~compute_crc32c(body) ^ salt};
}

void append_record_header(ByteBuffer& output, std::string_view body, uint32_t salt) {
  const RecordHeader header = make_record_header(body, salt);
  append_fixed(output, header.body_bytes);
  append_fixed(output, header.checksum);
}

RecordHeader read_record_header(ByteReader& reader) {
  return {.body_bytes = reader.read_fixed<uint64_t>(), .checksum = reader.read_fixed<uint32_t>()};
}

ByteBuffer encode_leading_record(const FileKind& kind, std::string_view body) {
  ByteBuffer output;
  append_file_header(output, kind);
  append_record_header(output, body);
  output.append(body);
  return output;
}

Result<std::string_view> read_leading_record(ByteReader& reader, const FileKind& kind,
                                             std::string_view file_name) {
  SLOTKV_RETURN_IF_ERROR(read_file_header(reader, kind, file_name));
  const RecordHeader header = read_record_header(reader);
  const std::string_view body = reader.read_bytes(header.body_bytes);
  if (header != make_record_header(body)) {
    return make_corruption_error(file_name, kFileHeaderBytes, "wrong record checksum");
  }
  return body;
}

}  // namespace slotkv
