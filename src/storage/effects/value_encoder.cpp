#include "storage/effects/value_encoder.h"

#include "storage/collections/large_collection.h"
#include "storage/collections/large_string.h"
#include "storage/collections/packed_collection.h"

namespace slotkv {
namespace {

// Each effect repeats the key, so a piece has at least this multiple of the key's size.
constexpr size_t kMinPieceBytesPerKeyByte = 4;
constexpr size_t kMaxElementBatchBytes = kMinPieceBytesPerKeyByte * kMaxKeyBytes;

// Adds elements to one collection, with as few effects as possible.
class ElementBatchEncoder {
 public:
  // `effect` has the key, staging ID and type, and the index of a list's first new item. Fields
  // keep their deadlines if its kind is kAddExpiringFields.
  ElementBatchEncoder(const Effect& effect, ByteBuffer& output) : effect_(effect), output_(output) {
    effect_.count = 0;
  }

  size_t count_encoded_bytes() const { return output_.size() - start_size_ + batch_.size(); }

  void add_element(const HashField& element) {
    if (element.name.size() + element.value.size() >= kMaxElementBatchBytes) {
      flush_batch();
      return encode_single_element(element);
    }
    append_batched_element(element, batch_);
    if (has_deadlines()) {
      append_batched_deadline(element.deadline, batch_);
    }
    ++effect_.count;
    if (batch_.size() >= kMaxElementBatchBytes) {
      flush_batch();
    }
  }

  void flush_batch() {
    if (effect_.count > 0) {
      effect_.kind = has_deadlines() ? effect_.kind : EffectKind::kAddElements;
      effect_.value = batch_.get_view();
      encode_effect(effect_, output_);
      effect_.index += std::exchange(effect_.count, 0);
      batch_.clear();
    }
  }

 private:
  bool has_deadlines() const { return effect_.kind == EffectKind::kAddExpiringFields; }

  void encode_single_element(const HashField& element) {
    Effect effect = effect_;
    effect.kind =
        is_item_sequence(effect.type) ? EffectKind::kInsertListItem : EffectKind::kSetElement;
    if (element.deadline != kNoDeadline) {
      effect.kind = EffectKind::kSetExpiringField;
      effect.time = element.deadline;
    }
    effect.name = element.name;
    effect.value = element.value;
    encode_effect(effect, output_);
    ++effect_.index;
  }

