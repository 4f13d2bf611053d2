// The handshake and the protocol state of one connection.

#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/connection_context.h"
#include "commands/reply_fields.h"
#include "commands/server/client_attribute.h"
#include "commands/server/server_flags.h"

namespace slotkv {
namespace {

struct Credentials {
  std::string_view user_name;
  std::string_view password;
};

Status authenticate_session(ConnectionContext& context, const Credentials& given) {
  const std::vector<UserCredential>& credentials = context.settings.credentials;
  if (credentials.empty() && given.user_name == kDefaultUserName) {
    return {};
  }
  const UserCredential* credential = find_credential(credentials, given.user_name, given.password);
  if (credential == nullptr) {
    return Error{"WRONGPASS invalid username-password pair or user is disabled."};
  }
  if ((context.session.subscriber != nullptr || context.session.is_feed) &&
      !credential->role->permissions.contains(Permission::kRead)) {
    return make_error("NOPERM This connection has subscriptions, and user {} may not subscribe",
                      credential->user_name);
  }
  context.session.user_name = credential->user_name;
  context.session.credential_index = credential - credentials.data();
  context.session.permissions = credential->role->permissions;
  return {};
}

// AUTH [username] password
void execute_auth(ConnectionContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    return reply.write_error(kSyntaxError);
  }
  const bool has_user_name = context.arguments.size() == 3;
  if (!has_user_name && context.settings.credentials.empty()) {
    return reply.write_error(
        "ERR AUTH <password> called without any password configured for the default user. Are you "
        "sure your configuration is correct?");
  }
  const std::string_view user_name = has_user_name ? context.arguments[1] : kDefaultUserName;
  reply.write_status(authenticate_session(context, {user_name, context.arguments.back()}));
}

struct HelloOptions {
  std::optional<RespVersion> version;
  std::optional<Credentials> credentials;
  std::optional<std::string_view> client_name;
};

Result<HelloOptions> parse_hello_options(Arguments arguments) {
  HelloOptions options;
  if (arguments.size() == 1) {
    return options;
  }
  SLOTKV_ASSIGN_OR_RETURN(
      const int64_t version,
      parse_integer(arguments[1], "ERR Protocol version is not an integer or out of range"));
  if (version != 2 && version != 3) {
    return Error{"NOPROTO unsupported protocol version"};
  }
  options.version = static_cast<RespVersion>(version);
  for (OptionReader reader(arguments, 2); reader.has_more();) {
    if (reader.consume_keyword("auth", 2)) {
      options.credentials = {reader.consume_argument(), reader.consume_argument()};
    } else if (reader.consume_keyword("setname", 1)) {
      options.client_name = reader.consume_argument();
      SLOTKV_RETURN_IF_ERROR(check_client_name(*options.client_name));
    } else {
      return make_error("ERR Syntax error in HELLO option '{}'",
                        sanitize_text(reader.consume_argument()));
    }
  }
  return options;
}

void write_hello_reply(const ConnectionContext& context, ReplyWriter& reply) {
  const std::string& zone = context.settings.profile.zone;
  reply.write_map_header(zone.empty() ? 7 : 8);
  write_field(reply, "server", "slotkv");
  write_field(reply, "version", SLOTKV_VERSION);
  write_field(reply, "proto", static_cast<uint64_t>(context.session.resp_version));
  write_field(reply, "id", context.session.id.value);
  write_field(reply, "mode", context.server_mode);
  write_field(reply, "role", context.is_primary ? "master" : "replica");
  reply.write_bulk_string("modules");
  reply.write_array_header(0);
  write_nonempty_field(reply, "availability_zone", zone);
}

// HELLO [version [AUTH username password] [SETNAME name]]
void execute_hello(ConnectionContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const HelloOptions options, parse_hello_options(context.arguments), reply);
  if (options.credentials) {
    SLOTKV_REPLY_IF_ERROR(authenticate_session(context, *options.credentials), reply);
  }
  Session& session = context.session;
  if (!session.is_authenticated()) {
    return reply.write_error(
        "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO "
        "<proto> AUTH <user> <pass> option can be used to authenticate the client and select the "
        "RESP protocol version at the same time");
  }
  if (options.client_name) {
    session.name = *options.client_name;
  }
  session.resp_version = options.version.value_or(session.resp_version);
  reply.set_version(session.resp_version);
  write_hello_reply(context, reply);
}

