#include "storage/collections/collection_view.h"

#include <boost/container/static_vector.hpp>

#include "storage/collections/expiring_hash.h"
#include "storage/collections/large_collection.h"
#include "storage/collections/packed_collection.h"
#include "util/check.h"

namespace slotkv {
namespace {

constexpr size_t kMemberGroupSize = 32;

ScoredMember decode_member(CollectionElement element) {
  return {element.name, decode_score(element.value)};
}

// Visits a range of a packed collection or a large sorted set until `visitor` returns false.
template <typename Visitor>
void visit_range(const Entry& entry, size_t first_index, size_t count, VisitOrder order,
                 const Visitor& visitor) {
  if (count == 0) {
    return;
  }
  if (entry.is_large()) {
    entry.get_large_collection().get_sequence().visit_entries(
        first_index, count, order,
        [&](const Entry& element) { return visitor(element.get_element()); });
    return;
  }
  const PackedCollection packed(entry.get_payload());
  std::array<const char*, PackedCollection::kMaxBytes / PackedCollection::kElementHeaderBytes>
      elements;
  PackedCollection::Iterator iterator = packed.begin();
  for (size_t index = 0; index < first_index + count; ++index, ++iterator) {
    SLOTKV_CHECK(iterator != packed.end());
    elements[index] = iterator.get_data();
  }
  for (size_t step = 0; step < count; ++step) {
    const size_t index = first_index + (order == VisitOrder::kAscending ? step : count - 1 - step);
    if (!visitor(*PackedCollection::Iterator(elements[index]))) {
      return;
    }
  }
}

CollectionElement get_element_at(const Entry& entry, size_t index) {
  CollectionElement result;
  visit_range(entry, index, 1, VisitOrder::kAscending, [&](CollectionElement element) {
    result = element;
    return false;
  });
  return result;
}

}  // namespace

void visit_member_groups(std::span<const ScoredMember> members,
                         const std::function<void(std::span<const ScoredMember>)>& visitor) {
  while (!members.empty()) {
    const std::span group = members.first(std::min(members.size(), kMemberGroupSize));
    members = members.subspan(group.size());
    for (const ScoredMember& member : group) {
      prefetch_line(member.name.data());
    }
    visitor(group);
  }
}

void prefetch_members(const Entry* collection, std::span<const ScoredMember> group) {
  if (collection == nullptr || !collection->is_large()) {
    return;
  }
  boost::container::static_vector<CollectionElement, kMemberGroupSize> elements;
  for (const ScoredMember& member : group) {
    elements.push_back({member.name, {}});
  }
  collection->get_large_collection().prefetch_elements(elements);
}

bool HashView::has_field_deadlines() const {
  return entry_->is_expiring_hash() &&
         ExpiringHash(*entry_, now_).find_adjacent_deadlines().earliest_live != kNoDeadline;
}

size_t HashView::count_fields() const {
  return entry_->is_expiring_hash() ? ExpiringHash(*entry_, now_).count_live_fields()
                                    : count_collection_elements(*entry_);
}

std::optional<std::string_view> HashView::find_field(std::string_view name) const {
  if (entry_->is_expiring_hash()) [[unlikely]] {
    const std::optional<HashField> field = ExpiringHash(*entry_, now_).find_stored_field(name);
    return field && !field->is_expired(now_) ? std::optional(field->value) : std::nullopt;
  }
  if (entry_->is_large()) {
    const Entry* element = entry_->get_large_collection().find_element(name);
    return element == nullptr ? std::nullopt : std::optional(element->get_string());
  }
  const PackedCollection packed(entry_->get_payload());
  const PackedCollection::Iterator iterator = packed.find_element(name);
  return iterator == packed.end() ? std::nullopt : std::optional((*iterator).value);
}

void HashView::visit_fields(const std::function<void(const HashField&)>& visitor) const {
  if (entry_->is_expiring_hash()) [[unlikely]] {
    return ExpiringHash(*entry_, now_).visit_live_fields(visitor);
  }
  scan_fields(0, SIZE_MAX, visitor);
}

uint64_t HashView::scan_fields(uint64_t cursor, size_t count,
                               const std::function<void(const HashField&)>& visitor) const {
  if (!entry_->is_large()) {
    if (entry_->is_expiring_hash()) [[unlikely]] {
      ExpiringHash(*entry_, now_).visit_live_fields(visitor);
      return 0;
    }
    for (const CollectionElement element : PackedCollection(entry_->get_payload())) {
      visitor({element});
    }
    return 0;
  }
  const EntryTable& table = entry_->get_large_collection().get_table();
  std::vector<const Entry*> elements;
  count = std::max<size_t>(count, 1);
  for (; cursor < kEndTablePosition && count > 0; elements.clear()) {
    cursor = table.scan_entries(cursor, count, MarkedEntries::kInclude, elements);
    count -= std::min(count, elements.size());
    for (const Entry* element : elements) {
      if (!element->is_expired(now_)) {
        visitor(element->get_field());
      }
    }
  }
  return cursor < kEndTablePosition ? cursor : 0;
}

HashField HashView::sample_field(Random& random) const {
  if (entry_->is_expiring_hash()) {
    return ExpiringHash(*entry_, now_).sample_live_field(random);
  }
  if (entry_->is_large()) {
    return entry_->get_large_collection().get_table().sample_unmarked_entry(random)->get_field();
  }
  return {get_element_at(*entry_, random.draw_below(count_fields()))};
}

void SetView::visit_members(const std::function<void(std::string_view)>& visitor) const {
  scan_members(0, SIZE_MAX, visitor);
}

uint64_t SetView::scan_members(uint64_t cursor, size_t count,
                               const std::function<void(std::string_view)>& visitor) const {
  return fields_.scan_fields(cursor, count, [&](const HashField& field) { visitor(field.name); });
}

size_t SortedSetView::count_members() const { return count_collection_elements(*entry_); }

std::optional<double> SortedSetView::find_score(std::string_view name) const {
  const std::optional<std::string_view> value = HashView(*entry_).find_field(name);
  return value ? std::optional(decode_score(*value)) : std::nullopt;
}

std::optional<size_t> SortedSetView::find_rank(std::string_view name) const {
  const std::optional<std::string_view> value = HashView(*entry_).find_field(name);
  if (!value) {
    return std::nullopt;
  }
  if (entry_->is_large()) {
    return entry_->get_large_collection().find_rank({name, *value});
  }
  return find_partition_rank([&](ScoredMember member) { return member.name != name; });
}

ScoredMember SortedSetView::get_member(size_t rank) const {
  return decode_member(get_element_at(*entry_, rank));
}

size_t SortedSetView::find_partition_rank(
    const std::function<bool(ScoredMember)>& is_before) const {
  if (entry_->is_large()) {
    return entry_->get_large_collection().get_sequence().find_partition_index(
        [&](const Entry* element) { return is_before(decode_member(element->get_element())); });
  }
  size_t rank = 0;
  for (const CollectionElement element : PackedCollection(entry_->get_payload())) {
    if (!is_before(decode_member(element))) {
      break;
    }
    ++rank;
  }
  return rank;
}

void SortedSetView::visit_members(size_t first_rank, size_t count, VisitOrder order,
                                  const std::function<void(ScoredMember)>& visitor) const {
  visit_range(*entry_, first_rank, count, order, [&](CollectionElement element) {
    visitor(decode_member(element));
    return true;
  });
}

uint64_t SortedSetView::scan_members(uint64_t cursor, size_t count,
                                     const std::function<void(ScoredMember)>& visitor) const {
  return HashView(*entry_).scan_fields(
      cursor, count, [&](const HashField& field) { visitor(decode_member(field)); });
}

ScoredMember SortedSetView::sample_member(Random& random) const {
  return get_member(random.draw_below(count_members()));
}

size_t ListView::count_items() const { return count_collection_elements(*entry_); }

std::string_view ListView::get_item(size_t index) const {
  return entry_->is_large() ? entry_->get_large_collection().get_items().get_item(index)
                            : get_element_at(*entry_, index).name;
}

IndexedItem ListView::find_partition_item(const ItemPredicate& is_before) const {
  if (entry_->is_large()) {
    return entry_->get_large_collection().get_items().find_partition_item(is_before);
  }
  size_t index = 0;
  for (const CollectionElement element : PackedCollection(entry_->get_payload())) {
    if (!is_before(element.name)) {
      return {index, element.name};
    }
    ++index;
  }
  return {index, {}};
}

void ListView::visit_items(size_t first_index, size_t count, VisitOrder order,
                           const std::function<bool(std::string_view)>& visitor) const {
  if (entry_->is_large()) {
    return entry_->get_large_collection().get_items().visit_items(first_index, count, order,
                                                                  visitor);
  }
  visit_range(*entry_, first_index, count, order,
              [&](CollectionElement element) { return visitor(element.name); });
}

}  // namespace slotkv
