// The subcommands of CLIENT.

#include <array>
#include <set>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/connection_context.h"
#include "commands/server/client_attribute.h"
#include "commands/server/server_flags.h"
#include "commands/server_context.h"
#include "protocol/link_chunk.h"
#include "pubsub/tracking_table.h"
#include "replication/replicated_log.h"
#include "storage/reply_history.h"
#include "util/byte_codec.h"

namespace slotkv {
namespace {

int64_t get_elapsed_seconds(const ConnectionContext& context, MonotonicTime start_time) {
  return std::chrono::duration_cast<std::chrono::seconds>(context.now - start_time).count();
}

std::string format_local_address(const ConnectionContext& context) {
  return format_endpoint(context.settings.address.get_client_endpoint());
}

std::string format_client_flags(const Session& session) {
  std::string flags;
  flags += session.subscriber != nullptr ? "P" : "";
  flags += session.transaction.is_open() ? "x" : "";
  flags += session.blocked ? "b" : "";
  if (const TrackedClient* client = session.tracking.get()) {
    flags += client->has_broken_redirect ? "tR" : "t";
    flags += client->options.is_broadcast ? "B" : "";
  }
  flags += session.is_closing ? "c" : "";
  flags += session.allows_replica_reads ? "r" : "";
  return flags.empty() ? "N" : flags;
}

size_t count_subscriptions(const Session& session, SubscriptionKind kind) {
  return session.subscriber != nullptr ? session.subscriber->count_subscriptions(kind) : 0;
}

// Clients parse the fields that are constant here, so they are present.
std::string format_client(const ConnectionContext& context, const ClientSummary& client) {
  const Session& session = *client.session;
  const TransactionQueue& transaction = session.transaction;
  const TransactionQueue::ForwardedState& forwarded = transaction.get_forwarded_state();
  const size_t queued_count = transaction.count_requests() + forwarded.request_count;
  std::string line =
      format_text("id={} addr={} laddr={} name={} ", session.id.value, session.remote_address,
                  format_local_address(context), session.name);
  line += format_text("age={} idle={} flags={} db=0 sub={} psub={} ssub={} ",
                      get_elapsed_seconds(context, session.connect_time),
                      get_elapsed_seconds(context, session.last_request_time),
                      format_client_flags(session),
                      count_subscriptions(session, SubscriptionKind::kChannel),
                      count_subscriptions(session, SubscriptionKind::kPattern),
                      count_subscriptions(session, SubscriptionKind::kShardChannel));
  line += format_text("multi={} watch={} ",
                      transaction.is_open() ? static_cast<int64_t>(queued_count) : -1,
                      transaction.count_watches() + forwarded.watched_hashes.size());
  line += format_text("qbuf={} qbuf-free=0 argv-mem=0 multi-mem={} obl=0 oll=0 omem={} tot-mem={} ",
                      client.input_bytes, transaction.get_memory_bytes() + forwarded.request_bytes,
                      client.output_bytes,
                      client.input_bytes + transaction.get_memory_bytes() + client.output_bytes);
  line += format_text(
      "cmd={} user={} redir={} resp={} lib-name={} lib-ver={}\n",
      session.last_command != nullptr ? session.last_command->name : "NULL", session.user_name,
      session.tracking ? static_cast<int64_t>(session.tracking->options.redirect_id.value) : -1,
      static_cast<int>(session.resp_version), session.library_name, session.library_version);
  return line;
}

// The filters of CLIENT LIST and CLIENT KILL. A client must match all that are set.
struct ClientFilter {
  std::set<ClientId> ids;
  std::optional<std::string_view> remote_address;
  std::optional<std::string> user_name;
  std::optional<std::string_view> name;
  std::optional<std::string_view> library_name;
  std::optional<std::string_view> library_version;
  std::optional<bool> is_subscriber;
  int64_t min_age_seconds = 0;
  int64_t min_idle_seconds = 0;
  bool skips_caller = false;
  bool matches_nothing = false;