  Effect effect_;
  ByteBuffer& output_;
  size_t start_size_ = output_.size();
  ByteBuffer batch_;
};

uint64_t compute_entry_position(const KeyHasher& hasher, const Entry& entry) {
  return get_table_position(hasher.hash_bytes(entry.get_key()));
}

}  // namespace

uint64_t scan_table_piece(const EntryTable& table, const KeyHasher& hasher, uint64_t position,
                          size_t target_bytes, std::vector<const Entry*>& entries) {
  entries.clear();
  const size_t count = target_bytes / table.get_mean_entry_bytes() + 1;
  const uint64_t end_position =
      table.scan_entries(position, count, MarkedEntries::kInclude, entries);
  const auto find_excess_entry = [&] {
    size_t byte_count = 0;
    return std::ranges::find_if(entries, [&](const Entry* entry) {
      byte_count += entry->get_memory_bytes();
      return byte_count > target_bytes;
    });
  };
  std::ranges::for_each(entries, prefetch_entry_key);
  if (find_excess_entry() == entries.end()) {
    return end_position;
  }
  // These entries are larger than the table's mean.
  const auto compute_position = [&](const Entry* entry) {
    return compute_entry_position(hasher, *entry);
  };
  std::ranges::sort(entries, {}, compute_position);
  const uint64_t earlier_position = compute_position(*find_excess_entry()) + 1;
  truncate_table_piece(hasher, earlier_position, entries);
  return earlier_position;
}

void truncate_table_piece(const KeyHasher& hasher, uint64_t end_position,
                          std::vector<const Entry*>& entries) {
  std::erase_if(entries, [&](const Entry* entry) {
    return compute_entry_position(hasher, *entry) >= end_position;
  });
}

void LargeValueEncoder::encode_piece(const Entry& entry, std::string_view key, StagingId staging_id,
                                     size_t target_bytes, ByteBuffer& output) {
  if (!entry.is_large()) {
    encode_effect(make_inline_entry_effect(entry, key, staging_id), output);
    is_finished_ = true;
    return;
  }
  target_bytes = std::max(target_bytes, kMinPieceBytesPerKeyByte * key.size());
  Effect effect{.type = type_, .staging_id = staging_id, .key = key};
  if (type_ == ValueType::kString) {
    is_finished_ = encode_string_piece(entry, effect, target_bytes, output);
  } else if (is_item_sequence(type_)) {
    is_finished_ = encode_list_piece(entry, effect, target_bytes, output);
  } else {
    if (HashView(entry).has_field_deadlines()) {
      effect.kind = EffectKind::kAddExpiringFields;
    }
    is_finished_ = encode_table_piece(entry, effect, target_bytes, output);
  }
  // The deadline comes last, because until then the receiver's part can become empty and vanish.
  if (is_finished_ && entry.get_key_deadline() != kNoDeadline) {
    effect.kind = EffectKind::kSetDeadline;
    effect.time = entry.get_key_deadline();
    encode_effect(effect, output);
  }
}

bool LargeValueEncoder::encode_string_piece(const Entry& entry, Effect effect, size_t target_bytes,
                                            ByteBuffer& output) {
  effect.kind = cursor_ == 0 ? EffectKind::kSetString : EffectKind::kWriteStringRange;
  effect.index = cursor_;
  effect.value = entry.get_string().substr(cursor_, target_bytes);
  encode_effect(effect, output);
  cursor_ += effect.value.size();
  const bool is_complete = cursor_ == entry.get_string().size();
  if (is_complete && effect.kind == EffectKind::kWriteStringRange) {
    effect.index = 0;
    effect.value = {};
    encode_effect(effect, output);  // Releases the capacity that the pieces have left.
  } else if (!is_complete && entry.is_large()) {
    // A copy that grew with each piece would need up to 25% more memory than its original.
    encode_effect({.kind = EffectKind::kReserveString,
                   .staging_id = effect.staging_id,
                   .key = effect.key,
                   .index = entry.get_large_string().get_capacity()},
                  output);
  }
  return is_complete;
}

bool LargeValueEncoder::encode_list_piece(const Entry& entry, Effect effect, size_t target_bytes,
                                          ByteBuffer& output) {
  const ListView list = entry.get_list();
  effect.index = cursor_;
  ElementBatchEncoder encoder(effect, output);
  list.visit_items(cursor_, list.count_items() - cursor_, VisitOrder::kAscending,
                   [&](std::string_view item) {
                     ++cursor_;
                     encoder.add_element({{item, {}}});
                     return encoder.count_encoded_bytes() < target_bytes;
                   });
  encoder.flush_batch();
  return cursor_ == list.count_items();
}

bool LargeValueEncoder::encode_table_piece(const Entry& entry, const Effect& effect,
                                           size_t target_bytes, ByteBuffer& output) {
  const LargeCollection& collection = entry.get_large_collection();
  ElementBatchEncoder encoder(effect, output);
  std::vector<const Entry*> elements;
  // One scan ends with its segment, which may be smaller than the key.
  while (cursor_ < kEndTablePosition && encoder.count_encoded_bytes() < target_bytes) {
    cursor_ = scan_table_piece(collection.get_table(), hasher_, cursor_,
                               target_bytes - encoder.count_encoded_bytes(), elements);
    for (const Entry* element : elements) {
      if (!element->get_key().empty()) {
        encoder.add_element(element->get_field());
      }
    }
  }
  const bool is_last_piece = cursor_ == kEndTablePosition;
  if (const Entry* element = is_last_piece ? collection.find_element("") : nullptr) {
    encoder.add_element(element->get_field());
  }
  encoder.flush_batch();
  return is_last_piece;
}

void LargeValueEncoder::forward_effect(Effect effect, ByteBuffer& output) {
  if (effect.kind == EffectKind::kSetDeadline && !is_finished_) {
    return;
  }
  // An effect of another type creates the key anew after its last element was deleted.
  is_finished_ |= effect.has_trait(EffectSpec::kReplacesKey) || effect.type != type_;
  if (!is_finished_ && effect.has_trait(EffectSpec::kIsBatch) && !is_item_sequence(type_)) {
    forward_added_elements(effect, output);
  } else if (is_finished_ || clip_effect(effect)) {
    encode_effect(effect, output);
  }
}

void LargeValueEncoder::forward_rename(const Effect& effect, ByteBuffer& output) const {
  if (is_finished_ || type_ == ValueType::kString || is_item_sequence(type_)) {
    return encode_effect(effect, output);
  }
  // Without elements below the cursor, the receiver has no key to rename. The element with an empty
  // name, which it cannot have yet, is a placeholder.
  const EncodedScore score(0);
  Effect placeholder{.kind = EffectKind::kSetElement,
                     .type = type_,
                     .staging_id = effect.staging_id,
                     .key = effect.key,
                     .value = type_ == ValueType::kSortedSet ? score.get_view() : ""};
  encode_effect(placeholder, output);
  encode_effect(effect, output);
  placeholder.kind = EffectKind::kDeleteElement;
  placeholder.key = effect.name;
  encode_effect(placeholder, output);
}

bool LargeValueEncoder::has_passed_element(std::string_view name) const {
  return !name.empty() && get_table_position(hasher_.hash_bytes(name)) < cursor_;
}

void LargeValueEncoder::forward_added_elements(const Effect& effect, ByteBuffer& output) const {
  ElementBatchEncoder encoder(effect, output);
  for (ByteReader reader(effect.value); !reader.is_at_end();) {
    if (const HashField element = read_batched_field(effect.kind, reader);
        has_passed_element(element.name)) {
      encoder.add_element(element);
    }
  }
  encoder.flush_batch();
}

bool LargeValueEncoder::clip_effect(Effect& effect) {
  if (effect.kind == EffectKind::kSetElement || effect.kind == EffectKind::kDeleteElement ||
      effect.has_field_deadlines()) {
    return has_passed_element(effect.name);
  }
  if (effect.index >= cursor_) {
    return false;
  }
  if (effect.kind == EffectKind::kWriteStringRange) {
    effect.value = effect.value.substr(0, cursor_ - effect.index);
  } else if (effect.kind == EffectKind::kInsertListItem) {
    ++cursor_;
  } else if (effect.kind == EffectKind::kAddElements) {
    cursor_ += effect.count;
  } else if (effect.kind != EffectKind::kOverwriteItemSuffix) {
    effect.count = std::min(effect.count, cursor_ - effect.index);
    cursor_ -= effect.count;
    cursor_ += effect.kind == EffectKind::kSpliceString ? effect.value.size() : 0;
  }
  return true;
}

}  // namespace slotkv
