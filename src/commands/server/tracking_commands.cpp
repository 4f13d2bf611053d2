// The subcommands of CLIENT for client-side caching. See docs/guide/tracking.md.

#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/server/server_flags.h"
#include "commands/server_context.h"
#include "pubsub/tracking_protocol.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

struct TrackingArguments {
  TrackingOptions options;
  std::vector<std::string_view> prefixes;
};

Result<ClientId> parse_redirect_id(ConnectionContext& context, std::string_view text) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t number, parse_integer(text));
  const ClientId id{static_cast<uint64_t>(number)};
  const Session* target = context.clients.find_session(id);
  if (target == nullptr || target->is_link || target->is_proxied) {
    return Error{"ERR The client ID you want redirect to does not exist"};
  }
  return id;
}

Result<TrackingArguments> parse_tracking_arguments(ConnectionContext& context) {
  TrackingArguments parsed;
  TrackingOptions& options = parsed.options;
  for (OptionReader reader(context.arguments, 3); reader.has_more();) {
    if (reader.consume_keyword("redirect", 1)) {
      if (options.redirect_id) {
        return Error{"ERR A client can only redirect to a single other client"};
      }
      SLOTKV_ASSIGN_OR_RETURN(options.redirect_id,
                              parse_redirect_id(context, reader.consume_argument()));
    } else if (reader.consume_keyword("prefix", 1)) {
      parsed.prefixes.push_back(reader.consume_argument());
    } else if (reader.consume_keyword("bcast")) {
      options.is_broadcast = true;
    } else if (reader.consume_keyword("optin")) {
      options.is_opt_in = true;
    } else if (reader.consume_keyword("optout")) {
      options.is_opt_out = true;
    } else if (reader.consume_keyword("noloop")) {
      options.skips_own_writes = true;
    } else {
      return make_error(kSyntaxError);
    }
  }
  return parsed;
}

// `client` is null unless tracking is on.
Status check_tracking_modes(const TrackingArguments& arguments, const TrackedClient* client) {
  constexpr std::string_view kSwitchSuffix =
      "before disabling tracking for this client, and then re-enabling it with a different mode.";
  const TrackingOptions& options = arguments.options;
  if (!options.is_broadcast && !arguments.prefixes.empty()) {
    return Error{"ERR PREFIX option requires BCAST mode to be enabled"};
  }
  if (client != nullptr && client->options.is_broadcast != options.is_broadcast) {
    return make_error("ERR You can't switch BCAST mode on/off {}", kSwitchSuffix);
  }
  if (options.is_broadcast && (options.is_opt_in || options.is_opt_out)) {
    return Error{"ERR OPTIN and OPTOUT are not compatible with BCAST"};
  }
  if (options.is_opt_in && options.is_opt_out) {
    return Error{"ERR You can't specify both OPTIN mode and OPTOUT mode"};
  }
  if (client != nullptr && ((options.is_opt_in && client->options.is_opt_out) ||
                            (options.is_opt_out && client->options.is_opt_in))) {
    return make_error("ERR You can't switch OPTIN/OPTOUT mode {}", kSwitchSuffix);
  }
  return {};
}

Error make_overlap_error(std::string_view prefix, std::string_view other_kind,
                         std::string_view other_prefix) {
  return make_error(
      "ERR Prefix '{}' overlaps with {} prefix '{}'. Prefixes for a single client must not "
      "overlap.",
      sanitize_text(prefix), other_kind, sanitize_text(other_prefix));
}

Status check_prefix_overlaps(std::span<const std::string_view> prefixes,
                             const TrackedClient* client) {
  std::vector<std::pair<std::string_view, size_t>> sorted_prefixes;  // With their indexes.
  for (const std::string_view prefix : prefixes) {
    if (const std::string* existing =
            client != nullptr ? client->find_overlapping_prefix(prefix) : nullptr) {
      return make_overlap_error(prefix, "an existing", *existing);
    }
    sorted_prefixes.emplace_back(prefix, sorted_prefixes.size());
  }
  std::ranges::sort(sorted_prefixes);
  const auto overlap = std::ranges::adjacent_find(
      sorted_prefixes,
      [](const auto& left, const auto& right) { return right.first.starts_with(left.first); });
  if (overlap == sorted_prefixes.end()) {
    return {};
  }
  const auto [first_index, second_index] = std::minmax(overlap[0].second, overlap[1].second);
  return make_overlap_error(prefixes[first_index], "another provided", prefixes[second_index]);
}

