#pragma once

#include <set>
#include <vector>

#include "pubsub/feed_protocol.h"
#include "pubsub/subscription_table.h"
#include "util/endpoint.h"

namespace slotkv {

// A feed, and the members that serve it in the order of preference. The zero Endpoint stands for
// the consumer's own process.
struct FeedSource {
  ShardId shard_id;
  FeedScope scope = FeedScope::kAllMessages;
  std::vector<Endpoint> members;  // Empty if the consumer's map has never listed them.
};

// A consumer's view of the cluster, and its way to the members.
class FeedTransport {
 public:
  // Unless `needs_cluster_messages`, a node's consumer needs only its own shard.
  virtual std::vector<FeedSource> list_sources(bool needs_cluster_messages) const = 0;
  // Returns the scope that list_sources gives to another shard, if it lists any.
  virtual std::optional<FeedScope> get_remote_scope(bool needs_cluster_messages) const = 0;
  virtual std::set<ShardId> list_removed_shard_ids() const = 0;
  // Returns false if `member` is known to be unreachable. Never calls back into the consumer.
  virtual bool send_request(const Endpoint& member, const FeedRequest& request) = 0;

 protected:
  ~FeedTransport() = default;
};

// What all readers of one consumer share.
struct FeedReaderContext {
  FeedTransport& transport;
  SubscriptionTable& subscriptions;
  const MonotonicTime& now;
  uint64_t consumer_id = 0;
  uint64_t request_count = 0;
  // The members may start the subscriptions through it. The later ones await the opening of a feed.
  MonotonicTime released_time;
  MonotonicTime confirmed_time;  // The subscriptions through it are confirmed.
  // A response to an older filter could omit a message of a confirmed subscription.
  uint64_t min_filter_version = 0;
  ExpiryConsumptions consumption;
};

// Reads one feed in order and without repetition. It polls one member, and resumes at the next when
// that fails.
class FeedReader {
 public:
  // No subscription before `open_time` needs the feed.
  FeedReader(FeedReaderContext& context, FeedSource source, MonotonicTime open_time)
      : context_(context), source_(std::move(source)), open_time_(open_time) {}

  void set_members(std::vector<Endpoint> members);
  // Sends a request if one is due. Returns the time for the next call.
  MonotonicTime poll_member();
  // Returns whether `response` continues the feed, whose cursor it then advances.
  bool accept_response(const FeedResponse& response);
  // The request to `member`, if any, has failed.
  void handle_disconnect(const Endpoint& member);
  // The process was suspended, so the response to its request may be unread.
  void extend_deadline();
  // The next responses are sent without delay once they reach `index`.
  void await_index(LogIndex index) { awaited_index_ = std::max(awaited_index_, index); }

  const FeedSource& get_source() const { return source_; }
  MonotonicTime get_open_time() const { return open_time_; }
  const std::optional<FeedCursor>& get_cursor() const { return cursor_; }
  // The cursor has passed the barrier of the subscriptions through this time.
  MonotonicTime get_barrier_time() const { return barrier_time_; }

 private:
  struct SentRequest {
    uint64_t number = 0;
    MonotonicTime deadline;
    uint64_t topic_version = 0;
    uint64_t listed_version = 0;  // It also covers the topics with unstarted subscribers.
    bool is_prompt = false;       // The member answers it without waiting for a message.
    LogIndex awaited_index;
    bool is_extended = false;
  };

  bool withholds_subscriptions() const;
  bool has_news() const;
  void send_request();
  void select_member(size_t index);
  void record_failure(bool is_disconnected = false);

  FeedReaderContext& context_;
  FeedSource source_;
  MonotonicTime open_time_;
  std::optional<FeedCursor> cursor_;
  uint64_t last_skipping_request_number_ = 0;  // Of the last request without needs_whole_log.
  MonotonicTime barrier_time_;
  uint64_t accepted_filter_version_ = 0;
  uint64_t dependency_digest_ = 0;
  LogIndex awaited_index_;

  size_t member_index_ = 0;
  MonotonicTime selection_time_;
  bool is_first_member_disconnected_ = false;  // A change of the routes may have ended that.
  std::optional<SentRequest> request_;
  size_t failure_count_ = 0;  // Since the last response.
  size_t skip_count_ = 0;     // Of the responses that have lacked the entries after `cursor_`.
  MonotonicTime retry_time_;
  Duration round_trip_{};
  // What the selected member has confirmed.
  uint64_t filter_version_ = 0;
  uint64_t topic_version_ = 0;
  uint64_t listed_version_ = 0;
  uint64_t first_topic_version_ = 0;  // The table's version at the first request.
  ExpiryConsumptions sent_consumption_;
};

}  // namespace slotkv
