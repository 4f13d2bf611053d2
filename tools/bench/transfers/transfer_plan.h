#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "bench/config.h"
#include "client/slot_map.h"

namespace slotkv::bench {

// A slot range that migrates back and forth between two shards and receives imports. A shard is
// named by one of its slots that never moves, because its primary may change.
struct TransferRange {
  SlotRange slots;
  Slot home_anchor;
  Slot away_anchor;  // Equals `home_anchor` if the range does not migrate.
  uint64_t import_bytes = 0;
  size_t import_connection_count = 0;
  SlotRange movable_slots;  // They start with the initial `slots`.

  // Selects as many slots after the present ones, or from the start of `movable_slots`.
  void advance_slots();

  friend bool operator==(const TransferRange&, const TransferRange&) = default;
};

// Spreads the moving slots and the import evenly over the shards that own `workload_slots`. Each
// range migrates to the next shard. Equal arguments give equal plans in all generator processes.
std::vector<TransferRange> plan_transfers(const client::SlotMap& map, const SlotSet& workload_slots,
                                          const TransferConfig& config);

}  // namespace slotkv::bench
