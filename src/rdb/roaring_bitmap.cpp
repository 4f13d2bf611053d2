// The format is a sequence of buckets of 2^32 bits. Each is a sequence of containers of 2^16 bits,
// and a container is an array of bit indexes, a bit set or a list of runs.

#include "rdb/roaring_bitmap.h"

#include <algorithm>

#include "util/byte_codec.h"

namespace slotkv {
namespace {

constexpr uint32_t kCookieWithoutRuns = 12346;
constexpr uint32_t kCookieWithRuns = 12347;
constexpr size_t kContainerBitCount = 1 << 16;
constexpr size_t kMaxArrayCardinality = 4096;
constexpr size_t kMinContainerCountWithOffsets = 4;  // Applies only with runs.

class RoaringDecoder {
 public:
  RoaringDecoder(std::string_view bytes, std::string& bitmap) : reader_(bytes), bitmap_(bitmap) {}

  bool decode_buckets() {
    for (auto count = reader_.read_fixed<uint64_t>(); count > 0 && !reader_.has_failed(); --count) {
      decode_bucket(uint64_t{reader_.read_fixed<uint32_t>()} << 32);
    }
    return !reader_.has_failed() && reader_.is_at_end();
  }

 private:
  void decode_bucket(uint64_t first_bit) {
    const auto cookie = reader_.read_fixed<uint32_t>();
    const bool has_runs = (cookie & 0xffff) == kCookieWithRuns;
    if (!has_runs && cookie != kCookieWithoutRuns) {
      return reader_.mark_failed();
    }
    const size_t container_count = has_runs ? (cookie >> 16) + 1 : reader_.read_fixed<uint32_t>();
    const std::string_view run_flags = reader_.read_bytes(has_runs ? (container_count + 7) / 8 : 0);
    ByteReader headers(reader_.read_bytes(container_count * 2 * sizeof(uint16_t)));
    if (!has_runs || container_count >= kMinContainerCountWithOffsets) {
      reader_.read_bytes(container_count * sizeof(uint32_t));
    }
    for (size_t index = 0; index < container_count && !reader_.has_failed(); ++index) {
      const uint64_t container_bit =
          first_bit + headers.read_fixed<uint16_t>() * kContainerBitCount;
      const size_t cardinality = size_t{headers.read_fixed<uint16_t>()} + 1;
      if (has_runs && (static_cast<uint8_t>(run_flags[index / 8]) >> (index % 8) & 1) != 0) {
        decode_runs(container_bit);
      } else if (cardinality <= kMaxArrayCardinality) {
        decode_array(container_bit, cardinality);
      } else {
        decode_bit_set(container_bit);
      }
    }
  }

  void decode_runs(uint64_t first_bit) {
    for (auto count = reader_.read_fixed<uint16_t>(); count > 0 && !reader_.has_failed(); --count) {
      const uint64_t run_bit = first_bit + reader_.read_fixed<uint16_t>();
      set_bits(run_bit, uint64_t{reader_.read_fixed<uint16_t>()} + 1);
    }
  }

  void decode_array(uint64_t first_bit, size_t cardinality) {
    for (; cardinality > 0 && !reader_.has_failed(); --cardinality) {
      set_bits(first_bit + reader_.read_fixed<uint16_t>(), 1);
    }
  }

  void decode_bit_set(uint64_t first_bit) {
    for (size_t offset = 0; offset < kContainerBitCount; offset += 64) {
      for (auto word = reader_.read_fixed<uint64_t>(); word != 0; word &= word - 1) {
        set_bits(first_bit + offset + std::countr_zero(word), 1);
      }
    }
  }

  // The bits must ascend, which bounds the total time by the size of `bitmap_`.
  void set_bits(uint64_t bit, uint64_t count) {
    const uint64_t bit_count = bitmap_.size() * 8;
    if (bit < end_bit_ || bit >= bit_count || count > bit_count - bit) {
      return reader_.mark_failed();
    }
    for (end_bit_ = bit + count; bit < end_bit_;) {
      if (const size_t byte_count = (end_bit_ - bit) / 8; bit % 8 == 0 && byte_count > 0) {
        std::fill_n(&bitmap_[bit / 8], byte_count, '\xff');
        bit += byte_count * 8;
      } else {
        bitmap_[bit / 8] = static_cast<char>(bitmap_[bit / 8] | 0x80 >> (bit % 8));
        ++bit;
      }
    }
  }

  ByteReader reader_;
  std::string& bitmap_;
  uint64_t end_bit_ = 0;  // After the last set bit.
};

}  // namespace

bool decode_roaring_bitmap(std::string_view bytes, std::string& bitmap) {
  return RoaringDecoder(bytes, bitmap).decode_buckets();
}

}  // namespace slotkv
