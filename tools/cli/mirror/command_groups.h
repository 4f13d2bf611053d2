#pragma once

// Divides the commands for one primary into the groups that it runs as one transaction each.

#include <span>

#include "client/request.h"
#include "util/byte_size.h"
#include "util/slot.h"

namespace slotkv::cli {

struct SlotCommand {
  Slot slot;
  const client::Command* command = nullptr;

  const std::string& get_key() const { return command->at(1); }
};

using CommandGroup = std::span<const SlotCommand>;

// A group that the target refuses is sent again in groups of the next scope, so that a refused key
// delays no other.
enum class GroupScope : uint8_t { kShard, kSlot, kKey };

inline constexpr size_t kMaxShardGroupBytes = 2 * kMiB;
inline constexpr size_t kMaxSlotGroupBytes = 32 * kMiB;

// A group ends at the first slot boundary, or else key boundary, beyond these sizes.
struct GroupLimits {
  size_t max_shard_bytes = kMaxShardGroupBytes;
  size_t max_slot_bytes = kMaxSlotGroupBytes;
};

// Whether the error reply `text` depends on the state of the node, and not on the commands.
bool is_transient_error(std::string_view text);
// Includes the target's overhead for each argument.
size_t measure_group_bytes(CommandGroup group);
// `commands` are sorted by slot, and those of a key are adjacent. Appends to `groups`.
void split_commands(CommandGroup commands, GroupScope scope, std::vector<CommandGroup>& groups,
                    GroupLimits limits = {});

}  // namespace slotkv::cli
