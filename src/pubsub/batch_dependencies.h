#pragma once

// The effects of a MessageBatch or FeedBatch can start with a kSetRecord effect that holds their
// MessageDependencies. It is left out once the recipient
// has it, so it also applies to the later batches.

#include <memory>

#include "storage/effects/effect.h"
#include "topology/message_dependency.h"
#include "wal/log_entry.h"

namespace slotkv {

// How long a batch waits for the messages of another shard.
inline constexpr Duration kDependencyTimeout = 2s;

inline LogPosition get_source_position(const MessageDependency& dependency) {
  return {Term{dependency.source_term}, LogIndex{dependency.source_index}};
}

// The batches with equal dependencies share one list, so a recipient awaits it only once. Null if
// there are none.
using SharedDependencies = std::shared_ptr<const MessageDependencies>;

// Returns that prefix of `effects`, which may be empty.
std::string_view get_dependency_effect(std::string_view effects);
SharedDependencies decode_dependency_effect(std::string_view effects);
// Identifies a result of get_dependency_effect. Returns zero for an empty one.
uint64_t compute_dependency_digest(std::string_view effect);

// Caches what the batches of a shard derive from its dependency record.
class DependencySelector {
 public:
  struct Selection {
    SharedDependencies dependencies;
    std::string effect;
    uint64_t digest = 0;
  };

  // The result is valid until the next call.
  const Selection& select_for_entry(std::string_view record, LogIndex index);

 private:
  std::string record_;
  MessageDependencies dependencies_;
  std::optional<ptrdiff_t> applicable_count_;  // Of `dependencies_`, for `selection_`.
  Selection selection_;
};

}  // namespace slotkv
