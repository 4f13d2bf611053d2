#include <boost/container/static_vector.hpp>

#include "storage/collections/expiring_hash.h"
#include "storage/collections/large_collection.h"
#include "storage/collections/large_string.h"
#include "storage/collections/packed_collection.h"
#include "storage/effects/mutation.h"

namespace slotkv {
namespace {

using enum MutationOutcome;

// A range write copies a string of up to this size, and converts a longer one to a LargeString.
constexpr size_t kMaxCopiedStringBytes = 512;

struct EntryLocation {
  TableId id;
  uint64_t hash;
  Entry* entry;
};

// One of the two elements may be null.
struct ElementExchange {
  Entry* old_element = nullptr;
  Entry* new_element = nullptr;

  void revert_exchange(Entry& entry, UndoLog& undo_log, StagingId origin) const {
    const Entry* element = new_element != nullptr ? new_element : old_element;
    entry.get_large_collection().exchange_element(element->get_key(), old_element);
    if (new_element != nullptr) {
      undo_log.discard_object(origin, new_element);
    }
  }
};

// Unlinks `source` and links `target`, which shares its large value.
void transfer_value_ownership(TableStore& tables, const EntryLocation& source,
                              const EntryLocation& target) {
  tables.exchange_entry(source.id, source.entry->get_key(), source.hash, nullptr);
  target.entry->share_value(*source.entry);
  source.entry->release_value();
  tables.exchange_entry(target.id, target.entry->get_key(), target.hash, target.entry);
}

// KeyWatch sees the deletion of a live key or field as a change of their number.
bool signals_watches(const Effect& effect) {
  return !effect.staging_id && effect.kind != EffectKind::kDeleteKey &&
         (effect.kind != EffectKind::kDeleteElement || effect.type != ValueType::kHash);
}

// Applies one effect to one key. An inline entry is replaced by a modified copy. A large entry is
// modified in place, and never becomes inline again.
class KeyMutation {
 public:
  KeyMutation(KeyspaceState& state, const Effect& effect, const SlotKey& key)
      : state_(state), effect_(effect), key_(key) {}

  MutationOutcome apply_effect() {
    switch (effect_.kind) {
      case EffectKind::kSetString:
        return replace_entry(
            Entry::create_string(state_.context, effect_.key, effect_.value, effect_.time));
      case EffectKind::kSetCollection:
        return replace_entry(Entry::create_inline(state_.context, effect_.type, effect_.key,
                                                  effect_.value, effect_.time));
      case EffectKind::kSetExpiringHash:
        return replace_entry(
            Entry::create_expiring_hash(state_.context, effect_.key, effect_.value, effect_.time));
      case EffectKind::kAddExpiringFields:
        return add_batched_fields();
      case EffectKind::kDeleteKey:
        return replace_entry(nullptr);
      case EffectKind::kAddElements:
        return add_batched_elements();
      default:
        return apply_partial_effect();
    }
  }

  // The effect is the first of `run`. Applies a prefix of the run, if the key holds a large
  // collection that this does not empty, and returns its length.
  size_t apply_large_run(const ElementRun& run) {
    entry_ = state_.tables.find_entry(effect_.staging_id, key_);
    if (!is_large() || entry_->get_type() != effect_.type) {
      return 0;
    }
    const size_t element_count = count_collection_elements(*entry_);
    if (effect_.kind == EffectKind::kSetElement) {
      return exchange_large_elements(run.elements, run.reserved_count);
    }
    if (effect_.kind == EffectKind::kDeleteElement) {
      return run.elements.size() < element_count ? exchange_large_elements(run.elements, 0) : 0;
    }
    if (effect_.index > element_count) {
      return 0;
    }
    insert_large_items(run.elements);
    return run.elements.size();
  }

 private:
  using Iterator = PackedCollection::Iterator;

