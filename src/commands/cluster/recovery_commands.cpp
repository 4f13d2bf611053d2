// The CLUSTER subcommands that `slotkv cluster recover` combines. See placement/recovery_planner.h.

#include <array>

#include "commands/command_errors.h"
#include "commands/command_families.h"
#include "commands/server_context.h"
#include "replication/replicated_log.h"
#include "transfer/slot_recovery.h"
#include "transfer/transfer_manager.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// CLUSTER RECOVER [UNFENCED] [TERM term] [node-id ...]
Status force_recovery(ServerContext& context) {
  Arguments arguments = context.arguments.subspan(2);
  const bool is_fenced = arguments.empty() || !equals_ignoring_case(arguments[0], "unfenced");
  arguments = arguments.subspan(is_fenced ? 0 : 1);
  if (arguments.size() >= 2 && equals_ignoring_case(arguments[0], "term")) {
    const uint64_t term = context.node.log.get_term().value;
    if (arguments[1] != std::to_string(term)) {
      return make_error("TRYAGAIN the node has term={}, expected {}", term,
                        sanitize_text(arguments[1]));
    }
    arguments = arguments.subspan(2);
  }
  std::vector<NodeId> running_ids;
  for (const std::string_view argument : arguments) {
    running_ids.push_back({parse_identifier(argument).value_or(0)});
    if (!running_ids.back()) {
      return make_error("ERR Invalid node name: {}", sanitize_text(argument));
    }
  }
  return context.node.shard.force_recovery(std::move(running_ids), is_fenced);
}

void execute_recover(ServerContext& context, ReplyWriter& reply) {
  reply.write_status(force_recovery(context));
}

void execute_slotreport(ServerContext& context, ReplyWriter& reply) {
  reply.write_bulk_string(encode_value(context.node.transfers.get_recovery().make_report()));
}

// Decodes the plan, and prepares it if `kPrepares` and otherwise commits it.
template <bool kPrepares>
void execute_plan_round(ServerContext& context, ReplyWriter& reply) {
  const std::optional<RecoveryPlan> plan = decode_value<RecoveryPlan>(context.arguments[2]);
  if (!plan) {
    return reply.write_error("ERR the argument is not an encoded recovery plan");
  }
  SlotRecovery& recovery = context.node.transfers.get_recovery();
  reply.write_status(kPrepares ? recovery.prepare_plan(*plan, context.arguments[3])
                               : recovery.commit_plan(*plan));
}

void execute_dropretained(ServerContext& context, ReplyWriter& reply) {
  const int64_t number = parse_int64(context.arguments[2]).value_or(0);
  if (number < 1) {
    return reply.write_error("ERR copy-number must be a positive integer");
  }
  context.node.transfers.get_recovery().drop_copy(JobNumber{static_cast<uint64_t>(number)});
  reply.write_status(Status());
}

constexpr CommandFlags kOnAnyNode{.is_admin = true, .forbids_transaction = true};
// A primary admits these before it serves, and with one voter.
constexpr CommandFlags kOnRecoveredPrimary{.is_admin = true,
                                           .forbids_transaction = true,
                                           .requires_primary = true,
                                           .changes_membership = true};

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|commitplan", 3, execute_plan_round<false>, {}, kOnRecoveredPrimary,
     "Serves the slots of a recovery plan that all shards have prepared. Arguments: encoded-plan."},
    {"cluster|dropretained", 3, execute_dropretained, {}, kOnRecoveredPrimary,
     "Deletes a retained copy of slots. Arguments: copy-number."},
    {"cluster|prepareplan", 4, execute_plan_round<true>, {}, kOnRecoveredPrimary,
     "Gives up the slots that a recovery plan assigns elsewhere. Arguments: encoded-plan digest."},
    {"cluster|recover", -2, execute_recover, {}, kOnAnyNode,
     "Forces a shard's quorum from the newest log. Arguments: [UNFENCED] [TERM term] [node-id ...]."},
    {"cluster|slotreport", 2, execute_slotreport, {}, kOnRecoveredPrimary,
     "Returns this shard's committed slot epochs and unserved copies in binary form."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_cluster_recovery_commands() { return kCommands; }

}  // namespace slotkv
