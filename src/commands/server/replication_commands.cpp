// Commands about the shard's log and replicas.

#include <algorithm>
#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/server/node_role.h"
#include "commands/server/server_flags.h"
#include "commands/server_context.h"
#include "storage/keyspace.h"

namespace slotkv {
namespace {

// ROLE. The replication offsets are log indexes.
void execute_role(ServerContext& context, ReplyWriter& reply) {
  const ReplicatedLog& log = context.node.log;
  if (!is_reported_as_primary(log)) {
    const Endpoint primary = get_reported_primary_endpoint(log);
    reply.write_array_header(5);
    reply.write_bulk_string("slave");
    reply.write_bulk_string(primary.host);
    reply.write_integer(primary.port);
    reply.write_bulk_string(log.get_serving_role() == ServingRole::kReplica ? "connected" : "sync");
    return reply.write_count(log.get_commit_index().value);
  }
  const std::vector<MemberProgress> replicas = list_serving_replicas(log);
  reply.write_array_header(3);
  reply.write_bulk_string("master");
  reply.write_count(log.get_commit_index().value);
  reply.write_array_header(replicas.size());
  for (const MemberProgress& replica : replicas) {
    reply.write_array_header(3);
    reply.write_bulk_string(replica.member.address.host);
    reply.write_bulk_unsigned(replica.member.address.client_port);
    reply.write_bulk_unsigned(replica.match_index.value);
  }
}

// Zero means no limit.
Result<Milliseconds> parse_timeout(std::string_view text) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t timeout_ms,
                          parse_integer(text, "ERR timeout is not an integer or out of range"));
  if (timeout_ms < 0) {
    return Error{"ERR timeout is negative"};
  }
  return timeout_ms == 0 ? Milliseconds::max() : Milliseconds(timeout_ms);
}

// Counts the replicas that hold the entry at `index` by the time at which a reply is released.
int64_t count_acknowledged_replicas(const ReplicatedLog& log, LogIndex index) {
  int64_t voter_count = 0;
  int64_t replica_count = 0;
  for (const MemberProgress& progress : log.list_member_progress()) {
    voter_count += progress.member.is_voter;
    replica_count += progress.member.id != log.get_node_id() && progress.match_index >= index;
  }
  // The reply is held until that entry commits, which takes half of the voters besides this one.
  return std::max(replica_count, voter_count / 2);
}

// Returns the number of replicas that hold every write before the first run of this request. Asks
// for a retry while it is below `required_count` and `timeout` has not passed.
int64_t wait_for_replicas(ServerContext& context, int64_t required_count, Milliseconds timeout) {
  constexpr Milliseconds kMaxTimeout = std::chrono::years(100);
  const NodeServices& node = context.node;
  std::optional<ReplicationWait>& wait = context.session.replication_wait;
  const bool has_open_writes = !node.keyspace.get_open_effects().empty();
  const ReplicationWait awaited =
      wait.value_or(ReplicationWait{static_cast<size_t>(required_count),
                                    node.log.get_last_position().index + (has_open_writes ? 1 : 0),
                                    node.now.monotonic + std::min(timeout, kMaxTimeout)});
  const int64_t replica_count = count_acknowledged_replicas(node.log, awaited.index);
  context.should_retry =
      replica_count < required_count && context.can_wait && node.now.monotonic < awaited.deadline;
  if (context.should_retry) {
    wait = awaited;
  }
  return replica_count;
}

// WAIT numreplicas timeout
void execute_wait(ServerContext& context, ReplyWriter& reply) {
  if (context.node.log.get_serving_role() != ServingRole::kPrimary) {
    return reply.write_error("ERR WAIT cannot be used with replica instances.");
  }
  SLOTKV_ASSIGN_OR_REPLY(const int64_t required_count, parse_integer(context.arguments[1]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Milliseconds timeout, parse_timeout(context.arguments[2]), reply);
  const int64_t replica_count = wait_for_replicas(context, required_count, timeout);
  if (!context.should_retry) {
    reply.write_integer(replica_count);
  }
}

// WAITAOF numlocal numreplicas timeout. With Durability::kFsync, a commit includes the primary's
// sync, and a replica acknowledges only what it has synced.
void execute_waitaof(ServerContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t required_local_count,
                         parse_bounded_integer(context.arguments[1], 0, 1), reply);
  SLOTKV_ASSIGN_OR_REPLY(const size_t required_count,
                         parse_count(context.arguments[2], 0, kNegativeCountError), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Milliseconds timeout, parse_timeout(context.arguments[3]), reply);
  if (context.node.log.get_serving_role() != ServingRole::kPrimary) {
    return reply.write_error("ERR WAITAOF cannot be used with replica instances.");
  }
  const bool is_synced = context.node.settings.durability == Durability::kFsync;
  if (!is_synced && (required_local_count > 0 || required_count > 0)) {
    return reply.write_error("ERR WAITAOF cannot be used unless durability is fsync.");
  }
  const size_t replica_count =
      is_synced ? wait_for_replicas(context, static_cast<int64_t>(required_count), timeout) : 0;
  if (!context.should_retry) {
    reply.write_array_header(2);
    reply.write_integer(is_synced ? 1 : 0);
    reply.write_count(replica_count);
  }
}

// BGSAVE [SCHEDULE]
void execute_bgsave(ServerContext& context, ReplyWriter& reply) {
  OptionReader reader(context.arguments, 1);
  reader.consume_keyword("schedule");
  if (reader.has_more()) {
    return reply.write_error(kSyntaxError);
  }
  context.node.log.request_checkpoint();
  reply.write_simple_string("Background saving started");
}

constexpr CommandFlags kHeldUntilCommit{.reads_replicated_state = true};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"bgsave", -1, execute_bgsave, {}, kAdminAction, "Requests a checkpoint on this node."},
    {"role", 1, execute_role, {}, {.is_fast = true}, "Returns the node's replication role."},
    {"wait", 3, execute_wait, {}, kHeldUntilCommit, "Waits until replicas hold earlier writes."},
    {"waitaof", 4, execute_waitaof, {}, kHeldUntilCommit, "Waits until earlier writes are synced."},
});

}  // namespace

std::span<const CommandSpec> get_replication_commands() { return kCommands; }

}  // namespace slotkv
