#include "storage/effects/value_encoder.h"

#include "storage/collections/large_collection.h"

namespace slotkv {

void LargeValueEncoder::encode_piece(const Entry& entry, std::string_view key, StagingId staging_id,
                                     size_t target_bytes, ByteBuffer& output) {
  if (!entry.is_large()) {
    encode_effect(make_inline_entry_effect(entry, key, staging_id), output);
    is_finished_ = true;
    return;
  }
  Effect effect{.type = type_, .staging_id = staging_id, .key = key};
  if (type_ == ValueType::kString) {
    is_finished_ = encode_string_piece(entry, effect, target_bytes, output);
  } else if (type_ == ValueType::kList) {
    is_finished_ = encode_list_piece(entry, effect, target_bytes, output);
  } else {
    is_finished_ = encode_table_piece(entry, effect, target_bytes, output);
  }
  // The deadline comes last, because until then the receiver's part can become empty and vanish.
  if (is_finished_ && entry.get_deadline() != kNoDeadline) {
    effect.kind = EffectKind::kSetDeadline;
    effect.time = entry.get_deadline();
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
  return cursor_ == entry.get_string().size();
}

bool LargeValueEncoder::encode_list_piece(const Entry& entry, Effect effect, size_t target_bytes,
                                          ByteBuffer& output) {
  const size_t old_size = output.size();
  const ListView list = entry.get_list();
  effect.kind = EffectKind::kInsertListItem;
  list.visit_items(cursor_, list.count_items() - cursor_, VisitOrder::kAscending,
                   [&](std::string_view item) {
                     effect.name = item;
                     effect.index = cursor_++;
                     encode_effect(effect, output);
                     return output.size() - old_size < target_bytes;
                   });
  return cursor_ == list.count_items();
}

bool LargeValueEncoder::encode_table_piece(const Entry& entry, Effect effect, size_t target_bytes,
                                           ByteBuffer& output) {
  const EntryTable& table = entry.get_large_collection().get_table();
  const size_t count = target_bytes / (table.get_mean_entry_bytes() + effect.key.size()) + 1;
  std::vector<const Entry*> elements;
  cursor_ = table.scan_entries(cursor_, count, MarkedEntries::kInclude, elements);
  effect.kind = EffectKind::kSetElement;
  for (const Entry* element : elements) {
    effect.name = element->get_key();
    effect.value = element->get_string();
    encode_effect(effect, output);
  }
  return cursor_ == kEndTablePosition;
}

void LargeValueEncoder::forward_effect(Effect effect, ByteBuffer& output) {
  if (effect.kind == EffectKind::kSetDeadline) {
    return;
  }
  // An effect of another type creates the key anew after its last element was deleted.
  is_finished_ = effect.kind == EffectKind::kSetString ||
                 effect.kind == EffectKind::kSetCollection ||
                 effect.kind == EffectKind::kDeleteKey || effect.type != type_;
  if (is_finished_ || clip_effect(effect)) {
    encode_effect(effect, output);
  }
}

bool LargeValueEncoder::clip_effect(Effect& effect) {
  if (effect.kind == EffectKind::kSetElement || effect.kind == EffectKind::kDeleteElement) {
    return get_table_position(hasher_.hash_bytes(effect.name)) < cursor_;
  }
  if (effect.index >= cursor_) {
    return false;
  }
  if (effect.kind == EffectKind::kWriteStringRange) {
    effect.value = effect.value.substr(0, cursor_ - effect.index);
  } else if (effect.kind == EffectKind::kInsertListItem) {
    ++cursor_;
  } else {
    effect.count = std::min(effect.count, cursor_ - effect.index);
    cursor_ -= effect.count;
  }
  return true;
}

}  // namespace slotkv
