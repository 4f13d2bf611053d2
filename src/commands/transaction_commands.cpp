#include <array>

#include "commands/command_families.h"
#include "commands/server_context.h"

namespace slotkv {
namespace {

void execute_unwatch(ServerContext& context, ReplyWriter& reply) {
  // Inside EXEC or TXN the watches must survive, because the transaction may have to run again.
  if (context.can_wait) {
    context.session.transaction.clear_watches();
  }
  reply.write_ok();
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {.name = "multi",
     .arity = 1,
     .handler = TransactionControl::kMulti,
     .flags = {.is_fast = true, .forbids_transaction = true},
     .summary = "Starts a transaction."},
    {.name = "exec",
     .arity = 1,
     .handler = TransactionControl::kExec,
     .flags = {.bypasses_transaction = true},
     .summary = "Applies all commands of a transaction, or none."},
    {.name = "discard",
     .arity = 1,
     .handler = TransactionControl::kDiscard,
     .flags = {.is_fast = true, .bypasses_transaction = true},
     .summary = "Discards a transaction."},
    {.name = "watch",
     .arity = -2,
     .handler = TransactionControl::kWatch,
     .keys = {.first = 1, .last = -1},
     .flags = {.is_fast = true, .forbids_transaction = true},
     .summary = "Makes the next transaction fail if any of the keys changes."},
    {.name = "txn",
     .arity = -3,
     .handler = TransactionControl::kPart,
     .flags = {.forbids_transaction = true},
     .summary = "For slotkv-proxy: runs one shard's part of a cross-shard transaction."},
    {.name = "unwatch",
     .arity = 1,
     .handler = execute_unwatch,
     .flags = {.is_fast = true, .forbids_script = true},
     .summary = "Forgets the watched keys."},
});

}  // namespace

std::span<const CommandSpec> get_transaction_commands() { return kCommands; }

}  // namespace slotkv
