#pragma once

// Decides which hot slots leave a saturated shard. It performs no I/O. See journal/hot-slots.md.

#include <vector>

#include "placement/rebalance_planner.h"

namespace slotkv {

// A hot slot has this share of the load of its event loop, or in a rebalance of its shard.
inline constexpr double kMinHotShare = 0.15;

// A hot slot, or a slot group with hot slots. Loads are microseconds of event loop per second.
struct HotUnit {
  SlotSet slots;
  uint64_t load = 0;
  uint64_t memory_bytes = 0;
  bool is_pinned = false;
};

// A shard that can receive slots, as its primary reports it.
struct SpreadTarget {
  ShardId id;
  uint64_t server_id = 0;
  uint64_t cpu_percent = 0;  // Of the server's event loop.
  uint64_t load = 0;
  uint64_t staging_limit_bytes = 0;
};

// Gives each of `units` but one its own shard, as far as there are cold `targets`. The pinned units
// stay, or else the one with the most bytes.
//
// A target is cold if it has less than half of the unit's load, and less than the units that stay.
// So each move lowers the sum of the shards' squared loads, a unit that is alone never moves again,
// and nothing moves in a cluster whose shards are all busy.
std::vector<MigrationJob> plan_hot_slot_moves(ShardId source_id, std::vector<HotUnit> units,
                                              std::vector<SpreadTarget> targets);

}  // namespace slotkv