// Prefixes cannot be evicted, so they leave half of the memory to the keys.
Status check_prefix_memory(std::span<const std::string_view> prefixes, const TrackingTable& table,
                           const NodeSettings& settings) {
  size_t byte_count = table.get_prefix_bytes();
  for (const std::string_view prefix : prefixes) {
    byte_count += TrackingTable::compute_prefix_bytes(prefix);
  }
  if (!prefixes.empty() && byte_count > settings.clients.max_tracking_bytes / 2) {
    return make_error("OOM prefixes need {} bytes, which exceeds half of max-tracking-memory={}",
                      byte_count, settings.clients.max_tracking_bytes);
  }
  return {};
}

Status enable_tracking(ConnectionContext& context, TrackingArguments arguments) {
  Session& session = context.session;
  TrackingTable& table = context.clients.get_tracking_table();
  SLOTKV_RETURN_IF_ERROR(check_tracking_modes(arguments, session.tracking.get()));
  if (arguments.options.is_broadcast && arguments.prefixes.empty() &&
      (session.tracking == nullptr || !session.tracking->get_prefixes().contains(""))) {
    arguments.prefixes.emplace_back();
  }
  SLOTKV_RETURN_IF_ERROR(check_prefix_overlaps(arguments.prefixes, session.tracking.get()));
  SLOTKV_RETURN_IF_ERROR(check_prefix_memory(arguments.prefixes, table, context.settings));
  if (session.tracking == nullptr) {
    session.tracking = std::make_shared<TrackedClient>(table, session.id);
  }
  TrackedClient& client = *session.tracking;
  client.options = arguments.options;
  client.has_broken_redirect = false;
  for (const std::string_view prefix : arguments.prefixes) {
    client.add_prefix(prefix);
  }
  if (!arguments.prefixes.empty() && context.server_mode == "standalone") {
    session.has_subscribed = true;  // A proxy registers the prefixes with the primaries.
    ++session.unconfirmed_request_count;
    table.get_unconfirmed_broadcasts().push_back({session.id, client.get_id(), context.now});
  }
  return {};
}

// CLIENT TRACKING ON | OFF [REDIRECT id] [PREFIX prefix ...] [BCAST] [OPTIN] [OPTOUT] [NOLOOP]
void execute_tracking(ConnectionContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(TrackingArguments arguments, parse_tracking_arguments(context), reply);
  if (equals_ignoring_case(context.arguments[2], "on")) {
    SLOTKV_REPLY_IF_ERROR(enable_tracking(context, std::move(arguments)), reply);
  } else if (equals_ignoring_case(context.arguments[2], "off")) {
    context.session.tracking.reset();
  } else {
    return reply.write_error(kSyntaxError);
  }
  reply.write_ok();
}

// CLIENT CACHING YES | NO
void execute_caching(ConnectionContext& context, ReplyWriter& reply) {
  TrackedClient* client = context.session.tracking.get();
  if (client == nullptr) {
    return reply.write_error(
        "ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or "
        "OPTOUT mode enabled");
  }
  const std::string value = to_upper_case(context.arguments[2]);
  if (value != "YES" && value != "NO") {
    return reply.write_error(kSyntaxError);
  }
  if (!(value == "YES" ? client->options.is_opt_in : client->options.is_opt_out)) {
    return reply.write_error(
        make_error("ERR CLIENT CACHING {} is only valid when tracking is enabled in {} mode.",
                   value, value == "YES" ? "OPTIN" : "OPTOUT"));
  }
  client->has_caching_flag = true;
  reply.write_ok();
}

// CLIENT GETREDIR
void execute_getredir(ConnectionContext& context, ReplyWriter& reply) {
  const TrackedClient* client = context.session.tracking.get();
  reply.write_integer(client != nullptr ? static_cast<int64_t>(client->options.redirect_id.value)
                                        : -1);
}

std::vector<std::string_view> list_tracking_flags(const TrackedClient& client) {
  const TrackingOptions& options = client.options;
  const std::initializer_list<std::pair<bool, std::string_view>> conditions = {
      {true, "on"},
      {options.is_broadcast, "bcast"},
      {options.is_opt_in, "optin"},
      {options.is_opt_in && client.has_caching_flag, "caching-yes"},
      {options.is_opt_out, "optout"},
      {options.is_opt_out && client.has_caching_flag, "caching-no"},
      {options.skips_own_writes, "noloop"},
      {client.has_broken_redirect, "broken_redirect"}};
  std::vector<std::string_view> flags;
  for (const auto& [is_set, name] : conditions) {
    if (is_set) {
      flags.push_back(name);
    }
  }
  return flags;
}

