// CLUSTER TRANSACTIONS [CLEAR], from which `slotkv cluster broken-transactions` builds its list.

#include <array>

#include "commands/command_errors.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/server_context.h"
#include "replication/replicated_log.h"
#include "storage/transaction_table.h"
#include "transaction/broken_transactions.h"

namespace slotkv {
namespace {

constexpr auto kBreakReasonNames = std::to_array<std::string_view>(
    {"lost-prepare", "unknown-decision", "lost-decision", "lost-outcomes", "unlisted"});
static_assert(kBreakReasonNames.size() == static_cast<size_t>(BreakReason::kUnlisted) + 1);

void write_peer(ReplyWriter& reply, ShardId shard_id, const TransactionTable::Peer& peer) {
  reply.write_map_header(4);
  write_field(reply, "shard_id", format_identifier(shard_id));
  write_field(reply, "applied_sequence", peer.applied_sequence.value);
  write_field(reply, "last_sequence", peer.get_last_sequence().value);
  write_field(reply, "oldest_prepare_ms",
              peer.prepares.empty() ? 0 : to_unix_ms(peer.prepares.front().record.prepare_time));
}

void write_broken_transaction(ReplyWriter& reply, const BrokenTransaction& transaction) {
  const TransactionId id = transaction.id;
  reply.write_map_header(5);
  write_field(reply, "reason", kBreakReasonNames.at(static_cast<size_t>(transaction.reason)));
  write_field(reply, "decider_id", format_identifier(transaction.decider_id));
  write_field(reply, "id",
              id == TransactionId{} ? "" : format_text("{:016x}-{}", id.origin, id.sequence));
  write_field(reply, "count", transaction.count);
  reply.write_bulk_string("keys");
  reply.write_array_header(transaction.keys.size());
  for (const std::string& key : transaction.keys) {
    reply.write_bulk_string(key);
  }
}

void execute_transactions(ServerContext& context, ReplyWriter& reply) {
  const Arguments options = context.arguments.subspan(2);
  if (options.size() > 1 || (!options.empty() && !equals_ignoring_case(options[0], "clear"))) {
    return reply.write_error(kSyntaxError);
  }
  const NodeServices& node = context.node;
  reply.write_map_header(4);
  write_field(reply, "shard_time_ms", to_unix_ms(context.now));
  write_field(reply, "first_sequence",
              get_epoch_start(get_recovery_epoch(node.log.get_term().value)).value);
  const auto& peers = node.keyspace.get_transactions().get_peers();
  reply.write_bulk_string("peers");
  reply.write_array_header(peers.size());
  for (const auto& [shard_id, peer] : peers) {
    write_peer(reply, shard_id, peer);
  }
  const std::vector<BrokenTransaction> transactions = list_broken_transactions(node.keyspace);
  reply.write_bulk_string("broken");
  reply.write_array_header(transactions.size());
  for (const BrokenTransaction& transaction : transactions) {
    write_broken_transaction(reply, transaction);
  }
  if (!options.empty()) {
    node.shard.clear_broken_transactions();
  }
}

// A recovered primary admits it with one voter.
constexpr CommandFlags kFlags{.is_admin = true,
                              .forbids_transaction = true,
                              .requires_primary = true,
                              .changes_membership = true};

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|transactions", -2, execute_transactions, {}, kFlags,
     "Lists the cross-shard transactions that a recovery has broken. Arguments: [CLEAR]."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_transaction_report_commands() { return kCommands; }

}  // namespace slotkv
