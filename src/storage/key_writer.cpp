#include "storage/key_writer.h"

#include "storage/packed_collection.h"

namespace slotkv {

// Replaces a key with a collection that it creates element by element. Once the entry is large,
// the elements need no undo records, because a rollback discards the entry as a whole.
class KeyWriter::CollectionBuilder {
 public:
  CollectionBuilder(KeyWriter& writer, const SlotKey& key, ValueType type)
      : writer_(writer), undo_log_(writer.keyspace_.state_.undo_log), key_(key), type_(type) {
    if (writer_.find_stored_entry(key_) != nullptr) {
      writer_.execute_effect(key_, {.kind = EffectKind::kDeleteKey});
    }
  }
  CollectionBuilder(const CollectionBuilder&) = delete;
  CollectionBuilder& operator=(const CollectionBuilder&) = delete;
  ~CollectionBuilder() { undo_log_.set_recording(true); }

  void append_element(CollectionElement element) {
    const bool is_list = type_ == ValueType::kList;
    writer_.execute_effect(key_,
                           {.kind = is_list ? EffectKind::kInsertListItem : EffectKind::kSetElement,
                            .type = type_,
                            .name = element.name,
                            .value = element.value,
                            .index = is_list ? item_count_++ : 0});
    if (large_entry_ != nullptr) {
      return;
    }
    if (const Entry* entry = writer_.find_stored_entry(key_); entry->is_large()) {
      large_entry_ = entry;
      undo_log_.set_recording(false);
    }
  }

  void append_members(std::span<const ScoredMember> members) {
    visit_member_groups(members, [this](std::span<const ScoredMember> group) {
      prefetch_members(large_entry_, group);
      for (const ScoredMember& member : group) {
        const EncodedScore score(member.score);
        append_element(
            {member.name, type_ == ValueType::kSet ? std::string_view() : score.get_view()});
      }
    });
  }

