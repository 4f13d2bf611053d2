#include "storage/listing_lock.h"

#include "util/glob.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr std::string_view kNamePrefix = "\xFFslotkv-listing\xFF";

}  // namespace

std::optional<ListingLock> ListingLock::decode_name(std::string_view name) {
  if (!name.starts_with(kNamePrefix)) [[likely]] {
    return std::nullopt;
  }
  ListingLock lock;
  ByteReader reader(name.substr(kNamePrefix.size()));
  read_value(reader, lock, kFormatVersion1);
  return reader.has_failed() ? std::nullopt : std::optional(lock);
}

std::string ListingLock::encode_name() const {
  ByteBuffer name;
  name.append(kNamePrefix);
  append_value(name, *this, kFormatVersion1);
  return std::string(name.get_view());
}

bool ListingLock::covers(const SlotKey& key) const {
  return key.get_slot() >= slots.first && key.get_slot() <= slots.last &&
         (pattern.empty() || matches_glob(pattern, key.get_name()));
}

}  // namespace slotkv