  TableId get_table_id() const { return {key_.get_slot(), effect_.staging_id}; }
  UnixTime get_deadline() const {
    return entry_ == nullptr ? kNoDeadline : entry_->get_key_deadline();
  }
  bool is_expiring_hash() const { return entry_ != nullptr && entry_->is_expiring_hash(); }
  bool is_large() const { return entry_ != nullptr && entry_->is_large(); }
  PackedCollection get_packed_collection() const {
    return PackedCollection(entry_ == nullptr ? std::string_view() : entry_->get_payload());
  }

  [[gnu::noinline]] MutationOutcome add_batched_elements() {
    ElementRun run{effect_};
    run.effect.kind =
        is_item_sequence(effect_.type) ? EffectKind::kInsertListItem : EffectKind::kSetElement;
    boost::container::static_vector<CollectionElement, kMaxElementRunLength> elements;
    for (ByteReader reader(effect_.value); !reader.is_at_end(); elements.clear()) {
      while (elements.size() < kMaxElementRunLength && !reader.is_at_end()) {
        elements.push_back(read_batched_element(reader));
      }
      run.elements = {elements.data(), elements.size()};
      if (!apply_element_run(state_, run, key_)) {
        return kInapplicable;  // Only the first element can fail.
      }
      run.effect.index += elements.size();
    }
    return kApplied;
  }

  [[gnu::noinline]] MutationOutcome add_batched_fields() {
    Effect effect = effect_;
    effect.kind = EffectKind::kSetExpiringField;
    for (ByteReader reader(effect_.value); !reader.is_at_end();) {
      const HashField field = read_batched_field(effect_.kind, reader);
      effect.name = field.name;
      effect.value = field.value;
      effect.time = field.deadline;
      if (apply_key_effect(state_, effect, key_) == kInapplicable) {
        return kInapplicable;  // Only the first field can fail.
      }
    }
    return kApplied;
  }

  MutationOutcome apply_partial_effect() {
    entry_ = state_.tables.find_entry(effect_.staging_id, key_);
    if (entry_ == nullptr
            ? !effect_.has_trait(EffectSpec::kCreatesKey)
            : effect_.kind != EffectKind::kSetDeadline && entry_->get_type() != effect_.type) {
      return kInapplicable;
    }
    switch (effect_.kind) {
      case EffectKind::kSetDeadline:
        return set_deadline();
      case EffectKind::kWriteStringRange:
        return write_string_range();
      case EffectKind::kSpliceString:
        return splice_string();
      case EffectKind::kReserveString:
        return reserve_string();
      case EffectKind::kSetElement:
        return is_expiring_hash() ? set_field({{effect_.name, effect_.value}}) : set_element();
      case EffectKind::kSetExpiringField:
        return set_field({{effect_.name, effect_.value}, effect_.time});
      case EffectKind::kSetFieldDeadline:
        return set_field_deadline();
      case EffectKind::kDeleteElement:
        return delete_element();
      case EffectKind::kInsertListItem:
        return insert_list_item();
      case EffectKind::kEraseListItems:
        return erase_list_items();
      case EffectKind::kOverwriteItemSuffix:
        return overwrite_item_suffix();
      default:
        return rename_key();
    }
  }

  MutationOutcome replace_entry(Entry* new_entry) {
    Entry* old_entry =
        state_.tables.exchange_entry(get_table_id(), effect_.key, key_.get_hash(), new_entry);
    if (old_entry != new_entry) {
      state_.undo_log.record_exchange(get_table_id(), key_.get_hash(), old_entry, new_entry);
    }
    entry_ = new_entry;
    return kApplied;
  }

  // Calls `modify` with the large entry. It returns the function that reverts its change, and
  // that owns `undo_bytes` of memory.
  template <typename Function>
  MutationOutcome modify_in_place(const Function& modify, size_t undo_bytes = 0) {
    const auto run_modification = [&tables = state_.tables, id = get_table_id(),
                                   hash = key_.get_hash(), entry = entry_](const auto& function) {
      tables.modify_table(id, entry->get_key(), hash, [&](EntryTable& table) {
        table.modify_entry(*entry, hash, [&] {
          function(*entry);
          if (entry->is_expiring_hash()) {
            entry->update_hash_deadline();
          }
        });
      });
    };
    run_modification([&](Entry& entry) {
      state_.undo_log.record_action(
          [run_modification, undo = modify(entry)] { run_modification(undo); }, undo_bytes);
    });
    return kApplied;
  }

