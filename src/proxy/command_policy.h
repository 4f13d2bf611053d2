#pragma once

#include "commands/command_spec.h"

namespace slotkv {

// What a proxy does with a command outside a transaction.
enum class CommandPolicy : uint8_t {
  kForward,        // To the shard of its keys, or to any if it has none.
  kForwardScript,  // The same, through the ScriptRegistry.
  kForwardToSlot,  // Its first argument is a slot.
  kStateless,      // The proxy answers it at once.
  kLocal,          // The proxy answers it once all earlier requests are answered.
  kClusterWide,    // See ClusterOperation.
  kNodeBroadcast,
  kMulti,
  kExec,
  kDiscard,
  kWatch,
  kUnwatch,
  kUnsupported,  // It concerns one particular node.
};

CommandPolicy get_command_policy(const CommandSpec& command);

}  // namespace slotkv
