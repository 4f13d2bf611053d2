#pragma once

#include <string_view>
#include <vector>

#include "util/identifiers.h"

namespace slotkv {

// A control record with the encoded MessageDependencies of the shard.
inline constexpr std::string_view kDependencyRecordName = "transfer/message-dependencies";

// After a handoff, the target's messages must follow those in the source's log through a position.
// That position commits before the target's `first_index`, so only coalesced dependencies can form
// a cycle.
struct MessageDependency {
  ShardId source_id;
  uint64_t source_term = 0;
  uint64_t source_index = 0;
  uint64_t first_index = 0;  // In the target's log.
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
MessageDependencies read_dependencies(const auto& records) {
  const auto record = records.find(kDependencyRecordName);
  return record != records.end() ? decode_dependencies(record->second) : MessageDependencies();
}

}  // namespace slotkv
