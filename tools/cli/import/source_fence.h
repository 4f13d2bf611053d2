#pragma once

// A fenced source node acknowledges no write. The fence is two settings, with which the node
// answers writes with NOREPLICAS. A node that forbids or ignores them is paused indefinitely.

#include "cli/import/source_node.h"

namespace slotkv::cli {

inline constexpr int64_t kFenceOffset = 1'000'000'000;
inline constexpr int64_t kMaxFenceToken = 1'400'000;

struct NodeFence {
  bool holds_pause = false;
  std::string volatility_cause;  // Why a restart ends the fence. Empty if it does not.
};

// Predicts NodeFence::volatility_cause without fencing `node`. Only a rewrite of the configuration
// file shows that the file is writable, so the prediction is optimistic unless `may_rewrite`.
Result<std::string> predict_volatility_cause(SourceNode& node, bool may_rewrite);
// Leaves any pause of `node` in place. Fails instead of holding one unless `may_hold_pause`.
// Idempotent.
Result<NodeFence> fence_node(SourceNode& node, bool may_hold_pause);
// Closes the connections of the blocked pops and XREADGROUPs, which a fenced node never serves.
Status disconnect_blocked_writers(SourceNode& node);
// Whether `node` reports the fence's settings.
Result<bool> fetch_fence_state(SourceNode& node);
// A mirror stores a token from 1 to kMaxFenceToken in the fence's first setting, so whatever lifts
// the fence also removes the token. `node` must be fenced.
Status store_fence_token(SourceNode& node, int64_t token);
// Both return zero without a token. `value` is that of the first setting.
int64_t decode_fence_token(int64_t value);
Result<int64_t> fetch_fence_token(SourceNode& node);
// Like fetch_fence_state, but false if it does not answer.
bool is_node_fenced(SourceNode& node);
// Deletes a mirror's marker, restores the settings that fence_node has changed, and ends any pause.
// Idempotent. Only an operator may ask for this, since any run of an import may rely on the fence.
// With `may_have_mirror`, the token ends before the fence. A promotion has ended its mirror, and
// needs the token if it is interrupted.
Status unfence_node(SourceNode& node, bool may_have_mirror);

// Fails if a primary, whose reply to INFO is `info`, meets its min-replicas-to-write only because
// it counts imports as replicas.
Status check_real_replica_count(SourceNode& node, std::string_view info);

}  // namespace slotkv::cli