// CLIENT TRACKINGINFO
void execute_trackinginfo(ConnectionContext& context, ReplyWriter& reply) {
  const TrackedClient* client = context.session.tracking.get();
  const std::vector<std::string_view> flags =
      client != nullptr ? list_tracking_flags(*client) : std::vector<std::string_view>{"off"};
  reply.write_map_header(3);
  reply.write_bulk_string("flags");
  reply.write_set_header(flags.size());
  for (const std::string_view flag : flags) {
    reply.write_bulk_string(flag);
  }
  reply.write_bulk_string("redirect");
  execute_getredir(context, reply);
  reply.write_bulk_string("prefixes");
  if (client == nullptr) {
    return reply.write_array_header(0);
  }
  reply.write_array_header(client->get_prefixes().size());
  for (const std::string& prefix : client->get_prefixes()) {
    reply.write_bulk_string(prefix);
  }
}

const std::shared_ptr<TrackedClient>& update_relayed_client(TrackingChannel& channel,
                                                            const RelayRequest& request) {
  const std::shared_ptr<TrackedClient>& client = channel.get_client(request.client_id);
  client->options = {.is_broadcast = request.is_broadcast,
                     .is_opt_in = true,
                     .skips_own_writes = request.skips_own_writes};
  return client;
}

Status run_channel_request(ServerContext& context, const RelayRequest& request) {
  Session& session = context.session;
  TrackingTable& table = context.node.control.get_tracking_table();
  if (request.action == RelayAction::kOpenChannel &&
      table.find_channel(request.channel_id) == nullptr) {
    session.tracking_channel =
        std::make_shared<TrackingChannel>(table, request.channel_id, session.id);
  }
  TrackingChannel* channel = session.tracking_channel.get();
  if (channel == nullptr || channel->id != request.channel_id) {
    return make_error("ERR this circuit is not the channel {}", request.channel_id);
  }
  if (request.action == RelayAction::kRemoveClient) {
    channel->remove_client(request.client_id);
  } else if (request.action == RelayAction::kAddPrefixes) {
    SLOTKV_RETURN_IF_ERROR(check_prefix_memory(request.prefixes, table, context.node.settings));
    TrackedClient& client = *update_relayed_client(*channel, request);
    for (const std::string_view prefix : request.prefixes) {
      client.add_prefix(prefix);
    }
  }
  return {};
}

// CLIENT RELAY request
void execute_relay(ServerContext& context, ReplyWriter& reply) {
  constexpr Duration kChannelTimeout = 50ms;
  Session& session = context.session;
  const std::optional<RelayRequest> request = decode_value<RelayRequest>(context.arguments[2]);
  if (!request || !session.is_proxied || request->client_id == 0) {
    return reply.write_error("ERR CLIENT RELAY takes only the requests of slotkv-proxy");
  }
  if (request->action != RelayAction::kAdoptClient) {
    SLOTKV_REPLY_IF_ERROR(run_channel_request(context, *request), reply);
    return reply.write_ok();
  }
  if (TrackingChannel* channel =
          context.node.control.get_tracking_table().find_channel(request->channel_id)) {
    session.tracking = update_relayed_client(*channel, *request);
    session.tracking->has_caching_flag = request->tracks_reads;
  } else if (context.waited < kChannelTimeout) {
    context.should_retry = true;  // The channel's circuit may have yet to run.
    return;
  } else {
    session.is_closing = true;  // The proxy sends the unanswered requests again.
  }
  reply.write_ok();
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"client|caching", 3, execute_caching, {}, kChangesSession, "Overrides OPTIN or OPTOUT once."},
    {"client|getredir", 2, execute_getredir, {}, {}, "Returns the receiver of invalidations."},
    {"client|relay", 3, execute_relay, {}, kChangesSession, "Tracks reads. For slotkv-proxy only."},
    {"client|tracking", -3, execute_tracking, {}, kChangesSession, "Turns tracking on or off."},
    {"client|trackinginfo", 2, execute_trackinginfo, {}, {}, "Describes the tracking mode."},
});

}  // namespace

std::span<const CommandSpec> get_tracking_commands() { return kCommands; }

}  // namespace slotkv