  Entry* create_element(CollectionElement element, UnixTime deadline = kNoDeadline) {
    return Entry::create_string(state_.context, element.name, element.value, deadline);
  }

  // Returns an expiring hash that shares the value of the large hash `source`.
  Entry* create_expiring_alias(const Entry& source) {
    return Entry::create_expiring_hash(state_.context, effect_.key, source.get_payload(),
                                       source.get_key_deadline(), /*is_large=*/true);
  }

  HashField decode_field(CollectionElement packed_element) const {
    return is_expiring_hash() ? decode_packed_field(packed_element) : HashField{packed_element};
  }

  // Replaces the inline or absent entry with an equal large one.
  void convert_to_large() {
    Entry* entry = Entry::create_large(state_.context, effect_.type, effect_.key, get_deadline());
    if (effect_.type == ValueType::kString) {
      entry->get_large_string().write_range(0, entry_->get_payload());
    } else {
      LargeCollection& collection = entry->get_large_collection();
      for (const CollectionElement element : get_packed_collection()) {
        if (is_item_sequence(effect_.type)) {
          collection.get_items().insert_item(collection.count_elements(), element.name);
        } else {
          const HashField field = decode_field(element);
          collection.exchange_element(field.name, create_element(field, field.deadline));
        }
      }
    }
    if (is_expiring_hash()) {
      Entry* original = std::exchange(entry, create_expiring_alias(*entry));
      original->release_value();
      Entry::destroy_entry(state_.context, original);
    }
    replace_entry(entry);
  }

  // Removes the packed elements [first, last), and inserts the effect's element before `insertion`
  // if that is given. If the result would exceed the packed encoding, converts the unchanged
  // collection to a large one instead and returns false.
  bool splice_packed_collection(Iterator first, Iterator last, std::optional<Iterator> insertion) {
    PackedCollectionBuilder builder;
    const auto append_range = [&](Iterator begin, Iterator end) {
      if (insertion && insertion->get_data() <= end.get_data()) {
        builder.append_range(std::exchange(begin, *insertion), *insertion);
        builder.append_element({effect_.name, effect_.value});
        insertion.reset();
      }
      builder.append_range(begin, end);
    };
    append_range(get_packed_collection().begin(), first);
    append_range(last, get_packed_collection().end());
    if (builder.has_overflowed()) {
      convert_to_large();
      return false;
    }
    replace_entry(create_packed_entry(builder.get_bytes()));
    return true;
  }

  // Returns null for an empty collection.
  Entry* create_packed_entry(std::string_view payload) {
    return payload.empty() ? nullptr
                           : Entry::create_inline(state_.context, effect_.type, effect_.key,
                                                  payload, get_deadline());
  }

  MutationOutcome set_deadline() {
    if (is_expiring_hash() && !is_large()) {
      return replace_entry(Entry::create_expiring_hash(state_.context, effect_.key,
                                                       entry_->get_payload(), effect_.time));
    }
    if (!is_large()) {
      return replace_entry(Entry::create_inline(state_.context, entry_->get_type(), effect_.key,
                                                entry_->get_payload(), effect_.time));
    }
    return modify_in_place([&](Entry& entry) {
      const UnixTime old_deadline = entry.get_key_deadline();
      entry.overwrite_deadline(effect_.time);
      return [old_deadline](Entry& changed) { changed.overwrite_deadline(old_deadline); };
    });
  }

