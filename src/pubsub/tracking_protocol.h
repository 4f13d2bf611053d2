#pragma once

// A node tracks the reads of a proxy's clients itself. The proxy sends it each RelayRequest as the
// argument of CLIENT RELAY, and receives a RelayedInvalidations as a bulk string on its channel.

#include "pubsub/tracking_table.h"

namespace slotkv {

enum class RelayAction : uint8_t {
  kOpenChannel,   // Makes this circuit the channel, until it closes.
  kPing,          // On the channel.
  kAddPrefixes,   // On the channel.
  kRemoveClient,  // On the channel.
  kAdoptClient,   // On any circuit: its next request or transaction is one of the client.
};

struct RelayRequest {
  RelayAction action = RelayAction::kPing;
  uint64_t channel_id = 0;
  uint64_t client_id = 0;
  bool is_broadcast = false;
  bool skips_own_writes = false;
  bool tracks_reads = false;
  std::vector<std::string_view> prefixes;

  bool is_valid() const { return action <= RelayAction::kAdoptClient; }
};

struct RelayedInvalidations {
  uint64_t client_id = 0;
  Invalidations invalidations;
};

}  // namespace slotkv
