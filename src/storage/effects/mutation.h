#pragma once

// The only code that changes replicated state. A primary's primitives, a replica's log entries and
// received copier chunks all pass through it, so they cannot diverge.

#include "storage/effects/effect.h"
#include "storage/keyspace_state.h"
#include "storage/merge_conflicts.h"

namespace slotkv {

enum class MutationOutcome : uint8_t {
  kInapplicable,  // The key, element or index is absent, or the type differs. Nothing has changed.
  kApplied,
  kAddedElement,  // A kSetElement effect was applied, and its element is new.
};

// Applies a well-formed effect on `key`, which is effect.key.
MutationOutcome apply_key_effect(KeyspaceState& state, const Effect& effect, const SlotKey& key);

inline constexpr size_t kMaxElementRunLength = 32;

// Consecutive kSetElement, kDeleteElement or kInsertListItem effects that differ from `effect` only
// in their element and, for a list, in an index that increases by one.
struct ElementRun {
  Effect effect;
  std::span<const CollectionElement> elements;  // They must not point into the key's value.
  size_t reserved_count = 0;  // If not zero, the size that a new collection is about to reach.

  Effect get_effect(size_t offset) const {
    Effect result = effect;
    result.name = elements[offset].name;
    result.value = elements[offset].value;
    result.index += offset;
    return result;
  }
};

// Equals apply_key_effect for each of at most kMaxElementRunLength effects, but finds a large
// collection once and overlaps its cache misses. Returns false at the first inapplicable effect.
[[nodiscard]] bool apply_element_run(KeyspaceState& state, const ElementRun& run,
                                     const SlotKey& key);

// Applies a well-formed effect that has no key. A publication adds to `conflicts`, unless null.
MutationOutcome apply_structural_effect(KeyspaceState& state, const Effect& effect,
                                        MergeConflicts* conflicts = nullptr);

}  // namespace slotkv
