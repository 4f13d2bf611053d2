#include "storage/collections/large_collection.h"

#include "storage/collections/packed_collection.h"

namespace slotkv {
namespace {

bool expires_before(const Entry& left, const Entry& right) {
  return left.get_deadline() == right.get_deadline() ? left.get_key() < right.get_key()
                                                     : left.get_deadline() < right.get_deadline();
}

}  // namespace

size_t LargeCollection::get_memory_bytes() const {
  return sizeof(LargeCollection) - sizeof(EntryTable) + table_.get_memory_bytes() +
         sequence_.get_node_bytes() + items_.get_memory_bytes();
}

const Entry* LargeCollection::find_element(std::string_view name) const {
  return table_.find_entry(name, hasher_.hash_bytes(name));
}

void LargeCollection::prefetch_elements(std::span<const CollectionElement> elements) const {
  for (const CollectionElement& element : elements) {
    prefetch_line(&table_.get_home_bucket(hasher_.hash_bytes(element.name)));
  }
  for (const CollectionElement& element : elements) {
    const uint64_t hash = hasher_.hash_bytes(element.name);
    table_.get_home_bucket(hash).prefetch_match(hash);
  }
}

Entry* LargeCollection::put_element(Entry* element, uint64_t hash) {
  Entry* old_element = table_.put_entry(element, hash);
  if (element->get_deadline() != kNoDeadline) {
    table_.mark_entry(element->get_key(), hash);
  }
  return old_element;
}

Entry* LargeCollection::exchange_element(std::string_view name, Entry* element) {
  const uint64_t hash = hasher_.hash_bytes(name);
  Entry* old_element =
      element != nullptr ? put_element(element, hash) : table_.erase_entry(name, hash);
  if (is_ranked(old_element)) {
    sequence_.erase_entry(find_stored_index(*old_element));
  }
  if (is_ranked(element)) {
    sequence_.insert_entry(find_sequence_index(*element), element);
  }
  return old_element;
}

Entry* LargeCollection::relink_element(Entry* copy) {
  if (is_ranked(copy)) {
    sequence_.replace_entry(find_sequence_index(*copy), copy);
  }
  return put_element(copy, hasher_.hash_bytes(copy->get_key()));
}

size_t LargeCollection::find_sequence_index(const Entry& element) const {
  if (type_ == ValueType::kSortedSet) {
    return find_rank(element.get_element());
  }
  return sequence_.find_partition_index(
      [&element](const Entry* other) { return expires_before(*other, element); });
}

size_t LargeCollection::find_stored_index(const Entry& element) const {
  if (type_ == ValueType::kSortedSet) {
    return find_rank(element.get_element());
  }
  return sequence_.find_entry_index(
      &element, [&element](const Entry* other) { return !expires_before(element, *other); });
}

size_t LargeCollection::find_rank(CollectionElement element) const {
  return sequence_.find_partition_index(
      [&](const Entry* other) { return is_ranked_before(other->get_element(), element); });
}

size_t LargeCollection::drain_elements(std::vector<Entry*>& elements) {
  constexpr size_t kMaxEraseCount = 64;
  const size_t erase_count = std::min(sequence_.count_entries(), kMaxEraseCount);
  if (erase_count == 0) {
    return table_.drain_segment(elements) ? 1 : 0;
  }
  for (size_t step = 0; step < erase_count; ++step) {
    sequence_.erase_entry(0);
  }
  return erase_count;
}

bool LargeCollection::is_consistent() const {
  size_t index = 0;
  bool is_ordered = true;
  sequence_.visit_entries(
      0, sequence_.count_entries(), VisitOrder::kAscending, [&](const Entry& element) {
        is_ordered = find_element(element.get_key()) == &element && is_ranked(&element) &&
                     find_sequence_index(element) == index++;
        return is_ordered;
      });
  return is_ordered && table_.is_consistent() && items_.is_consistent() && count_elements() > 0 &&
         index ==
             (type_ == ValueType::kSortedSet ? count_elements() : table_.count_marked_entries());
}

size_t count_collection_elements(const Entry& entry) {
  return entry.is_large() ? entry.get_large_collection().count_elements()
                          : PackedCollection(entry.get_payload()).count_elements();
}

}  // namespace slotkv