  MutationOutcome write_string_range() {
    const size_t offset = effect_.index;
    const size_t old_size = entry_->get_string().size();
    const size_t new_size = std::max(old_size, offset + effect_.value.size());
    if (new_size <= kMaxCopiedStringBytes) {
      std::array<char, kMaxCopiedStringBytes> buffer{};
      entry_->get_string().copy(buffer.data(), old_size);
      effect_.value.copy(buffer.data() + offset, effect_.value.size());
      return replace_entry(Entry::create_string(state_.context, effect_.key,
                                                {buffer.data(), new_size}, get_deadline()));
    }
    if (!is_large()) {
      convert_to_large();
    }
    const std::string_view overwritten =
        entry_->get_string().substr(std::min(offset, old_size), effect_.value.size());
    const auto write_range = [&](Entry& entry) {
      std::string old_bytes(overwritten);
      const size_t old_capacity = entry.get_large_string().get_capacity();
      entry.get_large_string().write_range(offset, effect_.value);
      if (offset == 0 && effect_.value.empty()) {
        entry.get_large_string().limit_capacity(0);
      }
      return [offset, old_size, old_capacity, old_bytes = std::move(old_bytes)](Entry& changed) {
        changed.get_large_string().write_range(offset, old_bytes);
        changed.get_large_string().truncate_to(old_size);
        changed.get_large_string().limit_capacity(old_capacity);
      };
    };
    return modify_in_place(write_range, overwritten.size());
  }

  [[gnu::noinline]] MutationOutcome reserve_string() {
    if (!is_large()) {
      return kApplied;
    }
    return modify_in_place([&](Entry& entry) {
      const size_t old_capacity = entry.get_large_string().get_capacity();
      entry.get_large_string().reserve_capacity(effect_.index);
      return [old_capacity](Entry& changed) {
        changed.get_large_string().limit_capacity(old_capacity);
      };
    });
  }

  [[gnu::noinline]] MutationOutcome splice_string() {
    const std::string_view old_value = entry_->get_string();
    const size_t offset = effect_.index;
    const size_t new_size = old_value.size() - effect_.count + effect_.value.size();
    if (offset + effect_.count > old_value.size() || new_size > kMaxValueBytes) {
      return kInapplicable;
    }
    if (!is_large() && new_size <= kMaxCopiedStringBytes) {
      std::array<char, kMaxCopiedStringBytes> buffer;
      char* end = buffer.data();
      for (const std::string_view part :
           {old_value.substr(0, offset), effect_.value, old_value.substr(offset + effect_.count)}) {
        end += part.copy(end, part.size());
      }
      return replace_entry(
          Entry::create_string(state_.context, effect_.key, {buffer.data(), end}, get_deadline()));
    }
    if (!is_large()) {
      convert_to_large();
    }
    const auto splice_range = [&](Entry& entry) {
      std::string old_bytes(entry.get_string().substr(offset, effect_.count));
      const size_t old_capacity = entry.get_large_string().get_capacity();
      entry.get_large_string().splice_range(offset, effect_.count, effect_.value);
      return [offset, count = effect_.value.size(), old_capacity,
              old_bytes = std::move(old_bytes)](Entry& changed) {
        changed.get_large_string().splice_range(offset, count, old_bytes);
        changed.get_large_string().limit_capacity(old_capacity);
      };
    };
    return modify_in_place(splice_range, effect_.count);
  }

  // Returns whether the large collection had an element with the effect's name.
  bool exchange_large_element(Entry* new_element) {
    Entry* old_element = nullptr;
    modify_in_place([&](Entry& entry) {
      old_element = entry.get_large_collection().exchange_element(effect_.name, new_element);
      return [&undo_log = state_.undo_log, origin = effect_.staging_id,
              exchange = ElementExchange{old_element, new_element}](Entry& changed) {
        exchange.revert_exchange(changed, undo_log, origin);
      };
    });
    if (old_element != nullptr) {
      state_.undo_log.retire_object(effect_.staging_id, old_element);
    }
    return old_element != nullptr;
  }

