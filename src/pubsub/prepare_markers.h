#pragma once

// A barrier skips the prepares whose decider is down, and tells the consumer their IDs. The
// messages of an outcome are followed by the removal of its prepare, so the consumer recognizes
// them on any member. Both are effects other than notifications, which release 0.4.0 ignores.

#include <optional>
#include <string>
#include <vector>

#include "storage/effects/effect.h"
#include "util/transaction_id.h"

namespace slotkv {

// Returns the effects of a FeedBatch that reports `ids`.
std::string encode_skipped_prepares(const std::vector<TransactionId>& ids);
// Returns nothing for the `effects` of another batch.
std::vector<TransactionId> decode_skipped_prepares(std::string_view effects);

// Returns the ID of the prepare that `effect` removes, if any.
std::optional<TransactionId> find_removed_prepare(const Effect& effect);

struct ResolvedPrepare {
  TransactionId id;
  std::string_view effects;  // They end with the messages of its outcome.
};
// Removes the start of `effects` through the first removal of a prepare, if they have one.
std::optional<ResolvedPrepare> take_resolved_prepare(std::string_view& effects);

}  // namespace slotkv
