#include "cli/mirror/redis_fence_bypass.h"

#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"
#include "cli/retry.h"

namespace slotkv::cli {
namespace {

constexpr const char* kTokenSetting = "min-replicas-to-write";
constexpr const char* kLiftedSetting = "min-replicas-max-lag";
// ARGV has the argument count and the arguments of each command.
constexpr const char* kReplayScript =
    "local i = 1 while i <= #ARGV do local n = tonumber(ARGV[i]) "
    "redis.call(unpack(ARGV, i + 1, i + n)) i = i + n + 1 end";
constexpr Duration kBufferingTimeout = 10s;

// Returns the command that restores the fence.
Result<client::Command> fetch_restoring_command(client::Connection& connection, int64_t token) {
  SLOTKV_ASSIGN_OR_RETURN(const auto settings, connection.run_checked_command(make_fence_query()));
  if (parse_effective_token(settings) != token) {
    return Error{"the node does not have this mirror's fence"};
  }
  return client::Command{"CONFIG", "SET", kLiftedSetting, settings.get_field(kLiftedSetting).text};
}

// Sends the output of `connection` until the server has blocked it, with `byte_count` unread bytes.
Status wait_until_buffered(client::Connection& connection, SourceNode& node,
                           const std::string& client_id, size_t byte_count) {
  return retry_until_success(kBufferingTimeout, [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(connection.exchange_bytes(1ms));
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply line,
                            node.run_checked_command({"CLIENT", "LIST", "ID", client_id}));
    auto fields = parse_named_values(line.text, ' ');
    if (fields["flags"].find('b') == std::string::npos ||
        std::cmp_less(parse_int64(fields["qbuf"]).value_or(0), byte_count)) {
      return make_error("the node has not buffered {} bytes behind WAIT", byte_count);
    }
    return {};
  });
}

Result<client::Reply> run_buffered_command(client::Connection& connection, SourceNode& node,
                                           int64_t token, const client::Command& command) {
  SLOTKV_ASSIGN_OR_RETURN(const auto restoring_command, fetch_restoring_command(connection, token));
  SLOTKV_ASSIGN_OR_RETURN(const auto id_reply, connection.run_checked_command({"CLIENT", "ID"}));
  const std::string client_id = std::to_string(id_reply.integer);
  connection.queue_command({"WAIT", std::to_string(kFenceOffset), "0"});
  SLOTKV_RETURN_IF_ERROR(wait_until_buffered(connection, node, client_id, 0));
  ByteBuffer requests;
  // A write pause admits CONFIG SET and postpones `command`. It also postpones this empty script,
  // which the fence admits, so the fence stays in place until the pause has ended.
  client::append_command(requests, client::Command{"EVAL", "return", "0"});
  client::append_command(requests, client::Command{"CONFIG", "SET", kLiftedSetting, "0"});
  client::append_command(requests, command);
  client::append_command(requests, restoring_command);
  connection.queue_encoded_commands(requests.get_view());
  SLOTKV_RETURN_IF_ERROR(wait_until_buffered(connection, node, client_id, requests.size()));
  SLOTKV_RETURN_IF_ERROR(node.run_checked_command({"CLIENT", "UNBLOCK", client_id}));
  SLOTKV_RETURN_IF_ERROR(connection.read_checked_reply());  // Of WAIT.
  SLOTKV_RETURN_IF_ERROR(connection.read_checked_reply());  // Of EVAL.
  SLOTKV_RETURN_IF_ERROR(connection.read_checked_reply());
  SLOTKV_ASSIGN_OR_RETURN(client::Reply reply, connection.read_reply());
  SLOTKV_RETURN_IF_ERROR(connection.read_checked_reply());
  return reply;
}

}  // namespace

client::Command make_fence_query() { return {"CONFIG", "GET", kTokenSetting, kLiftedSetting}; }

int64_t parse_effective_token(const client::Reply& settings) {
  const auto parse_setting = [&](const char* name) {
    return parse_int64(settings.get_field(name).text).value_or(0);
  };
  return parse_setting(kLiftedSetting) < kFenceOffset
             ? 0
             : decode_fence_token(parse_setting(kTokenSetting));
}

// The writes are in a script, because a node refuses a plain write already when it is queued. After
// a script's first write, the node no longer refuses one for its memory, so a value stays whole.
Result<std::vector<size_t>> queue_fenced_groups(client::Connection& connection, int64_t token,
                                                std::span<const CommandGroup> groups) {
  SLOTKV_ASSIGN_OR_RETURN(const auto restoring_command, fetch_restoring_command(connection, token));
  std::vector<size_t> reply_counts;
  for (const CommandGroup group : groups) {
    client::Command script{"EVAL", kReplayScript, "1", group.front().get_key()};
    for (const SlotCommand& item : group) {
      script.push_back(std::to_string(item.command->size()));
      script.insert(script.end(), item.command->begin(), item.command->end());
    }
    const std::array<client::Command, 5> transaction{{{"MULTI"},
                                                      {"CONFIG", "SET", kLiftedSetting, "0"},
                                                      std::move(script),
                                                      restoring_command,
                                                      {"EXEC"}}};
    for (const client::Command& command : transaction) {
      connection.queue_command(command);
    }
    reply_counts.push_back(transaction.size());
  }
  return reply_counts;
}

// A node runs all buffered requests of a client in one turn. WAIT blocks the client until they have
// arrived, so a slow or killed sender cannot leave the fence lifted.
Result<client::Reply> run_fenced_command(client::Connection& connection, SourceNode& node,
                                         int64_t token, const client::Command& command) {
  Result<client::Reply> reply = run_buffered_command(connection, node, token, command);
  if (!reply && connection.is_open()) {
    return connection.close_with_error(reply.get_error());
  }
  return reply;
}

}  // namespace slotkv::cli