  // Sets or deletes `elements` with one undo action. Stops at a deletion of an absent element, and
  // returns the number of changes.
  size_t exchange_large_elements(std::span<const CollectionElement> elements,
                                 size_t reserved_count) {
    boost::container::static_vector<ElementExchange, kMaxElementRunLength> exchanges;
    modify_in_place([&](Entry& entry) {
      LargeCollection& collection = entry.get_large_collection();
      collection.reserve_elements(reserved_count);
      collection.prefetch_elements(elements);
      for (const CollectionElement& element : elements) {
        Entry* new_element =
            effect_.kind == EffectKind::kSetElement ? create_element(element) : nullptr;
        Entry* old_element = collection.exchange_element(element.name, new_element);
        if (old_element == nullptr && new_element == nullptr) {
          break;
        }
        exchanges.push_back({old_element, new_element});
      }
      return [&undo_log = state_.undo_log, origin = effect_.staging_id, exchanges](Entry& changed) {
        for (size_t count = exchanges.size(); count > 0; --count) {
          exchanges[count - 1].revert_exchange(changed, undo_log, origin);
        }
      };
    });
    for (const ElementExchange& exchange : exchanges) {
      if (exchange.old_element != nullptr) {
        state_.undo_log.retire_object(effect_.staging_id, exchange.old_element);
      }
    }
    return exchanges.size();
  }

  MutationOutcome set_element() {
    const CollectionElement element{effect_.name, effect_.value};
    if (!is_large()) {
      const PackedCollection packed = get_packed_collection();
      const Iterator existing = packed.find_element(element.name);
      const bool is_new = existing == packed.end();
      const Iterator insertion =
          effect_.type == ValueType::kSortedSet ? packed.find_lower_bound(element) : existing;
      if (splice_packed_collection(existing, existing.skip_elements(is_new ? 0 : 1), insertion)) {
        return is_new ? kAddedElement : kApplied;
      }
    }
    return exchange_large_element(create_element(element)) ? kApplied : kAddedElement;
  }

  // Replaces the packed field `existing`, which may be the end, with `field`, which may be null.
  // The result is an expiring hash only if it has a field deadline. Fails as
  // splice_packed_collection does.
  [[gnu::noinline]] bool rewrite_packed_hash(Iterator existing, const HashField* field) {
    const PackedCollection packed = get_packed_collection();
    const auto visit_new_fields = [&](const auto& visitor) {
      for (Iterator iterator = packed.begin();; ++iterator) {
        if (iterator == existing && field != nullptr) {
          visitor(*field);
        }
        if (iterator == packed.end()) {
          return;
        }
        if (iterator != existing) {
          visitor(decode_field(*iterator));
        }
      }
    };
    bool has_deadline = false;
    visit_new_fields(
        [&](const HashField& other) { has_deadline |= other.deadline != kNoDeadline; });
    PackedCollectionBuilder builder;
    if (has_deadline && is_expiring_hash()) {
      builder.append_range(packed.begin(), existing);
      if (field != nullptr) {
        builder.append_field(*field);
      }
      builder.append_range(existing.skip_elements(existing == packed.end() ? 0 : 1), packed.end());
    } else {
      visit_new_fields([&](const HashField& other) {
        has_deadline ? builder.append_field(other) : builder.append_element(other);
      });
    }
    if (builder.has_overflowed()) {
      convert_to_large();
      return false;
    }
    replace_entry(has_deadline ? Entry::create_expiring_hash(state_.context, effect_.key,
                                                             builder.get_bytes(), get_deadline())
                               : create_packed_entry(builder.get_bytes()));
    return true;
  }

  [[gnu::noinline]] MutationOutcome set_field(const HashField& field) {
    if (!is_large()) {
      const Iterator existing = get_packed_collection().find_element(field.name);
      const bool is_new = existing == get_packed_collection().end();
      if (rewrite_packed_hash(existing, &field)) {
        return is_new ? kAddedElement : kApplied;
      }
    }
    convert_to_expiring_hash();
    return exchange_large_element(create_element(field, field.deadline)) ? kApplied : kAddedElement;
  }

  // The hash must be large. Takes constant time.
  void convert_to_expiring_hash() {
    if (!is_expiring_hash()) {
      entry_ = move_large_value(key_, create_expiring_alias(*entry_));
    }
  }

