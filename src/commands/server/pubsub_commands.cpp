// Subscriptions. The executor implements PUBLISH and SPUBLISH, which can be part of a transaction.

#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/server_context.h"
#include "pubsub/feed_batch.h"
#include "pubsub/pubsub_router.h"
#include "pubsub/subscription_replies.h"
#include "replication/replicated_log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

using enum SubscriptionKind;

size_t sum_sizes(std::span<const std::string_view> names, size_t overhead_bytes) {
  size_t byte_count = 0;
  for (const std::string_view name : names) {
    byte_count += overhead_bytes + name.size();
  }
  return byte_count;
}

// A request whose reply overflows runs again, so it must not have changed any subscription.
bool admit_confirmations(std::span<const std::string_view> names, ReplyWriter& reply) {
  constexpr size_t kMaxFramingBytes = 64;
  return reply.admit_bytes(sum_sizes(names, kMaxFramingBytes));
}

Status check_new_subscriptions(ConnectionContext& context, SubscriptionKind kind) {
  const Arguments names = context.arguments.subspan(1);
  for (const std::string_view name : kind == kPattern ? names : Arguments()) {
    SLOTKV_RETURN_IF_ERROR(parse_pattern(name));
  }
  size_t byte_count = context.clients.get_subscriptions().get_memory_bytes();
  for (const std::string_view name : names) {
    byte_count += SubscriptionTable::compute_subscription_bytes(kind, name);
  }
  if (byte_count > context.settings.clients.max_subscription_bytes) {
    return make_error("OOM subscriptions need {} bytes, which exceeds max-subscription-memory={}",
                      byte_count, context.settings.clients.max_subscription_bytes);
  }
  return {};
}

// SUBSCRIBE, PSUBSCRIBE and SSUBSCRIBE: name [name ...]
template <SubscriptionKind kKind>
void execute_subscribe(ConnectionContext& context, ReplyWriter& reply) {
  const Arguments names = context.arguments.subspan(1);
  SLOTKV_REPLY_IF_ERROR(check_new_subscriptions(context, kKind), reply);
  if (!admit_confirmations(names, reply)) {
    return;
  }
  SubscriptionTable& table = context.clients.get_subscriptions();
  Session& session = context.session;
  if (session.subscriber == nullptr) {
    session.subscriber = std::make_unique<Subscriber>(table, session.id);
    session.has_subscribed = true;
  }
  for (const std::string_view name : names) {
    session.subscriber->add_subscription(kKind, name);
    write_subscription_reply(kSubscribeNames[static_cast<size_t>(kKind)], kKind, name,
                             session.subscriber.get(), reply);
  }
  session.subscribed_filter_version = table.get_filter().get_version();
  if (std::exchange(session.awaited_filter_version, session.subscribed_filter_version) == 0) {
    table.get_unconfirmed_clients().push_back({session.id, context.now});
  }
}

// UNSUBSCRIBE, PUNSUBSCRIBE and SUNSUBSCRIBE: [name ...]
template <SubscriptionKind kKind>
void execute_unsubscribe(ConnectionContext& context, ReplyWriter& reply) {
  std::unique_ptr<Subscriber>& subscriber = context.session.subscriber;
  std::vector<std::string_view> names(context.arguments.begin() + 1, context.arguments.end());
  if (names.empty() && subscriber != nullptr) {
    names = subscriber->list_names(kKind);
  }
  if (names.empty()) {
    write_subscription_reply(kUnsubscribeNames[static_cast<size_t>(kKind)], kKind, std::nullopt,
                             subscriber.get(), reply);
  } else if (admit_confirmations(names, reply)) {
    for (const std::string_view name : names) {
      end_subscription(subscriber, kKind, std::string(name), reply);
    }
  }
}

// PUBSUB CHANNELS and PUBSUB SHARDCHANNELS: [pattern]
template <SubscriptionKind kKind>
void execute_channels(ConnectionContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    return reply.write_error(
        make_error("ERR unknown subcommand or wrong number of arguments for '{}'. Try PUBSUB HELP.",
                   context.arguments[1]));
  }
  SLOTKV_ASSIGN_OR_REPLY(const GlobPattern pattern,
                         parse_pattern(context.arguments.size() == 3 ? context.arguments[2] : "*"),
                         reply);
  std::vector<std::string_view> names = context.clients.get_subscriptions().list_names(kKind);
  std::erase_if(names, [&](std::string_view name) { return !pattern.matches(name); });
  reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    reply.write_bulk_string(name);
  }
}