  bool matches_session(const ConnectionContext& context, const Session& session) const {
    return !matches_nothing && !(skips_caller && session.id == context.session.id) &&
           (ids.empty() || ids.contains(session.id)) &&
           (!remote_address || remote_address == session.remote_address) &&
           (!user_name || user_name == session.user_name) && (!name || name == session.name) &&
           (!is_subscriber || is_subscriber == (session.subscriber != nullptr)) &&
           (!library_name || library_name == session.library_name) &&
           (!library_version || library_version == session.library_version) &&
           get_elapsed_seconds(context, session.connect_time) >= min_age_seconds &&
           get_elapsed_seconds(context, session.last_request_time) >= min_idle_seconds;
  }
};

Status consume_client_ids(OptionReader& reader, ClientFilter& filter) {
  do {
    SLOTKV_ASSIGN_OR_RETURN(
        const uint64_t id,
        parse_count(reader.consume_argument(), 1, "ERR client-id should be greater than 0"));
    filter.ids.insert(ClientId{id});
  } while (reader.has_more() && parse_int64(reader.get_remaining().front()));
  return {};
}

// Peers use their own port, so every client has the type "normal" or "pubsub".
Status apply_type_filter(std::string_view type_name, ClientFilter& filter) {
  const std::string type = to_lower_case(type_name);
  if (type == "master" || type == "primary" || type == "slave" || type == "replica") {
    filter.matches_nothing = true;
  } else if (type == "normal" || type == "pubsub") {
    filter.is_subscriber = type == "pubsub";
  } else {
    return make_error("ERR Unknown client type '{}'", sanitize_text(type_name));
  }
  return {};
}

Status consume_client_filter(const ConnectionContext& context, OptionReader& reader,
                             ClientFilter& filter) {
  if (reader.consume_keyword("id", 1)) {
    return consume_client_ids(reader, filter);
  }
  if (reader.get_remaining().size() < 2) {
    return make_error(kSyntaxError);
  }
  const std::string keyword = to_lower_case(reader.consume_argument());
  const std::string_view value = reader.consume_argument();
  if (keyword == "type") {
    return apply_type_filter(value, filter);
  }
  if (keyword == "user") {
    if (!has_user(context.settings.credentials, value)) {
      return make_error("ERR No such user '{}'", sanitize_text(value));
    }
    filter.user_name = to_lower_case(value);
  } else if (keyword == "addr") {
    filter.remote_address = value;
  } else if (keyword == "laddr") {
    filter.matches_nothing |= value != format_local_address(context);
  } else if (keyword == "name") {
    filter.name = value;
  } else if (keyword == "lib-name") {
    filter.library_name = value;
  } else if (keyword == "lib-ver") {
    filter.library_version = value;
  } else if (keyword == "maxage") {
    SLOTKV_ASSIGN_OR_RETURN(filter.min_age_seconds, parse_bounded_integer(value, 1, INT64_MAX));
  } else if (keyword == "idle") {
    SLOTKV_ASSIGN_OR_RETURN(filter.min_idle_seconds, parse_bounded_integer(value, 1, INT64_MAX));
  } else if (keyword == "skipme" &&
             (equals_ignoring_case(value, "yes") || equals_ignoring_case(value, "no"))) {
    filter.skips_caller = equals_ignoring_case(value, "yes");
  } else {
    return make_error(kSyntaxError);
  }
  return {};
}

Result<ClientFilter> parse_client_filter(const ConnectionContext& context, ClientFilter filter) {
  for (OptionReader reader(context.arguments, 2); reader.has_more();) {
    SLOTKV_RETURN_IF_ERROR(consume_client_filter(context, reader, filter));
  }
  return filter;
}

// Returns the matching clients in the order of their IDs.
std::vector<ClientSummary> select_clients(const ConnectionContext& context,
                                          const ClientFilter& filter) {
  std::vector<ClientSummary> clients = context.clients.list_clients();
  std::erase_if(clients, [&](const ClientSummary& client) {
    return !filter.matches_session(context, *client.session);
  });
  std::ranges::sort(clients, {}, [](const ClientSummary& client) { return client.session->id; });
  return clients;
}

void write_client_list(const ConnectionContext& context, const ClientFilter& filter,
                       ReplyWriter& reply) {
  std::string text;
  for (const ClientSummary& client : select_clients(context, filter)) {
    text += format_client(context, client);
  }
  reply.write_verbatim_text(text);
}

// Returns the number of matching clients.
size_t kill_clients(ConnectionContext& context, const ClientFilter& filter) {
  const std::vector<ClientSummary> clients = select_clients(context, filter);
  for (const ClientSummary& client : clients) {
    if (client.session->id == context.session.id) {
      context.session.is_closing = true;  // The caller still receives its reply.
    } else {
      context.clients.kill_client(client.session->id);
    }
  }
  return clients.size();
}

// CLIENT LIST [filter value ...]
void execute_list(ConnectionContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const ClientFilter filter, parse_client_filter(context, {}), reply);
  write_client_list(context, filter, reply);
}

// CLIENT INFO
void execute_info(ConnectionContext& context, ReplyWriter& reply) {
  write_client_list(context, {.ids = {context.session.id}}, reply);
}

// CLIENT KILL address, CLIENT KILL filter value [filter value ...]
void execute_kill(ConnectionContext& context, ReplyWriter& reply) {
  if (context.arguments.size() == 3) {
    const size_t killed_count = kill_clients(context, {.remote_address = context.arguments[2]});
    return killed_count > 0 ? reply.write_ok() : reply.write_error("ERR No such client");
  }
  SLOTKV_ASSIGN_OR_REPLY(const ClientFilter filter,
                         parse_client_filter(context, {.skips_caller = true}), reply);
  reply.write_count(kill_clients(context, filter));
}

// CLIENT UNBLOCK id [TIMEOUT | ERROR]
void execute_unblock(ConnectionContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 4) {
    return reply.write_error(make_arity_error("client|unblock"));
  }
  const std::string reason =
      context.arguments.size() == 4 ? to_lower_case(context.arguments[3]) : "timeout";
  if (reason != "timeout" && reason != "error") {
    return reply.write_error("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR");
  }
  SLOTKV_ASSIGN_OR_REPLY(const int64_t id, parse_integer(context.arguments[2]), reply);
  const bool was_blocked = context.clients.unblock_client(
      ClientId{static_cast<uint64_t>(id)},
      reason == "error" ? UnblockReason::kError : UnblockReason::kTimeout);
  reply.write_count(was_blocked ? 1 : 0);
}