  [[gnu::noinline]] MutationOutcome set_field_deadline() {
    if (!is_large()) {
      // A conversion to a large hash may free the entry that holds the value.
      std::array<char, UINT8_MAX> buffer;
      const std::optional<std::string_view> value = HashView(*entry_).find_field(effect_.name);
      return value ? set_field({{effect_.name,
                                 {buffer.data(), value->copy(buffer.data(), buffer.size())}},
                                effect_.time})
                   : kInapplicable;
    }
    const Entry* element = entry_->get_large_collection().find_element(effect_.name);
    if (element == nullptr) {
      return kInapplicable;
    }
    if (!element->is_large()) {
      return set_field({element->get_element(), effect_.time});
    }
    convert_to_expiring_hash();
    const auto overwrite_deadline = [element](Entry& entry, UnixTime deadline) {
      Entry* unlinked = entry.get_large_collection().exchange_element(element->get_key(), nullptr);
      unlinked->overwrite_deadline(deadline);
      entry.get_large_collection().exchange_element(element->get_key(), unlinked);
    };
    return modify_in_place([&](Entry& entry) {
      const UnixTime old_deadline = element->get_deadline();
      overwrite_deadline(entry, effect_.time);
      return [=](Entry& changed) { overwrite_deadline(changed, old_deadline); };
    });
  }

  MutationOutcome delete_element() {
    if (!is_large()) {
      const Iterator existing = get_packed_collection().find_element(effect_.name);
      if (existing == get_packed_collection().end()) {
        return kInapplicable;
      }
      if (is_expiring_hash()) {
        rewrite_packed_hash(existing, nullptr);
      } else {
        splice_packed_collection(existing, existing.skip_elements(1), std::nullopt);
      }
      return kApplied;
    }
    const LargeCollection& collection = entry_->get_large_collection();
    if (collection.find_element(effect_.name) == nullptr) {
      return kInapplicable;
    }
    if (collection.count_elements() == 1) {
      return replace_entry(nullptr);
    }
    exchange_large_element(nullptr);
    return kApplied;
  }

  MutationOutcome insert_list_item() {
    const size_t index = effect_.index;
    if (index > (entry_ == nullptr ? 0 : count_collection_elements(*entry_))) {
      return kInapplicable;
    }
    if (!is_large()) {
      const Iterator insertion = get_packed_collection().begin().skip_elements(index);
      if (splice_packed_collection(insertion, insertion, insertion)) {
        return kApplied;
      }
    }
    const CollectionElement item{effect_.name, {}};
    return insert_large_items({&item, 1});
  }

  MutationOutcome insert_large_items(std::span<const CollectionElement> items) {
    return modify_in_place([&](Entry& entry) {
      entry.get_large_collection().get_items().insert_items(effect_.index, items);
      return [&undo_log = state_.undo_log, origin = effect_.staging_id, index = effect_.index,
              count = items.size()](Entry& changed) {
        undo_log.discard_object(
            origin, changed.get_large_collection().get_items().extract_items(index, count));
      };
    });
  }

  MutationOutcome erase_list_items() {
    const size_t index = effect_.index;
    const size_t item_count = count_collection_elements(*entry_);
    if (effect_.count > item_count || index > item_count - effect_.count) {
      return kInapplicable;
    }
    if (effect_.count == item_count) {
      return replace_entry(nullptr);
    }
    if (!is_large()) {
      const Iterator first = get_packed_collection().begin().skip_elements(index);
      splice_packed_collection(first, first.skip_elements(effect_.count), std::nullopt);
      return kApplied;
    }
    ItemNode* subtree = nullptr;
    modify_in_place([&](Entry& entry) {
      subtree = entry.get_large_collection().get_items().extract_items(index, effect_.count);
      return [index, subtree](Entry& changed) {
        changed.get_large_collection().get_items().insert_subtree(index, subtree);
      };
    });
    if (subtree != nullptr) {
      state_.undo_log.retire_object(effect_.staging_id, subtree);
    }
    return kApplied;
  }