 private:
  KeyWriter& writer_;
  UndoLog& undo_log_;
  const SlotKey& key_;
  ValueType type_;
  size_t item_count_ = 0;
  const Entry* large_entry_ = nullptr;
};

bool KeyWriter::execute_effect(const SlotKey& key, Effect&& effect) {
  effect.staging_id = get_staging_id();
  effect.key = key.get_name();
  return keyspace_.execute_key_effect(effect, key, unit_start_);
}

// Effects never consult a clock, so one that extends a collection must not find an expired key.
void KeyWriter::delete_expired_key(const SlotKey& key) {
  const Entry* entry = find_stored_entry(key);
  if (entry != nullptr && !check_liveness(*entry)) {
    execute_effect(key, {.kind = EffectKind::kDeleteKey});
  }
}

void KeyWriter::set_string(const SlotKey& key, std::string_view value, UnixTime deadline) {
  execute_effect(key, {.kind = EffectKind::kSetString, .value = value, .time = deadline});
}

void KeyWriter::write_string_range(const SlotKey& key, size_t offset, std::string_view bytes) {
  execute_effect(key, {.kind = EffectKind::kWriteStringRange, .value = bytes, .index = offset});
}

bool KeyWriter::delete_key(const SlotKey& key) {
  if (find_key(key) == nullptr) {
    return false;
  }
  execute_effect(key, {.kind = EffectKind::kDeleteKey});
  return true;
}

void KeyWriter::set_deadline(const SlotKey& key, UnixTime deadline) {
  SLOTKV_CHECK(find_key(key) != nullptr);
  execute_effect(key, {.kind = EffectKind::kSetDeadline, .time = deadline});
}

void KeyWriter::copy_key(const SlotKey& source, const SlotKey& destination) {
  const Entry* entry = find_key(source);
  SLOTKV_CHECK(entry != nullptr && source.get_name() != destination.get_name());
  if (entry->get_type() == ValueType::kString) {
    set_string(destination, entry->get_string(), entry->get_deadline());
    return;
  }
  if (!entry->is_large()) {
    execute_effect(destination,
                   make_inline_entry_effect(*entry, destination.get_name(), get_staging_id()));
    return;
  }
  copy_large_collection(*entry, destination);
  if (entry->get_deadline() != kNoDeadline) {
    set_deadline(destination, entry->get_deadline());
  }
}

void KeyWriter::copy_large_collection(const Entry& source, const SlotKey& destination) {
  CollectionBuilder builder(*this, destination, source.get_type());
  if (source.get_type() == ValueType::kList) {
    const ListView list = source.get_list();
    list.visit_items(0, list.count_items(), VisitOrder::kAscending, [&](std::string_view item) {
      builder.append_element({item, {}});
      return true;
    });
  } else if (source.get_type() == ValueType::kSortedSet) {
    const SortedSetView sorted_set = source.get_sorted_set();
    std::vector<ScoredMember> members;
    members.reserve(sorted_set.count_members());
    sorted_set.visit_members(0, sorted_set.count_members(), VisitOrder::kAscending,
                             [&](ScoredMember member) { members.push_back(member); });
    builder.append_members(members);
  } else {
    HashView(source).visit_fields([&](HashField field) { builder.append_element(field); });
  }
}

void KeyWriter::rename_key(const SlotKey& source, const SlotKey& destination) {
  const Entry* entry = find_key(source);
  SLOTKV_CHECK(entry != nullptr);
  SLOTKV_CHECK(get_staging_id() ||
               keyspace_.get_slot_state(destination.get_slot()) == SlotState::kStable);
  execute_effect(
      source,
      {.kind = EffectKind::kRenameKey, .type = entry->get_type(), .name = destination.get_name()});
}

bool KeyWriter::set_element(const SlotKey& key, ValueType type, CollectionElement element) {
  delete_expired_key(key);
  return execute_effect(key, {.kind = EffectKind::kSetElement,
                              .type = type,
                              .name = element.name,
                              .value = element.value});
}

bool KeyWriter::delete_element(const SlotKey& key, ValueType type, std::string_view name) {
  const Entry* entry = find_key(key);
  SLOTKV_CHECK(entry == nullptr || entry->get_type() == type);
  if (entry == nullptr || !HashView(*entry).find_field(name)) {
    return false;
  }
  execute_effect(key, {.kind = EffectKind::kDeleteElement, .type = type, .name = name});
  return true;
}

bool KeyWriter::set_hash_field(const SlotKey& key, std::string_view name, std::string_view value) {
  return set_element(key, ValueType::kHash, {name, value});
}

size_t KeyWriter::set_hash_fields(const SlotKey& key,
                                  std::span<const std::string_view> names_and_values) {
  SLOTKV_CHECK(names_and_values.size() % 2 == 0);
  if (find_key(key) == nullptr) {
    PackedCollectionBuilder builder;
    for (size_t index = 0; index < names_and_values.size(); index += 2) {
      builder.append_element({names_and_values[index], names_and_values[index + 1]});
    }
    // The encoding is invalid if a name repeats.
    if (!builder.has_overflowed() &&
        PackedCollection(builder.get_bytes()).is_valid(ValueType::kHash)) {
      execute_effect(key, {.kind = EffectKind::kSetCollection,
                           .type = ValueType::kHash,
                           .value = builder.get_bytes()});
      return names_and_values.size() / 2;
    }
  }
  size_t added_count = 0;
  for (size_t index = 0; index < names_and_values.size(); index += 2) {
    added_count += set_hash_field(key, names_and_values[index], names_and_values[index + 1]);
  }
  return added_count;
}

bool KeyWriter::delete_hash_field(const SlotKey& key, std::string_view name) {
  return delete_element(key, ValueType::kHash, name);
}

bool KeyWriter::add_set_member(const SlotKey& key, std::string_view name) {
  const Entry* entry = find_key(key);
  SLOTKV_CHECK(entry == nullptr || entry->get_type() == ValueType::kSet);
  if (entry != nullptr && entry->get_set().has_member(name)) {
    return false;
  }
  return set_element(key, ValueType::kSet, {name, {}});
}

bool KeyWriter::delete_set_member(const SlotKey& key, std::string_view name) {
  return delete_element(key, ValueType::kSet, name);
}

bool KeyWriter::set_sorted_set_score(const SlotKey& key, std::string_view name, double score) {
  return set_element(key, ValueType::kSortedSet, {name, EncodedScore(score).get_view()});
}

bool KeyWriter::delete_sorted_set_member(const SlotKey& key, std::string_view name) {
  return delete_element(key, ValueType::kSortedSet, name);
}

void KeyWriter::set_members(const SlotKey& key, ValueType type,
                            std::span<const ScoredMember> members) {
  CollectionBuilder(*this, key, type).append_members(members);
}

void KeyWriter::insert_list_item(const SlotKey& key, size_t index, std::string_view item) {
  delete_expired_key(key);
  execute_effect(key, {.kind = EffectKind::kInsertListItem,
                       .type = ValueType::kList,
                       .name = item,
                       .index = index});
}

void KeyWriter::set_list_item(const SlotKey& key, size_t index, std::string_view item) {
  insert_list_item(key, index, item);
  erase_list_items(key, index + 1, 1);
}

void KeyWriter::erase_list_items(const SlotKey& key, size_t index, size_t count) {
  if (count > 0) {
    execute_effect(key, {.kind = EffectKind::kEraseListItems,
                         .type = ValueType::kList,
                         .index = index,
                         .count = count});
  }
}

void KeyWriter::delete_all_keys() {
  SLOTKV_CHECK(!get_staging_id() && keyspace_.count_slots(SlotState::kMigrating) == 0);
  keyspace_.execute_structural_effect({.kind = EffectKind::kDeleteAllKeys});
}

}  // namespace slotkv
