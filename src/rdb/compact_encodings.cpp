#include "rdb/compact_encodings.h"

#include <array>
#include <charconv>

#include "util/byte_codec.h"

namespace slotkv {
namespace {

constexpr std::string_view kTerminator = "\xff";
constexpr uint16_t kUnknownItemCount = UINT16_MAX;

// Each function returns an item's text, which is valid until the next call.
class ItemReader : public ByteReader {
 public:
  using ByteReader::ByteReader;

  // `byte_count` is from 1 to 8.
  std::string_view read_integer(size_t byte_count) {
    std::array<char, sizeof(uint64_t)> bytes{};
    read_bytes(byte_count).copy(bytes.data(), bytes.size());
    return format_integer(load_fixed<uint64_t>(bytes.data()), 8 * byte_count);
  }

  std::string_view read_listpack_item() {
    const size_t initial_size = get_remaining().size();
    const std::string_view item = read_listpack_payload();
    // The item's size follows, for backward traversal. It has 7 bits per byte. Redis 7.0 and
    // Valkey, but not Redis 8.8, add a leading zero byte to sizes such as 2^14 - 1.
    const size_t size = initial_size - get_remaining().size();
    read_bytes((std::bit_width(size) + 6) / 7 + (get_remaining().starts_with('\0') ? 1 : 0));
    return item;
  }

  std::string_view read_ziplist_item() {
    if (read_fixed<uint8_t>() == 0xfe) {  // The size of the previous item takes 1 or 5 bytes.
      read_fixed<uint32_t>();
    }
    const size_t encoding = read_fixed<uint8_t>();
    if (encoding < 0x40) {
      return read_bytes(encoding);
    }
    if (encoding < 0x80) {
      return read_bytes((encoding & 0x3f) << 8 | read_fixed<uint8_t>());
    }
    if (encoding >= 0xf1 && encoding <= 0xfd) {
      return format_integer(encoding - 0xf1, 8);
    }
    switch (encoding) {
      case 0x80:
        return read_bytes(__builtin_bswap32(read_fixed<uint32_t>()));
      case 0xfe:
        return read_integer(1);
      case 0xc0:
        return read_integer(2);
      case 0xf0:
        return read_integer(3);
      case 0xd0:
        return read_integer(4);
      case 0xe0:
        return read_integer(8);
      default:
        mark_failed();
        return {};
    }
  }

  size_t read_zipmap_length() {
    const size_t length = read_fixed<uint8_t>();
    if (length == 0xff) {
      mark_failed();
    }
    return length == 0xfe ? read_fixed<uint32_t>() : length;
  }

 private:
  std::string_view read_listpack_payload() {
    const size_t encoding = read_fixed<uint8_t>();
    if (encoding < 0x80) {
      return format_integer(encoding, 8);
    }
    if (encoding < 0xc0) {
      return read_bytes(encoding & 0x3f);
    }
    if (encoding < 0xe0) {
      return format_integer(encoding << 8 | read_fixed<uint8_t>(), 13);
    }
    if (encoding < 0xf0) {
      return read_bytes((encoding & 0x0f) << 8 | read_fixed<uint8_t>());
    }
    if (encoding == 0xf0) {
      return read_bytes(read_fixed<uint32_t>());
    }
    if (encoding <= 0xf4) {
      constexpr std::array<size_t, 4> kIntegerWidths{2, 3, 4, 8};
      return read_integer(kIntegerWidths[encoding - 0xf1]);
    }
    mark_failed();
    return {};
  }

  // Formats the two's complement integer in the low `bit_count` bits of `bits`.
  std::string_view format_integer(uint64_t bits, size_t bit_count) {
    const int64_t value = static_cast<int64_t>(bits << (64 - bit_count)) >> (64 - bit_count);
    return {digits_.data(), std::to_chars(digits_.begin(), digits_.end(), value).ptr};
  }

  std::array<char, 20> digits_{};
};

// Reads the item count, the items and the terminator, with which listpacks and ziplists both end.
bool decode_items(ItemReader& reader, std::string_view (ItemReader::*read_item)(),
                  const CompactItemVisitor& visitor) {
  const auto declared_count = reader.read_fixed<uint16_t>();
  size_t item_count = 0;
  for (; reader.get_remaining() != kTerminator; ++item_count) {
    const std::string_view item = (reader.*read_item)();
    if (reader.has_failed()) {
      return false;
    }
    visitor(item);
  }
  return declared_count == kUnknownItemCount || declared_count == item_count;
}

}  // namespace

bool decode_listpack(std::string_view bytes, const CompactItemVisitor& visitor) {
  ItemReader reader(bytes);
  return reader.read_fixed<uint32_t>() == bytes.size() &&
         decode_items(reader, &ItemReader::read_listpack_item, visitor);
}

bool decode_ziplist(std::string_view bytes, const CompactItemVisitor& visitor) {
  ItemReader reader(bytes);
  const auto declared_size = reader.read_fixed<uint32_t>();
  reader.read_fixed<uint32_t>();  // The offset of the last item.
  return declared_size == bytes.size() &&
         decode_items(reader, &ItemReader::read_ziplist_item, visitor);
}

bool decode_zipmap(std::string_view bytes, const CompactItemVisitor& visitor) {
  constexpr size_t kUnknownPairCount = 254;
  ItemReader reader(bytes);
  const size_t declared_count = reader.read_fixed<uint8_t>();
  size_t pair_count = 0;
  for (; reader.get_remaining() != kTerminator; ++pair_count) {
    const std::string_view name = reader.read_bytes(reader.read_zipmap_length());
    const size_t value_size = reader.read_zipmap_length();
    const size_t padding_size = reader.read_fixed<uint8_t>();
    const std::string_view value = reader.read_bytes(value_size);
    reader.read_bytes(padding_size);
    if (reader.has_failed()) {
      return false;
    }
    visitor(name);
    visitor(value);
  }
  return declared_count == kUnknownPairCount || declared_count == pair_count;
}

bool decode_intset(std::string_view bytes, const CompactItemVisitor& visitor) {
  ItemReader reader(bytes);
  const size_t width = reader.read_fixed<uint32_t>();
  const size_t item_count = reader.read_fixed<uint32_t>();
  if (reader.has_failed() || (width != 2 && width != 4 && width != 8) ||
      reader.get_remaining().size() != width * item_count) {
    return false;
  }
  while (!reader.is_at_end()) {
    visitor(reader.read_integer(width));
  }
  return true;
}

}  // namespace slotkv