// PING [message]
void execute_ping(ConnectionContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 2) {
    return reply.write_error(make_arity_error("ping"));
  }
  if (context.session.is_in_subscribed_mode()) {
    reply.write_array_header(2);
    reply.write_bulk_string("pong");
    return reply.write_bulk_string(context.arguments.size() == 2 ? context.arguments[1] : "");
  }
  context.arguments.size() == 2 ? reply.write_bulk_string(context.arguments[1])
                                : reply.write_simple_string("PONG");
}

// ECHO message
void execute_echo(ConnectionContext& context, ReplyWriter& reply) {
  reply.write_bulk_string(context.arguments[1]);
}

// SELECT index
void execute_select(ConnectionContext& context, ReplyWriter& reply) {
  reply.write_status(check_database_index(context.arguments[1]));
}

// RESET
void execute_reset(ConnectionContext& context, ReplyWriter& reply) {
  Session& session = context.session;
  session.transaction.reset();
  session.subscriber.reset();
  session.tracking.reset();
  session.is_feed = false;
  session.resp_version = RespVersion::kResp2;
  session.reset_user(context.settings.credentials);
  session.allows_replica_reads = false;
  session.accepts_shedding = false;
  if (session.reply_mode == ReplyMode::kOff) {  // CLIENT REPLY SKIP still applies to this reply.
    session.reply_mode = ReplyMode::kOn;
  }
  session.name.clear();
  reply.write_simple_string("RESET");
}

// QUIT
void execute_quit(ConnectionContext& context, ReplyWriter& reply) {
  context.session.is_closing = true;
  reply.write_ok();
}

// READONLY
void execute_readonly(ConnectionContext& context, ReplyWriter& reply) {
  context.session.allows_replica_reads = true;
  reply.write_ok();
}

// READWRITE
void execute_readwrite(ConnectionContext& context, ReplyWriter& reply) {
  context.session.allows_replica_reads = false;
  reply.write_ok();
}

// ASKING. A slot moves atomically, so there is no partly imported slot to give access to.
void execute_asking(ConnectionContext& /*context*/, ReplyWriter& reply) { reply.write_ok(); }

constexpr CommandFlags kStateless{.is_fast = true};
constexpr CommandFlags kPingFlags{.is_fast = true, .allows_subscribed_mode = true};
constexpr CommandFlags kStartsSession{.is_fast = true,
                                      .allows_unauthenticated = true,
                                      .forbids_transaction = true,
                                      .has_secret_arguments = true};
constexpr CommandFlags kEndsSession{.is_fast = true,
                                    .allows_unauthenticated = true,
                                    .bypasses_transaction = true,
                                    .allows_subscribed_mode = true};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"asking", 1, execute_asking, {}, kStateless, "Accepted for compatibility. Has no effect."},
    {"auth", -2, execute_auth, {}, kStartsSession, "Authenticates the connection."},
    {"echo", 2, execute_echo, {}, kStateless, "Returns its argument."},
    {"hello", -1, execute_hello, {}, kStartsSession, "Selects RESP2 or RESP3 and authenticates."},
    {"ping", -1, execute_ping, {}, kPingFlags, "Returns PONG or its argument."},
    {"quit", -1, execute_quit, {}, kEndsSession, "Closes the connection."},
    {"readonly", 1, execute_readonly, {}, kChangesSession, "Enables reads on a replica."},
    {"readwrite", 1, execute_readwrite, {}, kChangesSession, "Disables reads on a replica."},
    {"reset", 1, execute_reset, {}, kEndsSession, "Restores the state of a new connection."},
    {"select", 2, execute_select, {}, kStateless, "Accepts database 0 only."},
});

}  // namespace

std::span<const CommandSpec> get_connection_commands() { return kCommands; }

}  // namespace slotkv
