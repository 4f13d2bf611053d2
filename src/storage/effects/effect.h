#pragma once

// The redo format of the log, checkpoints and migration copiers. See docs/internals/storage.md.

#include <cstdint>
#include <span>
#include <string_view>

#include "storage/effects/effect_kinds.h"
#include "storage/slot_status.h"
#include "storage/table/entry.h"
#include "util/byte_codec.h"

namespace slotkv {

enum class MergePolicy : uint8_t { kKeepLiveKeys, kReplaceLiveKeys };

// Returns whether a staged key that is published at `now` wins over the `served` one.
inline bool replaces_served_key(MergePolicy policy, const Entry& served, UnixTime now) {
  return policy == MergePolicy::kReplaceLiveKeys || served.is_expired(now);
}

// A decoded effect. Each kind uses a few of the fields. Does not own its bytes.
struct Effect {
  EffectKind kind = EffectKind::kSetString;
  ValueType type = ValueType::kString;
  MergePolicy policy = MergePolicy::kKeepLiveKeys;
  Slot slot;
  StagingId staging_id;
  std::string_view key;
  std::string_view name;  // An element or record name, a list item, or a destination key.
  std::string_view value;
  uint64_t index = 0;  // Into a string or list.
  uint64_t count = 0;
  UnixTime time = kNoDeadline;  // A key's or field's deadline, or the instant of a publication.
  SlotStatus status;

  const EffectSpec& get_spec() const { return kEffectSpecs[static_cast<size_t>(kind)]; }
  bool has_trait(EffectSpec::Trait trait) const { return (get_spec().traits & trait) != 0; }
  bool has_key() const { return get_spec().target == EffectSpec::Target::kKey; }
  bool has_field_deadlines() const { return has_trait(EffectSpec::kHasFieldDeadlines); }
  bool is_notification() const { return get_spec().target == EffectSpec::Target::kNotification; }
  std::optional<SlotKey> make_key(const KeyHasher& hasher) const {
    return has_key() ? std::optional(hasher.make_key(key)) : std::nullopt;
  }
};

// Returns the effect that recreates the inline `entry` as `key` of `staging_id`.
inline Effect make_inline_entry_effect(const Entry& entry, std::string_view key,
                                       StagingId staging_id) {
  const bool is_string = entry.get_type() == ValueType::kString;
  const EffectKind collection_kind =
      entry.is_expiring_hash() ? EffectKind::kSetExpiringHash : EffectKind::kSetCollection;
  return {.kind = is_string ? EffectKind::kSetString : collection_kind,
          .type = entry.get_type(),
          .staging_id = staging_id,
          .key = key,
          .value = entry.get_payload(),
          .time = entry.get_key_deadline()};
}

// The value of a kAddElements effect is a sequence of elements in this encoding.
inline void append_batched_element(CollectionElement element, ByteBuffer& batch) {
  append_sized_bytes(batch, element.name);
  append_sized_bytes(batch, element.value);
}
inline CollectionElement read_batched_element(ByteReader& reader) {
  return {reader.read_sized_bytes(), reader.read_sized_bytes()};
}
// In kAddExpiringFields, a varint follows each element: its deadline plus one, or zero for none.
inline void append_batched_deadline(UnixTime deadline, ByteBuffer& batch) {
  append_varint(batch, deadline == kNoDeadline ? 0 : to_unix_ms(deadline) + 1);
}
inline HashField read_batched_field(EffectKind kind, ByteReader& reader) {
  const CollectionElement element = read_batched_element(reader);
  const uint64_t number = kind == EffectKind::kAddExpiringFields ? reader.read_varint() : 0;
  if (number > INT64_MAX) {
    reader.mark_failed();
  }
  return {element, number == 0 ? kNoDeadline : make_unix_time(static_cast<int64_t>(number - 1))};
}

void encode_effect(const Effect& effect, ByteBuffer& output);
// Encodes `effect`, which sets, deletes or inserts an element, once for each of `elements`, with an
// index that increases by one. Stops once `output` exceeds `max_output_bytes`.
void encode_element_effects(Effect effect, std::span<const CollectionElement> elements,
                            size_t max_output_bytes, ByteBuffer& output);

// Reads one effect from untrusted bytes. Returns false if it is malformed or exceeds a size limit.
[[nodiscard]] bool decode_effect(ByteReader& reader, Effect& effect);

// Calls `visitor` for each of the `effects`, which this process has encoded.
void visit_effects(std::string_view effects, const std::function<void(const Effect&)>& visitor);

}  // namespace slotkv
