#pragma once

#include "metrics/node_statistics.h"
#include "pubsub/subscription_table.h"

namespace slotkv {

// Calls `visitor` with the name and value of each pub/sub field that both nodes and proxies report
// in INFO stats.
template <typename Visitor>
void visit_pubsub_fields(const SubscriptionTable& subscriptions, const PubSubStatistics& statistics,
                         const Visitor& visitor) {
  visitor("pubsub_channels", subscriptions.count_topics(SubscriptionKind::kChannel));
  visitor("pubsub_patterns", subscriptions.count_topics(SubscriptionKind::kPattern));
  visitor("pubsubshard_channels", subscriptions.count_topics(SubscriptionKind::kShardChannel));
  visitor("pubsub_delivered_messages", statistics.delivered_message_count);
  visitor("client_output_buffer_limit_disconnections", statistics.evicted_subscriber_count);
}

}  // namespace slotkv