// CLIENT ID
void execute_id(ConnectionContext& context, ReplyWriter& reply) {
  reply.write_count(context.session.id.value);
}

// CLIENT GETNAME
void execute_getname(ConnectionContext& context, ReplyWriter& reply) {
  const std::string& name = context.session.name;
  name.empty() ? reply.write_null() : reply.write_bulk_string(name);
}

// CLIENT SETNAME name
void execute_setname(ConnectionContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(check_client_name(context.arguments[2]), reply);
  context.session.name = context.arguments[2];
  reply.write_ok();
}

// CLIENT SETINFO LIB-NAME name, CLIENT SETINFO LIB-VER version
void execute_setinfo(ConnectionContext& context, ReplyWriter& reply) {
  const std::string_view attribute = context.arguments[2];
  const bool is_name = equals_ignoring_case(attribute, "lib-name");
  if (!is_name && !equals_ignoring_case(attribute, "lib-ver")) {
    return reply.write_error(make_error("ERR Unrecognized option '{}'", sanitize_text(attribute)));
  }
  SLOTKV_REPLY_IF_ERROR(check_client_attribute(attribute, context.arguments[3]), reply);
  (is_name ? context.session.library_name : context.session.library_version) = context.arguments[3];
  reply.write_ok();
}

// CLIENT CAPA capability [capability ...]. As in Valkey, unknown ones are ignored.
void execute_capa(ConnectionContext& context, ReplyWriter& reply) {
  for (const std::string_view capability : context.arguments.subspan(2)) {
    context.session.accepts_shedding |= equals_ignoring_case(capability, "overload");
  }
  reply.write_ok();
}

// CLIENT REPLY ON | OFF | SKIP
void execute_reply(ConnectionContext& context, ReplyWriter& reply) {
  const std::string name = to_lower_case(context.arguments[2]);
  ReplyMode& mode = context.session.reply_mode;
  if (name == "on") {
    mode = ReplyMode::kOn;
  } else if (name == "off") {
    mode = ReplyMode::kOff;
  } else if (name == "skip") {
    mode = mode == ReplyMode::kOff ? mode : ReplyMode::kSkipNext;
  } else {
    return reply.write_error(kSyntaxError);
  }
  reply.write_ok();
}

// CLIENT NO-TOUCH and CLIENT NO-EVICT: ON | OFF. Keys have no access time, and the memory limits of
// connections have no exceptions.
void execute_ignored_switch(ConnectionContext& context, ReplyWriter& reply) {
  const std::string mode = to_lower_case(context.arguments[2]);
  mode == "on" || mode == "off" ? reply.write_ok() : reply.write_error(kSyntaxError);
}

// CLIENT LINK version. The proxy sends its first frame after the reply.
void execute_link(ConnectionContext& context, ReplyWriter& reply) {
  const std::optional<int64_t> version = parse_int64(context.arguments[2]);
  if (version == kLinkVersion) {
    context.session.is_link = true;
  } else if (version == kMultiplexedLinkVersion) {
    context.session.is_multiplexed = context.session.is_closing = true;
  } else {
    return reply.write_error(make_error("{}s {} and {}, which a proxy has from 0.3.0",
                                        kLinkVersionError, kLinkVersion, kMultiplexedLinkVersion));
  }
  reply.write_ok();
}