  [[gnu::noinline]] MutationOutcome overwrite_item_suffix() {
    const size_t size = effect_.value.size();
    if (effect_.index >= count_collection_elements(*entry_)) {
      return kInapplicable;
    }
    const std::string_view item = entry_->get_list().get_item(effect_.index);
    if (size > item.size()) {
      return kInapplicable;
    }
    const std::string_view old_suffix = item.substr(item.size() - size);
    if (!is_large()) {
      std::array<char, PackedCollection::kMaxBytes> buffer;
      const std::string_view payload = entry_->get_payload();
      std::ranges::copy(payload, buffer.data());
      std::ranges::copy(effect_.value, buffer.data() + (old_suffix.data() - payload.data()));
      return replace_entry(create_packed_entry({buffer.data(), payload.size()}));
    }
    std::array<char, kMaxItemSuffixBytes> old_bytes{};
    std::ranges::copy(old_suffix, old_bytes.data());
    return modify_in_place([&](Entry& entry) {
      entry.get_large_collection().get_items().overwrite_suffix(effect_.index, effect_.value);
      return [index = effect_.index, old_bytes, size](Entry& changed) {
        changed.get_large_collection().get_items().overwrite_suffix(index,
                                                                    {old_bytes.data(), size});
      };
    });
  }

  MutationOutcome rename_key() {
    const SlotKey destination = state_.context.hasher.make_key(effect_.name);
    Effect write = make_inline_entry_effect(*entry_, effect_.name, effect_.staging_id);
    if (is_large()) {
      write.kind = EffectKind::kDeleteKey;
    }
    if (apply_key_effect(state_, write, destination) == kInapplicable) {
      return kInapplicable;
    }
    if (!is_large()) {
      return replace_entry(nullptr);
    }
    move_large_value(destination, Entry::create_alias(state_.context, effect_.name, *entry_));
    return kApplied;
  }

  // Replaces the entry with its `alias`, and returns that. `destination` is the key of `alias`, and
  // has no other entry.
  Entry* move_large_value(const SlotKey& destination, Entry* alias) {
    const EntryLocation from{get_table_id(), key_.get_hash(), entry_};
    const EntryLocation to{
        {destination.get_slot(), effect_.staging_id}, destination.get_hash(), alias};
    transfer_value_ownership(state_.tables, from, to);
    state_.undo_log.record_action([&state = state_, from, to] {
      transfer_value_ownership(state.tables, to, from);
      state.undo_log.discard_object(to.id.staging_id, to.entry);
    });
    state_.undo_log.retire_object(effect_.staging_id, entry_);
    if (!effect_.staging_id) {
      state_.watches.signal_key(destination);
      state_.wait_queues.signal_key(destination);
    }
    return alias;
  }

  KeyspaceState& state_;
  const Effect& effect_;
  const SlotKey& key_;
  Entry* entry_ = nullptr;  // The key's present entry, for effects that change part of it.
};

}  // namespace

MutationOutcome apply_key_effect(KeyspaceState& state, const Effect& effect, const SlotKey& key) {
  if (!effect.staging_id && !can_hold_keys(state.tables.get_slot_state(key.get_slot()))) {
    return kInapplicable;
  }
  const MutationOutcome outcome = KeyMutation(state, effect, key).apply_effect();
  if (signals_watches(effect)) {
    state.watches.signal_key(key);
  }
  state.wait_queues.signal_key(key);
  return outcome;
}

bool apply_element_run(KeyspaceState& state, const ElementRun& run, const SlotKey& key) {
  for (size_t offset = 0; offset < run.elements.size();) {
    const ElementRun remainder{run.get_effect(offset), run.elements.subspan(offset),
                               run.reserved_count};
    if (const size_t count = KeyMutation(state, remainder.effect, key).apply_large_run(remainder)) {
      offset += count;
      if (signals_watches(run.effect)) {
        state.watches.signal_key(key);
      }
      state.wait_queues.signal_key(key);
    } else if (apply_key_effect(state, remainder.effect, key) == kInapplicable) {
      return false;
    } else {
      ++offset;
    }
  }
  return true;
}

}  // namespace slotkv
