#pragma once

// A *feed* is the sequence of one shard's committed messages. A consumer reads it from any member
// by long polling. Requests and responses may be lost, repeated and reordered. Each time in them is
// on the consumer's clock, and the member only returns it.

#include <optional>
#include <string>
#include <vector>

#include "pubsub/event_settings.h"
#include "pubsub/subscription_table.h"
#include "topology/message_dependency.h"
#include "util/recovery_epoch.h"
#include "wal/log_entry.h"

namespace slotkv {

// A member answers each request within this time.
inline constexpr Duration kMaxFeedHoldDuration = 1s;

// Follows the entry at `index` of a shard's log. It is valid on every member, until a forced
// recovery starts another epoch.
struct FeedCursor {
  RecoveryEpoch epoch;
  LogIndex index;

  friend auto operator<=>(const FeedCursor&, const FeedCursor&) = default;
};

inline FeedCursor make_feed_cursor(LogPosition position) {
  return {get_recovery_epoch(position.term.value), position.index};
}

inline FeedCursor get_source_cursor(const MessageDependency& dependency) {
  return {get_recovery_epoch(dependency.source_term), LogIndex{dependency.source_index}};
}

enum class FeedScope : uint8_t {
  kRegistration,     // No messages. The consumer only reports its subscriber counts.
  kClusterMessages,  // Those of PUBLISH.
  kAllMessages,      // Also shard messages and keyspace events.
};

inline bool is_in_scope(const Effect& notification, FeedScope scope) {
  return scope == FeedScope::kAllMessages || notification.kind == EffectKind::kMessage;
}

// The part of a request that its response repeats.
struct FeedRequestHeader {
  uint64_t consumer_id = 0;
  uint64_t number = 0;  // Increases with each request of the consumer.
  MonotonicTime send_time;
  ShardId shard_id;
  FeedScope scope = FeedScope::kAllMessages;
  std::optional<FeedCursor> cursor;
  uint64_t filter_version = 0;

  bool is_valid() const { return scope <= FeedScope::kAllMessages; }
};

struct FeedRequest {
  FeedRequestHeader header;
  std::optional<ChannelFilter> filter;  // Absent if the member has it.
  TopicChanges topics;
  bool needs_whole_log = false;  // Otherwise a feed without a cursor starts at its end.
  bool may_hold = false;         // The response may wait for a message.
  // If the first exceeds the second, the consumer needs a barrier for its latest subscription.
  MonotonicTime subscribe_time;
  MonotonicTime barrier_time;
  LogIndex awaited_index;  // The response is due once the feed has passed it.
  uint64_t dependency_digest = 0;
  ExpiryConsumptions consumption;
};

// The matching messages of one entry.
struct FeedBatch {
  LogIndex index;
  // For consumers of 0.4.0. An upper bound as of the response, if the member knows the shard's
  // time.
  std::optional<Duration> proposal_age;
  std::string effects;
};

// The messages of other shards that must precede those of a feed.
struct FeedDependencies {
  // It also names each other shard of the member's map, with a position of zero, and the witness of
  // an added shard.
  MessageDependencies handoffs;
  // Their publishers continue on other shards, so each of their messages must precede.
  std::vector<ShardId> removed_shard_ids;
};

enum class FeedStatus : uint8_t {
  kOk,
  kEnded,         // The shard is removed, and has no message after this response.
  kUnavailable,   // Another member may be current.
  kUnregistered,  // The member lacks the consumer's filter or earlier topics.
  kNotUpgraded,   // The shard may still publish without its log.
};

struct FeedResponse {
  FeedRequestHeader header;
  FeedStatus status = FeedStatus::kOk;
  Duration hold_duration{};
  bool has_gap = false;  // Messages after the request's cursor may be missing.
  std::vector<FeedBatch> batches;
  FeedCursor cursor;
  // The subscriptions through this time start at `cursor`. See SubscriptionBarriers.
  MonotonicTime barrier_time;
  uint64_t dependency_digest = 0;
  std::optional<FeedDependencies> dependencies;  // Absent if the request has their digest.

  bool is_valid() const { return status <= FeedStatus::kNotUpgraded; }
};

}  // namespace slotkv
