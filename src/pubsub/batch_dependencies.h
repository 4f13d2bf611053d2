#pragma once

// The effects of a MessageBatch or FeedBatch can start with a kSetRecord effect that holds their
// MessageDependencies. Recipients of format version 2 skip it.

#include "storage/effects/effect.h"
#include "topology/message_dependency.h"
#include "wal/log_entry.h"

namespace slotkv {

// How long a batch waits for the messages of another shard.
inline constexpr Duration kDependencyTimeout = 2s;

inline LogPosition get_source_position(const MessageDependency& dependency) {
  return {Term{dependency.source_term}, LogIndex{dependency.source_index}};
}

// Returns an empty string if there are no `dependencies`.
std::string encode_dependency_effect(const MessageDependencies& dependencies);
// Returns that prefix of `effects`.
std::string_view get_dependency_effect(std::string_view effects);
MessageDependencies decode_dependency_effect(std::string_view effects);

}  // namespace slotkv
