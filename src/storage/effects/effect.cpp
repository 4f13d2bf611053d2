#include "storage/effects/effect.h"

#include "storage/collections/packed_collection.h"
#include "storage/key_event.h"
#include "util/check.h"

namespace slotkv {
namespace {

// The first byte holds the kind, and a flag for each optional field that is present.
constexpr uint8_t kKindMask = kEffectKindLimit - 1;
constexpr uint8_t kTimeFlag = 0x40;
constexpr uint8_t kStagingFlag = 0x80;

using enum EffectSpec::Field;

// Bounds the encoding of an effect, apart from the bytes of its key, name and value.
constexpr size_t kMaxOverheadBytes = 96;

char* store_sized_bytes(char* output, std::string_view bytes) {
  return std::copy_n(bytes.data(), bytes.size(), store_varint(output, bytes.size()));
}

char* store_identifier(char* output, uint64_t value) {
  store_fixed(output, value);
  return output + sizeof(value);
}

char* store_numeric_fields(char* output, const Effect& effect, unsigned fields) {
  const auto store_field = [&](EffectSpec::Field field, auto value) {
    if ((fields & field) != 0) {
      output = store_varint(output, static_cast<uint64_t>(value));
    }
  };
  store_field(kType, effect.type);
  store_field(kIndex, effect.index);
  store_field(kCount, effect.count);
  store_field(kSlot, effect.slot.value);
  store_field(kPolicy, effect.policy);
  store_field(kStatus, effect.status.state);
  store_field(kStatus, effect.status.epoch.value);
  return (fields & kStatus) == 0 ? output : store_identifier(output, effect.status.owner.value);
}

void read_numeric_fields(ByteReader& reader, Effect& effect, unsigned fields) {
  const auto read_field = [&]<typename Value>(EffectSpec::Field field, Value& value,
                                              Value max_value) {
    if ((fields & field) != 0) {
      const uint64_t number = reader.read_varint();
      if (number > static_cast<uint64_t>(max_value)) {
        reader.mark_failed();
      }
      value = static_cast<Value>(number);
    }
  };
  read_field(kType, effect.type, ValueType::kStream);
  read_field(kIndex, effect.index, UINT64_MAX / 2);
  read_field(kCount, effect.count, UINT64_MAX / 2);
  read_field(kSlot, effect.slot.value, uint16_t{kSlotCount - 1});
  read_field(kPolicy, effect.policy, MergePolicy::kReplaceLiveKeys);
  read_field(kStatus, effect.status.state, SlotState::kReserved);
  read_field(kStatus, effect.status.epoch.value, UINT64_MAX);
  if ((fields & kStatus) != 0) {
    effect.status.owner.value = reader.read_fixed<uint64_t>();
  }
}

[[gnu::noinline]] bool is_valid_element_batch(Effect effect) {
  uint64_t count = 0;
  for (ByteReader reader(effect.value); !reader.is_at_end(); ++count) {
    if (!is_valid_element_value(effect.type, read_batched_field(effect.kind, reader).value) ||
        reader.has_failed()) {
      return false;
    }
  }
  return effect.type != ValueType::kString && count > 0 && count == effect.count;
}

// Checks everything that does not depend on the state of the keyspace.
bool is_well_formed(const Effect& effect) {
  if (effect.key.size() > kMaxKeyBytes || effect.name.size() > kMaxValueBytes ||
      effect.value.size() > kMaxValueBytes) {
    return false;
  }
  const bool is_hash = effect.type == ValueType::kHash;
  const bool has_named_elements =
      effect.type != ValueType::kString && !is_item_sequence(effect.type);
  switch (effect.kind) {
    case EffectKind::kSetCollection:
      return effect.type != ValueType::kString &&
             PackedCollection(effect.value).is_valid(effect.type);
    case EffectKind::kWriteStringRange:
    case EffectKind::kReserveString:
      return effect.index <= kMaxValueBytes - effect.value.size();
    case EffectKind::kSpliceString:
      return !effect.value.empty();  // The prefix that a copier has sent must not become empty.
    case EffectKind::kSetElement:
      return has_named_elements && is_valid_element_value(effect.type, effect.value);
    case EffectKind::kAddElements:
      return is_valid_element_batch(effect);
    case EffectKind::kSetExpiringHash:
      return is_hash && PackedCollection(effect.value).is_valid_expiring_hash();
    case EffectKind::kSetExpiringField:
    case EffectKind::kSetFieldDeadline:
      return is_hash && effect.time >= UnixTime{};
    case EffectKind::kAddExpiringFields:
      return is_hash && is_valid_element_batch(effect);
    case EffectKind::kDeleteElement:
      return has_named_elements;
    case EffectKind::kInsertListItem:
    case EffectKind::kEraseListItems:
      return is_item_sequence(effect.type);
    case EffectKind::kOverwriteItemSuffix:
      return is_item_sequence(effect.type) && effect.value.size() <= kMaxItemSuffixBytes;
    case EffectKind::kRenameKey:
      return effect.name.size() <= kMaxKeyBytes && effect.name != effect.key;
    case EffectKind::kKeyEvent:
      return effect.index < kKeyEventSpecs.size();
    default:
      return effect.staging_id || !effect.has_trait(EffectSpec::kRequiresStaging);
  }
}

}  // namespace

void encode_effect(const Effect& effect, ByteBuffer& output) {
  // An effect that replicas would refuse must never reach the log. A packed collection comes from
  // an entry, which is valid.
  SLOTKV_CHECK(effect.kind == EffectKind::kSetCollection ? effect.key.size() <= kMaxKeyBytes
                                                         : is_well_formed(effect));
  char* const begin = output.prepare_append(kMaxOverheadBytes + effect.key.size() +
                                            effect.name.size() + effect.value.size());
  char* end = begin + 1;
  auto header = static_cast<uint8_t>(effect.kind);
  const unsigned fields = effect.get_spec().fields;
  if (effect.staging_id) {
    header |= kStagingFlag;
    end = store_identifier(end, effect.staging_id.value);
  }
  if (effect.time != kNoDeadline) {
    header |= kTimeFlag;
    end = store_varint(end, to_unix_ms(effect.time));
  }
  *begin = static_cast<char>(header);
  end = (fields & kKey) == 0 ? end : store_sized_bytes(end, effect.key);
  end = (fields & kName) == 0 ? end : store_sized_bytes(end, effect.name);
  end = (fields & kValue) == 0 ? end : store_sized_bytes(end, effect.value);
  end = fields < kType ? end : store_numeric_fields(end, effect, fields);
  output.commit_append(end - begin);
}

// Inlining keeps `effect` in registers, and moves the checks of its constant fields out of the
// loop.
[[gnu::flatten]] void encode_element_effects(Effect effect,
                                             std::span<const CollectionElement> elements,
                                             size_t max_output_bytes, ByteBuffer& output) {
  for (const CollectionElement& element : elements) {
    if (output.size() > max_output_bytes) [[unlikely]] {
      return;
    }
    effect.name = element.name;
    effect.value = element.value;
    encode_effect(effect, output);
    ++effect.index;
  }
}

bool decode_effect(ByteReader& reader, Effect& effect) {
  const auto header = reader.read_fixed<uint8_t>();
  effect.kind = static_cast<EffectKind>(header & kKindMask);
  if (effect.get_spec().target == EffectSpec::Target::kInvalid) {
    return false;
  }
  const unsigned fields = effect.get_spec().fields;
  effect.type = ValueType::kString;
  effect.staging_id.value = (header & kStagingFlag) == 0 ? 0 : reader.read_fixed<uint64_t>();
  effect.time = (header & kTimeFlag) == 0
                    ? kNoDeadline
                    : make_unix_time(static_cast<int64_t>(reader.read_varint()));
  effect.key = (fields & kKey) == 0 ? std::string_view() : reader.read_sized_bytes();
  effect.name = (fields & kName) == 0 ? std::string_view() : reader.read_sized_bytes();
  effect.value = (fields & kValue) == 0 ? std::string_view() : reader.read_sized_bytes();
  if (fields >= kType) {
    read_numeric_fields(reader, effect, fields);
  }
  return !reader.has_failed() && is_well_formed(effect);
}

void visit_effects(std::string_view effects, const std::function<void(const Effect&)>& visitor) {
  Effect effect;
  for (ByteReader reader(effects); !reader.is_at_end();) {
    SLOTKV_CHECK(decode_effect(reader, effect));
    visitor(effect);
  }
}

}  // namespace slotkv
