#pragma once

#include "execution/admission.h"
#include "transaction/decider.h"
#include "transaction/part_protocol.h"

namespace slotkv {

// Of the keys and changes that one participant logs, of the values that return to it, and of the
// header of a part, with all its votes.
inline constexpr size_t kMaxPartBytes = 16 * kMiB;

inline Error make_part_limit_error() {
  return make_error("{} of {} bytes for one shard", kPartLimitRefusal, kMaxPartBytes);
}

// This shard's part of a cross-shard transaction, while it runs.
struct TransactionPart {
  // Whether other shards rely on its keys to stay unchanged, by locks or by validation.
  bool collects_keys() const {
    return header.kind == PartKind::kPrepare ||
           (header.kind == PartKind::kRead && header.needs_validation);
  }
  bool is_fence() const { return header.kind >= PartKind::kAddFence; }
  bool is_exported(std::string_view name) const {
    return std::ranges::binary_search(header.exports, name, {}, &ExportedKey::name);
  }
  bool has_writable_export() const {
    return header.kind == PartKind::kPrepare &&
           std::ranges::any_of(header.exports, &ExportedKey::is_writable);
  }

  PartHeader header;             // Its exports are sorted by name.
  bool has_publication = false;  // Among its commands.
  std::vector<Vote> votes;
  const BorrowedKeys* borrowed_keys = nullptr;  // Null if the votes export no key.
  Admission growth_admission;                   // OwnerRules points into both.
  Admission write_admission;
};

inline Admission refuse_vote(std::string_view reason) {
  return {.refusal = make_error("{} {}", kStaleVoteCode, reason)};
}

inline Error make_conflict_error(Slot slot) {
  return make_error("{} {}", kConflictCode, slot.value);
}

}  // namespace slotkv
