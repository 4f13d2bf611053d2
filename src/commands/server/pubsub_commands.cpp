// Subscriptions. The executor implements PUBLISH and SPUBLISH, which can be part of a transaction.

#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/server_context.h"
#include "pubsub/feed_producer.h"
#include "pubsub/subscription_replies.h"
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
    if (name.size() > kMaxKeyBytes) {
      return make_error("ERR the channel name has {} bytes, which exceeds the limit of {}",
                        name.size(), kMaxKeyBytes);
    }
    byte_count += SubscriptionTable::compute_subscription_bytes(kind, name);
  }
  if (byte_count > context.settings.clients.max_subscription_bytes) {
    return make_error("OOM subscriptions need {} bytes, which exceeds max-subscription-memory={}",
                      byte_count, context.settings.clients.max_subscription_bytes);
  }
  return {};
}

void await_confirmation(ConnectionContext& context) {
  ++context.session.unconfirmed_request_count;
  context.clients.get_subscriptions().add_unconfirmed_client(context.session.id);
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
  table.advance_subscribe_time(context.now);
  for (const std::string_view name : names) {
    session.subscriber->add_subscription(kKind, name);
    write_subscription_reply(kSubscribeNames[static_cast<size_t>(kKind)], kKind, name,
                             session.subscriber.get(), reply);
  }
  await_confirmation(context);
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
    // The primaries hold the counts that a proxy reports.
    if (context.server_mode == "standalone") {
      context.clients.get_subscriptions().advance_subscribe_time(context.now);
      await_confirmation(context);
    }
  }
}

size_t count_subscribers(const SubscriptionTable& table, SubscriptionKind kind,
                         std::string_view name) {
  const Topic* topic = table.find_topic(kind, name);
  return topic != nullptr ? table.count_started_subscribers(*topic) : 0;
}

// A proxy poses as one server, so its replies cover the subscribers of the whole cluster.
std::vector<std::string_view> list_topic_names(const ServerContext& context,
                                               SubscriptionKind kind) {
  const SubscriptionTable& local_table = context.node.control.get_subscriptions();
  const auto lacks_subscribers = [&](std::string_view name) {
    return count_subscribers(local_table, kind, name) == 0;
  };
  std::vector<std::string_view> names = local_table.list_names(kind);
  if (local_table.has_unstarted_subscriptions()) {
    std::erase_if(names, lacks_subscribers);
  }
  if (context.session.is_proxied) {
    std::ranges::copy_if(context.node.feeds.get_subscriptions().list_names(kind),
                         std::back_inserter(names), lacks_subscribers);
  }
  return names;
}

// PUBSUB CHANNELS and PUBSUB SHARDCHANNELS: [pattern]
template <SubscriptionKind kKind>
void execute_channels(ServerContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    return reply.write_error(
        make_error("ERR unknown subcommand or wrong number of arguments for '{}'. Try PUBSUB HELP.",
                   context.arguments[1]));
  }
  SLOTKV_ASSIGN_OR_REPLY(const GlobPattern pattern,
                         parse_pattern(context.arguments.size() == 3 ? context.arguments[2] : "*"),
                         reply);
  std::vector<std::string_view> names = list_topic_names(context, kKind);
  std::erase_if(names, [&](std::string_view name) { return !pattern.matches(name); });
  reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    reply.write_bulk_string(name);
  }
}

// PUBSUB NUMSUB and PUBSUB SHARDNUMSUB: [name ...]
template <SubscriptionKind kKind>
void execute_numsub(ServerContext& context, ReplyWriter& reply) {
  const Arguments names = context.arguments.subspan(2);
  reply.write_array_header(2 * names.size());
  for (const std::string_view name : names) {
    reply.write_bulk_string(name);
    reply.write_count(count_subscribers(context.node.control.get_subscriptions(), kKind, name) +
                      (context.session.is_proxied
                           ? count_subscribers(context.node.feeds.get_subscriptions(), kKind, name)
                           : 0));
  }
}

// PUBSUB NUMPAT
void execute_numpat(ServerContext& context, ReplyWriter& reply) {
  const SubscriptionTable& table = context.node.control.get_subscriptions();
  reply.write_count(context.session.is_proxied || table.has_unstarted_subscriptions()
                        ? list_topic_names(context, kPattern).size()
                        : table.count_topics(kPattern));
}

// PUBSUB FEED request. The reply is a FeedResponse in a bulk string. A later request supersedes one
// that is unanswered.
void execute_feed(ServerContext& context, ReplyWriter& reply) {
  std::optional<FeedRequest> request = decode_value<FeedRequest>(context.arguments[2]);
  // A proxy of release 0.3 closes its subscribers after two such replies, but not after an error.
  if (!request && context.session.is_proxied) {
    context.session.is_closing = true;
    return reply.write_ok();
  }
  if (!request) {
    return reply.write_error("ERR the feed request is malformed");
  }
  context.session.is_feed = true;
  context.node.feeds.handle_request({.client_id = context.session.id}, *std::move(request),
                                    context.node.now.monotonic);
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
     3,
     execute_feed,
     {},
     {.forbids_transaction = true, .is_pubsub = true},
     "For slotkv-proxy: reads the shard's committed messages and events."},
    {"pubsub|follow",
     3,
     Publication::kMessageOrder,
     {},
     {.forbids_transaction = true, .is_pubsub = true},
     "For slotkv-proxy: orders the next messages behind those of other shards."},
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
