#include "proxy/command_policy.h"

#include "proxy/cluster_operation.h"
#include "proxy/local_commands.h"

namespace slotkv {
namespace {

CommandPolicy derive_policy(const CommandSpec& command) {
  using enum CommandPolicy;
  const std::map<std::string_view, CommandPolicy> named_policies = {
      {"awaitkey", kUnsupported},
      {"cluster|countkeysinslot", kForwardToSlot},
      {"cluster|emptyslots", kUnsupported},
      {"cluster|getkeysinslot", kForwardToSlot},
      {"cluster|myslots", kUnsupported},
      {"client|caching", kStateless},
      {"client|link", kUnsupported},
      {"client|pause", kNodeBroadcast},
      {"client|unpause", kNodeBroadcast},
      {"config|get", kForward},
      {"config|set", kNodeBroadcast},
      {"discard", kDiscard},
      {"echo", kStateless},
      {"exec", kExec},
      {"multi", kMulti},
      {"ping", kStateless},
      {"pubsub|channels", kForward},
      {"pubsub|follow", kUnsupported},
      {"pubsub|numpat", kForward},
      {"pubsub|numsub", kForward},
      {"time", kForward},
      {"txn", kUnsupported},
      {"unwatch", kUnwatch},
      {"watch", kWatch},
  };
  if (const auto entry = named_policies.find(command.name); entry != named_policies.end()) {
    return entry->second;
  }
  if (is_cluster_operation(command)) {
    return kClusterWide;
  }
  if (std::holds_alternative<ConnectionHandler>(command.handler) ||
      find_local_handler(command) != nullptr) {
    return kLocal;
  }
  if (command.group == "scripting") {
    return kForwardScript;
  }
  return !std::holds_alternative<ServerHandler>(command.handler) || command.name.ends_with("|help")
             ? kForward
             : kUnsupported;
}

std::vector<CommandPolicy> derive_policies() {
  std::vector<CommandPolicy> policies;
  std::ranges::transform(get_command_table(), std::back_inserter(policies), derive_policy);
  return policies;
}

}  // namespace

CommandPolicy get_command_policy(const CommandSpec& command) {
  static const std::pair table(get_command_table().data(), derive_policies());
  return table.second[&command - table.first];
}

}  // namespace slotkv
