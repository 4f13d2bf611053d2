#pragma once

// A client that has given up on a change of the ScriptCatalog may send a later one elsewhere, which
// the first must not undo. So a change replaces only entries that its node had stored at a time
// when the client had not yet left:
//
// - A node sees whether a direct client is connected, once it has read all shards for the change.
// - A proxy sends CLIENT PRESENCE before each change. If the change would replace a later entry,
// the
//   node refuses it with kOvertakenChangeError and its own time. The proxy then looks at its
//   client, and repeats the change with that time.
// - For a client that has hung up, which may be a half-close, only the time of its connect counts.
//   That is a lower bound, so the reply to each change waits for its error.
// - For a proxy of 0.4.0, the arrival of the change counts.

#include <cstdint>
#include <string_view>

#include "util/clock.h"

namespace slotkv {

// It continues with the node's MonotonicTime, in ticks.
inline constexpr std::string_view kOvertakenChangeError =
    "TRYAGAIN The change would replace a later one: node_time=";

struct ClientPresence {
  uint64_t client_id = 0;  // Its own changes overtake none. Zero if it is unknown.
  MonotonicTime time;      // The client had not left before it.
  bool can_renew = false;  // Its proxy may repeat the change with a later `time`.
};

}  // namespace slotkv
