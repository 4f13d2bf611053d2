#include "storage/key_writer.h"

#include <boost/container/static_vector.hpp>

#include "storage/collections/expiring_hash.h"
#include "storage/collections/large_collection.h"
#include "storage/collections/packed_collection.h"
#include "storage/effects/mutation.h"
#include "storage/transaction_table.h"

namespace slotkv {

// Executes one kind of effect for many elements of a key, an ElementRun at a time. The bytes of an
// element must stay valid until the final flush_elements.
class KeyWriter::ElementWriter {
 public:
  ElementWriter(KeyWriter& writer, const SlotKey& key, EffectKind kind, ValueType type,
                size_t reserved_count)
      : writer_(writer),
        key_(key),
        run_{.effect = {.kind = kind,
                        .type = type,
                        .staging_id = writer.get_staging_id(),
                        .key = key.get_name()},
             .reserved_count = reserved_count} {}

  void add_element(CollectionElement element) {
    elements_.push_back(element);
    run_bytes_ += element.name.size() + element.value.size();
    if (elements_.size() == kMaxElementRunLength || run_bytes_ > kMaxRunBytes) {
      flush_elements();
    }
  }

  void add_member(ScoredMember member) {
    prefetch_line(member.name.data());
    const bool has_score = run_.effect.type == ValueType::kSortedSet;
    add_element({member.name,
                 has_score ? scores_.emplace_back(member.score).get_view() : std::string_view()});
  }

  void write_members(std::span<const ScoredMember> members) {
    for (const ScoredMember& member : members) {
      add_member(member);
    }
    flush_elements();
  }

  void flush_elements() {
    writer_.enforce_lock(key_);
    run_.elements = {elements_.data(), elements_.size()};
    writer_.keyspace_.execute_element_run(run_, key_, writer_.max_effect_bytes_);
    writer_.enforce_limits();
    run_bytes_ = 0;
    run_.effect.index += elements_.size();
    elements_.clear();
    scores_.clear();
  }

 private:
  static constexpr size_t kMaxRunBytes = kMiB;  // Limits are enforced only between runs.

