#include "storage/collections/packed_collection.h"

#include <cmath>

namespace slotkv {

bool is_valid_element_value(ValueType type, std::string_view value) {
  if (type == ValueType::kSortedSet) {
    return value.size() == sizeof(double) && !std::isnan(decode_score(value));
  }
  return type == ValueType::kHash || value.empty();
}

PackedCollection::Iterator PackedCollection::Iterator::skip_elements(size_t count) const {
  Iterator iterator = *this;
  for (; count > 0; --count) {
    ++iterator;
  }
  return iterator;
}

bool PackedCollection::is_valid(ValueType type) const {
  if (bytes_.empty() || bytes_.size() > kMaxBytes) {
    return false;
  }
  std::optional<CollectionElement> previous;
  for (ByteReader reader(bytes_); !reader.is_at_end();) {
    const Iterator iterator(reader.get_remaining().data());
    const size_t name_size = reader.read_fixed<uint8_t>();
    reader.read_bytes(name_size + reader.read_fixed<uint8_t>());
    if (reader.has_failed()) {
      return false;
    }
    const CollectionElement element = *iterator;
    if (!is_valid_element_value(type, element.value) ||
        (!is_item_sequence(type) && find_element(element.name) != iterator) ||
        (type == ValueType::kSortedSet && previous && !is_ranked_before(*previous, element))) {
      return false;
    }
    previous = element;
  }
  return true;
}

bool PackedCollection::is_valid_expiring_hash() const {
  bool has_deadlines = is_valid(ValueType::kHash);
  for (Iterator iterator = begin(); has_deadlines && iterator != end(); ++iterator) {
    has_deadlines = (*iterator).value.size() >= kPackedDeadlineBytes;
  }
  return has_deadlines;
}

size_t PackedCollection::count_elements() const {
  size_t count = 0;
  for (Iterator iterator = begin(); iterator != end(); ++iterator) {
    ++count;
  }
  return count;
}

PackedCollection::Iterator PackedCollection::find_element(std::string_view name) const {
  Iterator iterator = begin();
  while (iterator != end() && (*iterator).name != name) {
    ++iterator;
  }
  return iterator;
}

PackedCollection::Iterator PackedCollection::find_lower_bound(CollectionElement element) const {
  Iterator iterator = begin();
  while (iterator != end() && is_ranked_before(*iterator, element)) {
    ++iterator;
  }
  return iterator;
}

void PackedCollectionBuilder::append_element(CollectionElement element) {
  has_overflowed_ |= element.name.size() > UINT8_MAX || element.value.size() > UINT8_MAX;
  const std::array header = {static_cast<char>(element.name.size()),
                             static_cast<char>(element.value.size())};
  append_bytes({header.data(), header.size()});
  append_bytes(element.name);
  append_bytes(element.value);
}

void PackedCollectionBuilder::append_field(const HashField& field) {
  const size_t value_size = field.value.size() + kPackedDeadlineBytes;
  const int64_t unix_ms = std::min(to_unix_ms(field.deadline), kNoPackedDeadline);
  const size_t value_size_offset = size_ + 1;
  append_element(field);
  append_bytes({reinterpret_cast<const char*>(&unix_ms), kPackedDeadlineBytes});
  has_overflowed_ |=
      value_size > UINT8_MAX || (unix_ms == kNoPackedDeadline && field.deadline != kNoDeadline);
  if (!has_overflowed_) {
    buffer_[value_size_offset] = static_cast<char>(value_size);
  }
}

void PackedCollectionBuilder::append_range(PackedCollection::Iterator first,
                                           PackedCollection::Iterator last) {
  append_bytes({first.get_data(), last.get_data()});
}

void PackedCollectionBuilder::append_bytes(std::string_view bytes) {
  if (bytes.size() > buffer_.size() - size_) {
    has_overflowed_ = true;
    return;
  }
  std::copy_n(bytes.data(), bytes.size(), buffer_.data() + size_);
  size_ += bytes.size();
}

}  // namespace slotkv
