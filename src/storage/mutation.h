#pragma once

// The only code that changes replicated state. A primary's primitives, a replica's log entries and
// received stream chunks all pass through it, so they cannot diverge.

#include "storage/effect.h"
#include "storage/keyspace_state.h"

namespace slotkv {

enum class MutationOutcome : uint8_t {
  kInapplicable,  // The key, element or index is absent, or the type differs. Nothing has changed.
  kApplied,
  kAddedElement,  // A kSetElement effect was applied, and its element is new.
};

// Applies a well-formed effect on `key`, which is effect.key.
MutationOutcome apply_key_effect(KeyspaceState& state, const Effect& effect, const SlotKey& key);

// Applies a well-formed effect that has no key.
MutationOutcome apply_structural_effect(KeyspaceState& state, const Effect& effect);

}  // namespace slotkv
