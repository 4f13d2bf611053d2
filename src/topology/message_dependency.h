#pragma once

#include <string_view>
#include <vector>

#include "util/identifiers.h"

namespace slotkv {

// A control record with the encoded MessageDependencies of the shard.
inline constexpr std::string_view kDependencyRecordName = "transfer/message-dependencies";

// A control record of an added shard, with MessageDependencies that have no index. The first names
// the *witness*: the shard that has sent the catalog, and its term at that time. The added shard
// publishes only afterwards, and each member of the witness names it in a feed that has got that
// far. Each further one names the witness of the preceding one.
inline constexpr std::string_view kWitnessRecordName = "witness";

// After a handoff, the target's messages must follow those in the source's log through a position.
// That position commits before the target's `first_index`, so only coalesced dependencies can form
// a cycle.
struct MessageDependency {
  ShardId source_id;
  uint64_t source_term = 0;
  uint64_t source_index = 0;
  uint64_t first_index = 0;  // In the target's log.

  bool is_witness() const { return source_term != 0 && source_index == 0; }
};
using MessageDependencies = std::vector<MessageDependency>;  // Oldest first.

// Returns, for each source, the latest dependency of the entry with that `index`.
MessageDependencies select_dependencies(const MessageDependencies& dependencies, uint64_t index);
// Appends `added` from `first_index` on. No dependency expires, because a consumer can lag by any
// time. Old ones are coalesced into one with the earliest `first_index` and the latest position.
void merge_dependencies(MessageDependencies& dependencies, const MessageDependencies& added,
                        uint64_t first_index);

// Returns nothing for a missing or malformed value.
MessageDependencies decode_dependencies(std::string_view value);
MessageDependencies read_dependencies(const auto& records,
                                      std::string_view name = kDependencyRecordName) {
  const auto record = records.find(name);
  return record != records.end() ? decode_dependencies(record->second) : MessageDependencies();
}

}  // namespace slotkv
