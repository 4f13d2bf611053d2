#pragma once

// The kinds of effects, and the one table that describes them. A new kind needs a row here, a case
// in key_mutation.cpp or structural_mutation.cpp, and a row in docs/internals/storage.md.

#include <array>
#include <cstddef>
#include <cstdint>

namespace slotkv {

// The values are stored on disk. A new format adds kinds and never changes existing ones.
enum class EffectKind : uint8_t {
  // Effects on one key.
  kSetString = 1,
  kSetCollection = 2,
  kDeleteKey = 3,
  kSetDeadline = 4,
  kWriteStringRange = 5,  // With no bytes at offset 0, releases the string's spare capacity.
  kSetElement = 6,
  kDeleteElement = 7,
  kInsertListItem = 8,
  kEraseListItems = 9,
  kRenameKey = 10,  // Also writes the key `name`.
  // Structural effects.
  kSetSlotStatus = 11,
  kPublishStagedSlot = 12,
  kDropStagedSlot = 13,
  kDropStaging = 14,
  kDropSlotTables = 15,
  kDeleteAllKeys = 16,
  kSetRecord = 17,
  kDeleteRecord = 18,
  // From format version 2. Equals `count` kSetElement or kInsertListItem effects on one key.
  kAddElements = 19,
  // Notifications, from format version 2. They change no state, and are delivered when they commit.
  kKeyEvent = 20,      // The KeyEvent `index` has occurred on `key`.
  kMessage = 21,       // PUBLISH of `value` to the channel `name`.
  kShardMessage = 22,  // The same for SPUBLISH.
  kSpliceString = 23,  // From format version 2. Replaces `count` bytes at `index` with `value`.
  // Field deadlines, from format version 2.
  kSetExpiringHash = 24,    // Like kSetCollection, with a deadline after each field's value.
  kSetExpiringField = 25,   // Like kSetElement. The time is the field's deadline.
  kSetFieldDeadline = 26,   // Of the existing field `name`.
  kAddExpiringFields = 27,  // Like kAddElements, with a deadline after each element.
  // From format version 3. Raises the capacity of a large string to `index` bytes.
  kReserveString = 28,
  // From format version 4. Moves the keys of `slot` from the staging area `index`, or from the
  // served keyspace if that is zero, to the retained area `staging_id`.
  kRetainSlot = 32,
  // From format version 4. Replaces the last bytes of the item at `index` with `value`.
  kOverwriteItemSuffix = 40,
  // From format version 4. `value` has records of the ReplyHistory. It changes no state.
  kReplies = 48,
  // A notification, from format version 5. `value` has MessagePredecessors.
  kMessageOrder = 49,
  // From format version 4. `value` is a TransactionChange.
  kChangeTransactions = 56,
};

inline constexpr size_t kMaxItemSuffixBytes = 64;  // In a kOverwriteItemSuffix effect.

// The first byte of an effect has six bits for its kind.
inline constexpr size_t kEffectKindLimit = 64;

struct EffectSpec {
  enum class Target : uint8_t { kInvalid, kKey, kStructure, kNotification, kReplies };
  // The required fields, in encoding order.
  enum Field : uint16_t {
    kKey = 1 << 0,
    kName = 1 << 1,
    kValue = 1 << 2,
    kType = 1 << 3,
    kIndex = 1 << 4,
    kCount = 1 << 5,
    kSlot = 1 << 6,
    kPolicy = 1 << 7,
    kStatus = 1 << 8,
  };
  enum Trait : uint8_t {
    kReplacesKey = 1 << 0,  // The result does not depend on the key's earlier value.
    kCreatesKey = 1 << 1,   // It adds elements, also to an absent key.
    kIsBatch = 1 << 2,      // Its value holds `count` elements.
    kHasFieldDeadlines = 1 << 3,
    kRequiresStaging = 1 << 4,
  };

  Target target = Target::kInvalid;
  uint16_t fields = 0;
  uint8_t traits = 0;
};

// Indexed by EffectKind.
inline constexpr auto kEffectSpecs = [] {
  using enum EffectKind;
  using enum EffectSpec::Field;
  using enum EffectSpec::Trait;
  using Target = EffectSpec::Target;
  std::array<EffectSpec, kEffectKindLimit> specs;
  const auto add_kind = [&specs](Target target, EffectKind kind, uint16_t fields,
                                 uint8_t traits = 0) {
    specs.at(static_cast<size_t>(kind)) = {target, fields, traits};
  };
  add_kind(Target::kKey, kSetString, kKey | kValue, kReplacesKey);
  add_kind(Target::kKey, kSetCollection, kKey | kValue | kType, kReplacesKey);
  add_kind(Target::kKey, kDeleteKey, kKey, kReplacesKey);
  add_kind(Target::kKey, kSetDeadline, kKey);
  add_kind(Target::kKey, kRenameKey, kKey | kName | kType);
  add_kind(Target::kKey, kWriteStringRange, kKey | kValue | kIndex);
  add_kind(Target::kKey, kSpliceString, kKey | kValue | kIndex | kCount);
  add_kind(Target::kKey, kReserveString, kKey | kIndex);
  add_kind(Target::kKey, kSetElement, kKey | kName | kValue | kType, kCreatesKey);
  add_kind(Target::kKey, kDeleteElement, kKey | kName | kType);
  add_kind(Target::kKey, kAddElements, kKey | kValue | kType | kIndex | kCount,
           kCreatesKey | kIsBatch);
  add_kind(Target::kKey, kInsertListItem, kKey | kName | kType | kIndex, kCreatesKey);
  add_kind(Target::kKey, kEraseListItems, kKey | kType | kIndex | kCount);
  add_kind(Target::kKey, kOverwriteItemSuffix, kKey | kValue | kType | kIndex);
  add_kind(Target::kKey, kSetExpiringHash, kKey | kValue | kType,
           kReplacesKey | kHasFieldDeadlines);
  add_kind(Target::kKey, kSetExpiringField, kKey | kName | kValue | kType,
           kCreatesKey | kHasFieldDeadlines);
  add_kind(Target::kKey, kSetFieldDeadline, kKey | kName | kType, kHasFieldDeadlines);
  add_kind(Target::kKey, kAddExpiringFields, kKey | kValue | kType | kCount,
           kCreatesKey | kIsBatch | kHasFieldDeadlines);

  add_kind(Target::kStructure, kSetSlotStatus, kSlot | kStatus);
  add_kind(Target::kStructure, kPublishStagedSlot, kSlot | kPolicy, kRequiresStaging);
  add_kind(Target::kStructure, kDropStagedSlot, kSlot, kRequiresStaging);
  add_kind(Target::kStructure, kRetainSlot, kSlot | kIndex, kRequiresStaging);
  add_kind(Target::kStructure, kDropStaging, 0, kRequiresStaging);
  add_kind(Target::kStructure, kDropSlotTables, kSlot);
  add_kind(Target::kStructure, kDeleteAllKeys, 0);
  add_kind(Target::kStructure, kSetRecord, kName | kValue);
  add_kind(Target::kStructure, kDeleteRecord, kName);
  add_kind(Target::kStructure, kChangeTransactions, kValue);

  add_kind(Target::kNotification, kKeyEvent, kKey | kIndex);
  add_kind(Target::kNotification, kMessage, kName | kValue | kIndex);
  add_kind(Target::kNotification, kShardMessage, kName | kValue | kIndex);
  add_kind(Target::kNotification, kMessageOrder, kValue);

  add_kind(Target::kReplies, kReplies, kValue);
  return specs;
}();

}  // namespace slotkv
