#pragma once

#include "protocol/reply_writer.h"
#include "pubsub/subscription_table.h"

namespace slotkv {

// By SubscriptionKind.
inline constexpr auto kSubscribeNames =
    std::to_array<std::string_view>({"subscribe", "psubscribe", "ssubscribe"});
inline constexpr auto kUnsubscribeNames =
    std::to_array<std::string_view>({"unsubscribe", "punsubscribe", "sunsubscribe"});

// Writes the confirmation `command_name`, such as "psubscribe". `subscriber` may be null.
inline void write_subscription_reply(std::string_view command_name, SubscriptionKind kind,
                                     std::optional<std::string_view> name,
                                     const Subscriber* subscriber, ReplyWriter& reply) {
  using enum SubscriptionKind;
  reply.write_push_header(3);
  reply.write_bulk_string(command_name);
  reply.write_optional_string(name);
  reply.write_count(subscriber == nullptr   ? 0
                    : kind == kShardChannel ? subscriber->count_subscriptions(kShardChannel)
                                            : subscriber->count_subscriptions(kChannel) +
                                                  subscriber->count_subscriptions(kPattern));
}

// Ends the subscription, if it exists, and confirms that. `subscriber` is null while it has none.
inline void end_subscription(std::unique_ptr<Subscriber>& subscriber, SubscriptionKind kind,
                             const std::string& name, ReplyWriter& reply) {
  if (subscriber != nullptr) {
    subscriber->remove_subscription(kind, name);
    if (subscriber->is_empty()) {
      subscriber.reset();
    }
  }
  write_subscription_reply(kUnsubscribeNames[static_cast<size_t>(kind)], kind, name,
                           subscriber.get(), reply);
}

}  // namespace slotkv