// CLIENT OUTCOMES min-term position write-ids. The executor checks the role and the term. The reply
// is held until the proposals that it has observed commit.
void execute_outcomes(ServerContext& context, ReplyWriter& reply) {
  constexpr size_t kMaxWriteCount = 1024;
  if (!context.session.is_proxied) {
    return reply.write_error("ERR CLIENT OUTCOMES is for slotkv-proxy only");
  }
  const std::optional<int64_t> position = parse_int64(context.arguments[3]);
  const std::string_view encoded_ids = context.arguments[4];
  if (!parse_int64(context.arguments[2]) || !position ||
      encoded_ids.size() % sizeof(uint64_t) != 0 ||
      encoded_ids.size() > kMaxWriteCount * sizeof(uint64_t)) {
    return reply.write_error(kSyntaxError);
  }
  std::vector<uint64_t> write_ids;
  for (ByteReader reader(encoded_ids); !reader.is_at_end();) {
    write_ids.push_back(reader.read_fixed<uint64_t>());
  }
  // After a forced recovery, the indexes of the earlier epoch name other entries.
  const ReadPosition epoch_start = make_read_position(context.node.log.get_recovery_epoch(), 0);
  const uint64_t index = static_cast<uint64_t>(*position) - epoch_start.value;
  const bool is_same_epoch = index >> ReadPosition::kIndexBits == 0;
  reply.write_array_header(write_ids.size());
  for (const std::optional<std::string>& logged_reply :
       context.node.replies->find_replies(write_ids, is_same_epoch ? index : 0)) {
    logged_reply || !is_same_epoch ? reply.write_bulk_string(logged_reply.value_or(""))
                                   : reply.write_null();
  }
}

// CLIENT PRESENCE client-id [node-time [connection-age]], in ticks. The age is that of a client
// that has hung up. See client_presence.h.
void execute_presence(ServerContext& context, ReplyWriter& reply) {
  if (!context.session.is_proxied) {
    return reply.write_error("ERR CLIENT PRESENCE is for slotkv-proxy only");
  }
  std::vector<int64_t> numbers;
  for (const std::string_view argument : context.arguments.subspan(2)) {
    if (numbers.emplace_back(parse_int64(argument).value_or(-1)) < 0 || numbers.size() > 3) {
      return reply.write_error(kSyntaxError);
    }
  }
  const bool has_hung_up = numbers.size() == 3;
  context.session.presence = {
      .client_id = static_cast<uint64_t>(numbers[0]),
      .time = numbers.size() == 1
                  ? MonotonicTime::min()
                  : MonotonicTime(Duration(numbers[1] - (has_hung_up ? numbers[2] : 0))),
      .can_renew = !has_hung_up};
  reply.write_ok();
}

constexpr CommandFlags kOutcomesFlags{.forbids_transaction = true, .reads_replicated_state = true};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"client|capa", -3, execute_capa, {}, {}, "With `overload`, accepts OVERLOADED errors."},
    {"client|getname", 2, execute_getname, {}, {}, "Returns the name of the connection."},
    {"client|id", 2, execute_id, {}, {}, "Returns the ID of the connection."},
    {"client|info", 2, execute_info, {}, {}, "Describes the connection."},
    {"client|kill", -3, execute_kill, {}, kAdminAction, "Closes the matching connections."},
    {"client|link", 3, execute_link, {}, kChangesSession, "Starts a link. For slotkv-proxy only."},
    {"client|list", -2, execute_list, {}, kAdminQuery, "Describes the matching connections."},
    {"client|no-evict", 3, execute_ignored_switch, {}, {}, "Accepted, but has no effect."},
    {"client|no-touch", 3, execute_ignored_switch, {}, {}, "Accepted, but has no effect."},
    {"client|outcomes", 5, execute_outcomes, {}, kOutcomesFlags, "For slotkv-proxy only."},
    {"client|presence",
     -3,
     execute_presence,
     {},
     {.forbids_transaction = true},
     "For slotkv-proxy only."},
    {"client|reply",
     3,
     execute_reply,
     {},
     kChangesSession,
     "Turns replies off or on, or skips one."},
    {"client|setinfo", 4, execute_setinfo, {}, kChangesSession, "Records the client library."},
    {"client|setname", 3, execute_setname, {}, kChangesSession, "Names the connection."},
    {"client|unblock", -3, execute_unblock, {}, kAdminAction, "Ends a blocking command."},
});

}  // namespace

std::span<const CommandSpec> get_client_commands() { return kCommands; }

}  // namespace slotkv