  KeyWriter& writer_;
  const SlotKey& key_;
  ElementRun run_;
  size_t run_bytes_ = 0;
  boost::container::static_vector<CollectionElement, kMaxElementRunLength> elements_;
  boost::container::static_vector<EncodedScore, kMaxElementRunLength> scores_;
};

inline void KeyWriter::enforce_limits() const {
  if (keyspace_.open_effects_.size() > max_effect_bytes_ ||
      get_reachable_bytes() > max_reachable_bytes_ || get_total_bytes() > max_total_bytes_)
      [[unlikely]] {
    throw_limit_error();
  }
}

void KeyWriter::throw_limit_error() const {
  if (keyspace_.open_effects_.size() > max_effect_bytes_) {
    throw LimitExceeded(make_effect_limit_error().message);
  }
  throw LimitExceeded(format_text(
      "OOM command not allowed when its changes, undo records and log data need more than "
      "available_bytes={}",
      get_reachable_bytes() > max_reachable_bytes_ ? limits_.max_value_bytes
                                                   : limits_.max_total_bytes));
}

void KeyWriter::append_event(KeyEvent event, const SlotKey& key) {
  keyspace_.append_event(event, key.get_name());
  enforce_limits();
}

constexpr KeyEventFlags kImplicitEvents = kExpiredEvents | kNewEvents | kGenericEvents;

[[gnu::noinline]] void KeyWriter::record_implicit_events(const SlotKey& key,
                                                         bool is_stored_afterwards) {
  if (!keyspace_.records_events(kImplicitEvents) || get_staging_id()) {
    return;
  }
  if (const Entry* entry = find_stored_entry(key)) {
    if (check_liveness(*entry)) {
      return;
    }
    keyspace_.record_expiry(*entry);
  }
  if (is_stored_afterwards) {
    record_event(KeyEvent::kNew, key);
  }
}

void KeyWriter::enforce_lock(const SlotKey& key) const {
  if (const TransactionTable& transactions = keyspace_.get_transactions();
      transactions.has_prepares() && !get_staging_id() &&
      !transactions.get_lock_holders(key).empty()) [[unlikely]] {
    throw LimitExceeded("LOCKED A cross-shard transaction has locked a key of the request");
  }
}

bool KeyWriter::execute_effect(const SlotKey& key, Effect&& effect) {
  enforce_lock(key);
  if (keyspace_.records_events(kImplicitEvents)) [[unlikely]] {
    record_implicit_events(key, effect.kind != EffectKind::kDeleteKey);
  }
  effect.staging_id = get_staging_id();
  effect.key = key.get_name();
  const bool has_added_element = keyspace_.execute_key_effect(effect, key);
  ++keyspace_.recent_write_count_;
  enforce_limits();
  return has_added_element;
}

// A removal can add a few bytes, when it merges two table segments or splits a list block. That
// must not fail it on a full shard.
template <typename Function>
void KeyWriter::run_removal(const Function& remove) {
  const uint64_t old_served_bytes = get_served_bytes();
  remove();
  removal_growth_bytes_ += subtract_saturating(get_served_bytes(), old_served_bytes);
}

void KeyWriter::execute_removal(const SlotKey& key, Effect&& effect) {
  run_removal([&] { execute_effect(key, std::forward<Effect>(effect)); });
}

// Effects never consult a clock, so one that extends a collection must not find an expired key.
const Entry* KeyWriter::delete_expired_key(const SlotKey& key) {
  const Entry* entry = find_stored_entry(key);
  if (entry != nullptr && !check_liveness(*entry)) {
    execute_removal(key, {.kind = EffectKind::kDeleteKey});
    return nullptr;
  }
  return entry;
}

void KeyWriter::delete_stored_key(const SlotKey& key, bool is_rebuilt) {
  delete_expired_key(key);
  if (find_stored_entry(key) != nullptr) {
    execute_removal(key, {.kind = EffectKind::kDeleteKey});
  } else if (is_rebuilt) {
    record_event(KeyEvent::kNew, key);
  }
}

void KeyWriter::set_string(const SlotKey& key, std::string_view value, UnixTime deadline) {
  execute_effect(key, {.kind = EffectKind::kSetString, .value = value, .time = deadline});
}

void KeyWriter::write_string_range(const SlotKey& key, size_t offset, std::string_view bytes) {
  execute_effect(key, {.kind = EffectKind::kWriteStringRange, .value = bytes, .index = offset});
}

void KeyWriter::splice_string(const SlotKey& key, size_t offset, size_t count,
                              std::string_view bytes) {
  execute_effect(
      key, {.kind = EffectKind::kSpliceString, .value = bytes, .index = offset, .count = count});
}

bool KeyWriter::delete_key(const SlotKey& key) {
  if (find_key(key) == nullptr) {
    return false;
  }
  execute_removal(key, {.kind = EffectKind::kDeleteKey});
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
  if (entry->get_key_deadline() != kNoDeadline) {
    set_deadline(destination, entry->get_key_deadline());
  }
}

void KeyWriter::copy_large_collection(const Entry& source, const SlotKey& destination) {
  delete_stored_key(destination, /*is_rebuilt=*/true);
  if (source.is_expiring_hash()) {
    const EventSuppression suppression(*this);
    return view_hash(source).visit_fields([&](const HashField& field) {
      set_hash_field(destination, field.name, field.value, field.deadline);
    });
  }
  const ValueType type = source.get_type();
  const size_t count = count_collection_elements(source);
  const EffectKind kind =
      is_item_sequence(type) ? EffectKind::kInsertListItem : EffectKind::kSetElement;
  ElementWriter elements(*this, destination, kind, type, count);
  if (is_item_sequence(type)) {
    source.get_list().visit_items(0, count, VisitOrder::kAscending, [&](std::string_view item) {
      elements.add_element({item, {}});
      return true;
    });
  } else if (type == ValueType::kSortedSet) {
    source.get_sorted_set().visit_members(
        0, count, VisitOrder::kAscending,
        [&](ScoredMember member) { elements.add_member(member); });
  } else {
    HashView(source).visit_fields([&](HashField field) { elements.add_element(field); });
  }
  elements.flush_elements();
}

void KeyWriter::rename_key(const SlotKey& source, const SlotKey& destination) {
  const Entry* entry = find_key(source);
  SLOTKV_CHECK(entry != nullptr);
  // The effects on a borrowed slot are separated from the others, so none may have two keys.
  const auto is_borrowed = [this](const SlotKey& key) {
    return keyspace_.get_slot_status(key.get_slot()).state == SlotState::kAbsent;
  };
  if (!get_staging_id() && (is_borrowed(source) || is_borrowed(destination))) [[unlikely]] {
    copy_key(source, destination);
    delete_key(source);
    return;
  }
  SLOTKV_CHECK(get_staging_id() ||
               keyspace_.get_slot_state(destination.get_slot()) == SlotState::kStable);
  enforce_lock(destination);
  record_implicit_events(destination, /*is_stored_afterwards=*/true);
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
  if (!find_hash_field(entry, name)) {
    return false;
  }
  execute_removal(key, {.kind = EffectKind::kDeleteElement, .type = type, .name = name});
  return true;
}

bool KeyWriter::set_hash_field(const SlotKey& key, std::string_view name, std::string_view value,
                               UnixTime deadline) {
  const Entry* entry = delete_expired_key(key);
  const bool was_expired =
      entry != nullptr && entry->is_expiring_hash() && record_expired_field(*entry, name);
  if (deadline != kNoDeadline) {
    keyspace_.new_field_deadline_count_ += Keyspace::compute_field_weight(key.get_name(), name);
  }
  const EffectKind kind =
      deadline == kNoDeadline ? EffectKind::kSetElement : EffectKind::kSetExpiringField;
  const bool was_absent = execute_effect(
      key,
      {.kind = kind, .type = ValueType::kHash, .name = name, .value = value, .time = deadline});
  return was_absent || was_expired;
}

bool KeyWriter::record_expired_field(const Entry& hash, std::string_view name) {
  const std::optional<HashField> field = ExpiringHash(hash, {}).find_stored_field(name);
  if (!field || check_field_liveness(field->deadline)) {
    return false;
  }
  keyspace_.record_field_expiry(hash.get_key(), field->deadline);
  return true;
}

void KeyWriter::set_field_deadline(const SlotKey& key, std::string_view name, UnixTime deadline) {
  keyspace_.new_field_deadline_count_ += Keyspace::compute_field_weight(key.get_name(), name);
  const auto execute = [&] {
    execute_effect(key, {.kind = EffectKind::kSetFieldDeadline,
                         .type = ValueType::kHash,
                         .name = name,
                         .time = deadline});
  };
  // In a large hash, a field that has a deadline only moves in the index, where it may split a
  // node. A packed hash grows only if the deadline does not fit its encoding.
  const Entry* entry = find_key(key);
  const std::optional<HashField> field = find_hash_field(entry, name);
  field && field->deadline != kNoDeadline && entry->is_large() ? run_removal(execute) : execute();
}

size_t KeyWriter::set_hash_fields(const SlotKey& key,
                                  std::span<const std::string_view> names_and_values,
                                  UnixTime deadline) {
  SLOTKV_CHECK(names_and_values.size() % 2 == 0);
  if (find_key(key) == nullptr) {
    PackedCollectionBuilder builder;
    for (size_t index = 0; index < names_and_values.size(); index += 2) {
      const CollectionElement element{names_and_values[index], names_and_values[index + 1]};
      deadline == kNoDeadline ? builder.append_element(element)
                              : builder.append_field({element, deadline});
    }
    // The encoding is invalid if a name repeats.
    if (!builder.has_overflowed() &&
        PackedCollection(builder.get_bytes()).is_valid(ValueType::kHash)) {
      execute_effect(key, {.kind = deadline == kNoDeadline ? EffectKind::kSetCollection
                                                           : EffectKind::kSetExpiringHash,
                           .type = ValueType::kHash,
                           .value = builder.get_bytes()});
      return names_and_values.size() / 2;
    }
  }
  size_t added_count = 0;
  for (size_t index = 0; index < names_and_values.size(); index += 2) {
    added_count +=
        set_hash_field(key, names_and_values[index], names_and_values[index + 1], deadline);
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
  delete_stored_key(key, /*is_rebuilt=*/!members.empty());
  ElementWriter(*this, key, EffectKind::kSetElement, type, members.size()).write_members(members);
}

void KeyWriter::delete_members(const SlotKey& key, ValueType type,
                               std::span<const ScoredMember> members) {
  run_removal([&] {
    ElementWriter(*this, key, EffectKind::kDeleteElement, type, 0).write_members(members);
  });
}

void KeyWriter::insert_list_item(const SlotKey& key, size_t index, std::string_view item,
                                 ValueType type) {
  delete_expired_key(key);
  execute_effect(key,
                 {.kind = EffectKind::kInsertListItem, .type = type, .name = item, .index = index});
}

void KeyWriter::insert_item_batch(const SlotKey& key, size_t index, std::string_view batch,
                                  size_t count, ValueType type) {
  delete_expired_key(key);
  execute_effect(key, {.kind = EffectKind::kAddElements,
                       .type = type,
                       .value = batch,
                       .index = index,
                       .count = count});
}

void KeyWriter::set_list_item(const SlotKey& key, size_t index, std::string_view item) {
  insert_list_item(key, index, item);
  erase_list_items(key, index + 1, 1);
}

void KeyWriter::erase_list_items(const SlotKey& key, size_t index, size_t count, ValueType type) {
  if (count > 0) {
    execute_removal(
        key, {.kind = EffectKind::kEraseListItems, .type = type, .index = index, .count = count});
  }
}

void KeyWriter::overwrite_item_suffix(const SlotKey& key, size_t index, std::string_view bytes,
                                      ValueType type) {
  execute_effect(
      key,
      {.kind = EffectKind::kOverwriteItemSuffix, .type = type, .value = bytes, .index = index});
}

void KeyWriter::delete_all_keys() {
  SLOTKV_CHECK(!get_staging_id() && keyspace_.count_slots(SlotState::kMigrating) == 0);
  keyspace_.execute_structural_effect({.kind = EffectKind::kDeleteAllKeys});
  // An absent import record would be derived from the other records of earlier transfers.
  const RecordMap& records = keyspace_.get_records();
  if (const auto record = records.lower_bound("transfer/");
      record != records.end() && record->first.starts_with("transfer/")) {
    keyspace_.delete_record(kKeyOriginsRecordName);
    keyspace_.set_record(kSlotImportsRecordName, "");
  }
}

}  // namespace slotkv
