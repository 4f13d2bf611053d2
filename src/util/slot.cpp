#include "util/slot.h"

#include <boost/crc.hpp>

#include "util/text.h"

namespace slotkv {
namespace {

std::string_view get_hashed_part(std::string_view key) {
  const size_t open = key.find('{');
  if (open == std::string_view::npos) {
    return key;
  }
  const size_t close = key.find('}', open + 1);
  if (close == std::string_view::npos || close == open + 1) {
    return key;
  }
  return key.substr(open + 1, close - open - 1);
}

}  // namespace

Slot compute_slot(std::string_view key) {
  const std::string_view hashed_part = get_hashed_part(key);
  boost::crc_xmodem_t crc;
  crc.process_bytes(hashed_part.data(), hashed_part.size());
  return make_slot(crc.checksum() % kSlotCount);
}

std::optional<Slot> parse_slot(std::string_view text) {
  const std::optional<int64_t> index = parse_int64(text);
  if (!index || static_cast<uint64_t>(*index) >= kSlotCount) {
    return std::nullopt;
  }
  return make_slot(*index);
}

}  // namespace slotkv