// PUBSUB NUMSUB and PUBSUB SHARDNUMSUB: [name ...]
template <SubscriptionKind kKind>
void execute_numsub(ConnectionContext& context, ReplyWriter& reply) {
  const Arguments names = context.arguments.subspan(2);
  reply.write_array_header(2 * names.size());
  for (const std::string_view name : names) {
    const Topic* topic = context.clients.get_subscriptions().find_topic(kKind, name);
    reply.write_bulk_string(name);
    reply.write_count(topic != nullptr ? topic->subscriber_count : 0);
  }
}

// PUBSUB NUMPAT
void execute_numpat(ConnectionContext& context, ReplyWriter& reply) {
  reply.write_count(context.clients.get_subscriptions().count_topics(kPattern));
}

// PUBSUB FEED filter [BEHIND]. See FeedBatch.
void execute_feed(ServerContext& context, ReplyWriter& reply) {
  const bool is_behind = context.arguments.size() > 3;
  if (context.arguments.size() > 4 ||
      (is_behind && !equals_ignoring_case(context.arguments[3], "behind"))) {
    return reply.write_error("ERR syntax error");
  }
  std::optional<ChannelFilter> filter = decode_value<ChannelFilter>(context.arguments[2]);
  if (!filter) {
    return reply.write_error("ERR the channel filter is malformed");
  }
  ChannelFilter& feed_filter =
      context.node.control.get_subscriptions().get_feeds()[context.session.id];
  FeedReply fields{{context.node.log.get_shard_id(), context.node.notified_position},
                   context.node.unlogged_publication_count};
  if (const std::optional<MonotonicTime> omission_time =
          context.node.pubsub.get_publication_history().find_last_omission(feed_filter, *filter)) {
    fields.omission_age = context.node.now.monotonic - *omission_time;
  }
  feed_filter = *std::move(filter);
  context.session.is_feed = true;
  context.session.is_feed_behind = is_behind;
  reply.write_simple_string(format_feed_reply(fields));
}

constexpr KeyPositions kOneChannel{.first = 1, .last = 1};
constexpr KeyPositions kAllChannels{.first = 1, .last = -1};
constexpr CommandFlags kPublishes{.is_fast = true, .is_pubsub = true};
constexpr CommandFlags kInspects{.is_pubsub = true};
constexpr CommandFlags kSubscribes{
    .forbids_transaction = true, .is_pubsub = true, .allows_subscribed_mode = true};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"psubscribe",
     -2,
     execute_subscribe<kPattern>,
     {},
     kSubscribes,
     "Subscribes to the channels that match patterns."},
    {"publish",
     3,
     Publication::kClusterWide,
     {},
     kPublishes,
     "Sends a message to a channel's subscribers on all nodes."},
    {"pubsub|channels",
     -2,
     execute_channels<kChannel>,
     {},
     kInspects,
     "Lists the channels that have subscribers on this node."},
    {"pubsub|feed",
     -3,
     execute_feed,
     {},
     {.forbids_transaction = true, .is_pubsub = true},
     "For slotkv-proxy: streams this node's messages and events."},
    {"pubsub|numpat",
     2,
     execute_numpat,
     {},
     kInspects,
     "Counts the patterns that have subscribers on this node."},
    {"pubsub|numsub",
     -2,
     execute_numsub<kChannel>,
     {},
     kInspects,
     "Counts the subscribers of channels on this node."},
    {"pubsub|shardchannels",
     -2,
     execute_channels<kShardChannel>,
     {},
     kInspects,
     "Lists the shard channels that have subscribers on this node."},
    {"pubsub|shardnumsub",
     -2,
     execute_numsub<kShardChannel>,
     {},
     kInspects,
     "Counts the subscribers of shard channels on this node."},
    {"punsubscribe",
     -1,
     execute_unsubscribe<kPattern>,
     {},
     kSubscribes,
     "Unsubscribes from patterns."},
    {"spublish", 3, Publication::kSharded, kOneChannel, kPublishes,
     "Sends a message to a shard channel's subscribers."},
    {"ssubscribe", -2, execute_subscribe<kShardChannel>, kAllChannels, kSubscribes,
     "Subscribes to shard channels."},
    {"subscribe", -2, execute_subscribe<kChannel>, {}, kSubscribes, "Subscribes to channels."},
    {"sunsubscribe", -1, execute_unsubscribe<kShardChannel>, kAllChannels, kSubscribes,
     "Unsubscribes from shard channels."},
    {"unsubscribe",
     -1,
     execute_unsubscribe<kChannel>,
     {},
     kSubscribes,
     "Unsubscribes from channels."},
});

}  // namespace

std::span<const CommandSpec> get_pubsub_commands() { return kCommands; }

}  // namespace slotkv
