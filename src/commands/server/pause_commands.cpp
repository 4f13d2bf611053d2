// CLIENT PAUSE and CLIENT UNPAUSE.

#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/server/server_flags.h"
#include "commands/server_context.h"

namespace slotkv {
namespace {

// CLIENT PAUSE timeout [WRITE | ALL]. It never shortens or weakens a pause.
void execute_pause(ServerContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 4) {
    return reply.write_error(make_arity_error("client|pause"));
  }
  const std::string mode =
      context.arguments.size() == 4 ? to_lower_case(context.arguments[3]) : "all";
  if (mode != "all" && mode != "write") {
    return reply.write_error("ERR CLIENT PAUSE mode must be WRITE or ALL");
  }
  SLOTKV_ASSIGN_OR_REPLY(
      const int64_t timeout_ms,
      parse_integer(context.arguments[2], "ERR timeout is not an integer or out of range"), reply);
  if (timeout_ms < 0) {
    return reply.write_error("ERR timeout is negative");
  }
  ClientPause& pause = context.node.client_pause;
  const MonotonicTime now = context.node.now.monotonic;
  pause.includes_reads = mode == "all" || (pause.includes_reads && now < pause.end_time);
  if (timeout_ms > 0) {
    pause.end_time =
        std::max(pause.end_time, compute_wait_deadline(now, std::chrono::milliseconds(timeout_ms)));
  }
  reply.write_ok();
}

// CLIENT UNPAUSE
void execute_unpause(ServerContext& context, ReplyWriter& reply) {
  context.node.client_pause = {};
  reply.write_ok();
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"client|pause",
     -3,
     execute_pause,
     {},
     kAdminAction,
     "Holds back writes, or all data commands."},
    {"client|unpause", 2, execute_unpause, {}, kAdminAction, "Ends a pause."},
});

}  // namespace

std::span<const CommandSpec> get_pause_commands() { return kCommands; }

}  // namespace slotkv
