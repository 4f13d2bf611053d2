#include "storage/collections/expiring_hash.h"

#include "storage/collections/large_collection.h"
#include "storage/collections/packed_collection.h"

namespace slotkv {
namespace {

template <typename Function>
void visit_packed_fields(const Entry& entry, const Function& visitor) {
  for (const CollectionElement element : PackedCollection(entry.get_payload())) {
    visitor(decode_packed_field(element));
  }
}

// Visits the fields of a large hash whose deadlines have ranks in [first_rank, end_rank).
template <typename Function>
void visit_ranked_fields(const Entry& entry, size_t first_rank, size_t end_rank,
                         const Function& visitor) {
  entry.get_large_collection().get_sequence().visit_entries(
      first_rank, end_rank - first_rank, VisitOrder::kAscending, [&](const Entry& element) {
        visitor(element.get_field());
        return true;
      });
}

HashField get_ranked_field(const Entry& entry, size_t rank) {
  HashField result;
  visit_ranked_fields(entry, rank, rank + 1, [&](const HashField& field) { result = field; });
  return result;
}

size_t count_ranked_fields(const Entry& entry) {
  return entry.get_large_collection().get_sequence().count_entries();
}

}  // namespace

std::optional<HashField> ExpiringHash::find_stored_field(std::string_view name) const {
  if (entry_.is_large()) {
    const Entry* element = entry_.get_large_collection().find_element(name);
    return element == nullptr ? std::nullopt : std::optional(element->get_field());
  }
  const PackedCollection packed(entry_.get_payload());
  const PackedCollection::Iterator iterator = packed.find_element(name);
  return iterator == packed.end() ? std::nullopt : std::optional(decode_packed_field(*iterator));
}

UnixTime ExpiringHash::find_last_deadline() const {
  if (entry_.is_large()) {
    const size_t count = count_ranked_fields(entry_);
    return count > 0 && count == count_collection_elements(entry_)
               ? entry_.get_large_collection().get_sequence().get_back()->get_deadline()
               : kNoDeadline;
  }
  UnixTime deadline = UnixTime::min();
  visit_packed_fields(
      entry_, [&](const HashField& field) { deadline = std::max(deadline, field.deadline); });
  return deadline;
}

AdjacentDeadlines ExpiringHash::find_adjacent_deadlines() const {
  AdjacentDeadlines deadlines;
  const auto add_field = [&](const HashField& field) {
    if (field.is_expired(now_)) {
      deadlines.latest_expired = std::max(deadlines.latest_expired, field.deadline);
    } else {
      deadlines.earliest_live = std::min(deadlines.earliest_live, field.deadline);
    }
  };
  if (entry_.is_large()) {
    const Entry* first = entry_.get_large_collection().get_sequence().get_front();
    if (first != nullptr && !first->is_expired(now_)) {
      return {.earliest_live = first->get_deadline()};
    }
    const size_t rank = count_expired_fields();
    visit_ranked_fields(entry_, subtract_saturating(rank, 1),
                        std::min(rank + 1, count_ranked_fields(entry_)), add_field);
  } else {
    visit_packed_fields(entry_, add_field);
  }
  return deadlines;
}

size_t ExpiringHash::count_expired_fields() const {
  return entry_.get_large_collection().get_sequence().find_partition_index(
      [this](const Entry* element) { return element->is_expired(now_); });
}

size_t ExpiringHash::count_live_fields() const {
  if (entry_.is_large()) {
    return count_collection_elements(entry_) - count_expired_fields();
  }
  size_t count = 0;
  visit_packed_fields(entry_, [&](const HashField& field) { count += !field.is_expired(now_); });
  return count;
}

void ExpiringHash::visit_live_fields(const Visitor& visitor) const {
  if (!entry_.is_large()) {
    return visit_packed_fields(entry_, [&](const HashField& field) {
      if (!field.is_expired(now_)) {
        visitor(field);
      }
    });
  }
  const EntryTable& table = entry_.get_large_collection().get_table();
  std::vector<const Entry*> elements;
  for (uint64_t position = 0; position < kEndTablePosition; elements.clear()) {
    position = table.scan_entries(position, SIZE_MAX, MarkedEntries::kSkip, elements);
    for (const Entry* element : elements) {
      visitor(element->get_field());
    }
  }
  visit_ranked_fields(entry_, count_expired_fields(), count_ranked_fields(entry_), visitor);
}

HashField ExpiringHash::sample_live_field(Random& random) const {
  size_t index = random.draw_below(count_live_fields());
  if (entry_.is_large()) {
    const EntryTable& table = entry_.get_large_collection().get_table();
    return index < table.count_unmarked_entries()
               ? table.sample_unmarked_entry(random)->get_field()
               : get_ranked_field(entry_, table.count_entries() - 1 - index);
  }
  HashField sample;
  visit_packed_fields(entry_, [&](const HashField& field) {
    if (!field.is_expired(now_) && std::exchange(index, index - 1) == 0) {
      sample = field;
    }
  });
  return sample;
}

void ExpiringHash::collect_expired_fields(size_t max_count, std::vector<HashField>& fields) const {
  const auto add_field = [&](const HashField& field) {
    if (max_count > 0 && field.is_expired(now_)) {
      fields.push_back(field);
      --max_count;
    }
  };
  if (entry_.is_large()) {
    visit_ranked_fields(entry_, 0, std::min(max_count, count_expired_fields()), add_field);
  } else {
    visit_packed_fields(entry_, add_field);
  }
}

}  // namespace slotkv
