#include "bench/value_codec.h"

#include <cmath>

#include "bench/key_name.h"
#include "util/random.h"

namespace slotkv::bench {
namespace {

constexpr size_t kTextOffsetCount = 8192;

}  // namespace

ValueCodec::ValueCodec(uint32_t min_bytes, uint32_t max_bytes)
    : random_text_(kTextOffsetCount + max_bytes, ' ') {
  const double size_ratio = static_cast<double>(max_bytes) / min_bytes;
  for (size_t index = 0; index < text_sizes_.size(); ++index) {
    const double quantile =
        static_cast<double>(index) / static_cast<double>(text_sizes_.size() - 1);
    text_sizes_[index] = std::lround(min_bytes * std::pow(size_ratio, quantile)) - kNumberDigits;
  }
  Random random(0);
  for (char& byte : random_text_) {
    byte = static_cast<char>('a' + random.draw_below(26));
  }
}

std::string_view ValueCodec::encode_value(Slot slot, uint32_t number, uint32_t version) {
  value_ = InlineText().append_hex(version, kNumberDigits).get_view();
  value_ += select_text(slot, number, version);
  return value_;
}

std::optional<uint32_t> ValueCodec::decode_version(Slot slot, uint32_t number,
                                                   std::string_view value) const {
  const std::optional<uint32_t> version = parse_hex_number(value.substr(0, kNumberDigits));
  if (!version || value.substr(kNumberDigits) != select_text(slot, number, *version)) {
    return std::nullopt;
  }
  return version;
}

std::string_view ValueCodec::select_text(Slot slot, uint32_t number, uint32_t version) const {
  const uint64_t key_hash = Random(uint64_t{slot.value} << 32 | number)();
  const uint64_t hash = Random(key_hash + version)();
  return {random_text_.data() + (hash >> 32) % kTextOffsetCount,
          text_sizes_[hash % text_sizes_.size()]};
}

}  // namespace slotkv::bench
