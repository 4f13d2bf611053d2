#include "storage/streams/stream_records.h"

#include "util/text.h"

namespace slotkv {
namespace {

// A value starts with a varint. An even one is twice the size of the text that follows.
constexpr uint64_t kWideIntegerTag = 1;  // Eight bytes follow.
constexpr uint64_t kMaxTaggedInteger = uint64_t{1} << 62;

// Any other odd varint holds an integer, whose sign is its lowest bit.
uint64_t encode_zigzag(int64_t value) {
  return static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63);
}
int64_t decode_zigzag(uint64_t bits) { return static_cast<int64_t>(bits >> 1 ^ -(bits & 1)); }

}  // namespace

bool fits_stream_entry(StreamFields fields) {
  constexpr size_t kMaxEntryOverheadBytes = 64;
  constexpr size_t kMaxSizeBytes = 4;
  size_t byte_count = kMaxEntryOverheadBytes;
  for (const std::string_view text : fields) {
    byte_count += kMaxSizeBytes + text.size();
  }
  return fields.size() <= 2 * kMaxStreamFieldCount && byte_count <= kMaxValueBytes;
}

void StreamEntry::visit_fields(
    const std::function<void(std::string_view, std::string_view)>& visitor) const {
  ByteReader name_reader(names);
  ByteReader value_reader(values);
  for (name_reader.read_varint(); !name_reader.is_at_end();) {
    const std::string_view name = name_reader.read_sized_bytes();
    const uint64_t tag = value_reader.read_varint();
    if (tag % 2 == 0) {
      visitor(name, value_reader.read_bytes(tag / 2));
      continue;
    }
    const int64_t integer =
        tag == kWideIntegerTag ? value_reader.read_fixed<int64_t>() : decode_zigzag(tag / 2 - 1);
    std::array<char, 20> digits;
    visitor(name, {digits.data(), std::to_chars(digits.begin(), digits.end(), integer).ptr});
  }
}

void append_entry_names(StreamFields fields, StreamRecord& output) {
  output.append_field(fields.size() / 2);
  for (size_t index = 0; index < fields.size(); index += 2) {
    output.append_field(fields[index].size());
    output.append_field(fields[index]);
  }
}

void skip_entry_value(ByteReader& reader) {
  const uint64_t tag = reader.read_varint();
  reader.read_bytes(tag % 2 == 0 ? tag / 2 : tag == kWideIntegerTag ? sizeof(int64_t) : 0);
}

void append_entry_value(std::string_view value, StreamRecord& output) {
  const std::optional<int64_t> integer = parse_int64(value);
  if (!integer) {
    output.append_field(2 * value.size());
    output.append_field(value);
  } else if (const uint64_t bits = encode_zigzag(*integer); bits <= kMaxTaggedInteger) {
    output.append_field(2 * (bits + 1) + 1);
  } else {
    output.append_field(kWideIntegerTag);
    output.append_field(view_state_bytes(*integer));
  }
}

}  // namespace slotkv
