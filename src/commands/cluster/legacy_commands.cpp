// Valkey's commands that change the topology or move keys without the agreement of a shard. Each
// fails with an error that names the supported operation.

#include <array>

#include "commands/command_families.h"
#include "commands/server_context.h"

namespace slotkv {
namespace {

constexpr std::string_view kUseCreate =
    "Not supported. Use 'slotkv cluster create' or 'slotkv cluster add-shard'.";
constexpr std::string_view kUseMigration =
    "Not supported. Move whole slots with CLUSTER MIGRATESLOTS or 'slotkv cluster rebalance'.";
constexpr std::string_view kUseReplace = "Not supported. Use 'slotkv cluster replace-node'.";
constexpr std::string_view kUseRemove =
    "Not supported. Use 'slotkv cluster replace-node' or 'slotkv cluster remove-shard'.";
constexpr std::string_view kUseFailover =
    "Not supported. Use CLUSTER FAILOVER or 'slotkv cluster failover'.";

void reject_command(ServerContext& context, ReplyWriter& reply) {
  reply.write_error(make_error("ERR {}", find_requested_command(context.arguments)->summary));
}

constexpr CommandSpec define_rejected(std::string_view name, int16_t arity,
                                      std::string_view summary) {
  return {name,
          arity,
          reject_command,
          {},
          {.is_admin = true, .forbids_transaction = true, .has_secret_arguments = true},
          summary};
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    define_rejected("cluster|addslots", -3, kUseCreate),
    define_rejected("cluster|addslotsrange", -4, kUseCreate),
    define_rejected("cluster|bumpepoch", 2, kUseMigration),
    define_rejected("cluster|delslots", -3, kUseMigration),
    define_rejected("cluster|delslotsrange", -4, kUseMigration),
    define_rejected("cluster|flushslots", 2, kUseMigration),
    define_rejected("cluster|forget", 3, kUseRemove),
    define_rejected("cluster|meet", -4, kUseCreate),
    define_rejected("cluster|replicate", -3, kUseReplace),
    define_rejected("cluster|reset", -2, kUseRemove),
    define_rejected("cluster|set-config-epoch", 3, kUseCreate),
    define_rejected("failover", -1, kUseFailover),
    define_rejected("replicaof", 3, kUseReplace),
    define_rejected("slaveof", 3, kUseReplace),
});

}  // namespace

std::span<const CommandSpec> get_cluster_legacy_commands() { return kCommands; }

}  // namespace slotkv
