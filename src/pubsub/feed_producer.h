#pragma once

#include <functional>
#include <map>

#include "pubsub/feed_history.h"
#include "pubsub/subscription_barriers.h"
#include "pubsub/subscription_table.h"
#include "replication/replicated_log.h"

namespace slotkv {

// A proxy's circuit, another node or, with zero values, the member's own process.
struct ConsumerAddress {
  ClientId client_id;
  Endpoint peer;

  friend auto operator<=>(const ConsumerAddress&, const ConsumerAddress&) = default;
};

// The member's situation during one call of FeedProducer::serve_requests.
struct FeedEnvironment {
  MonotonicTime now;
  FeedStatus status = FeedStatus::kOk;  // With kEnded, the history has the shard's last message.
  size_t max_history_bytes = 0;
  KeyEventFlags event_flags = 0;
  const TransactionTable& transactions;
  bool has_open_effects = false;  // They will form the primary's next entry.
  // Under Durability::kReplicated, a power loss makes the shard reuse the indexes of lost entries.
  bool may_reuse_indexes = false;
  // Whether the output memory has room for a large response to that proxy's circuit.
  std::function<bool(ClientId)> has_output_capacity;
};

// Serves one replica's FeedHistory to consumers, and counts their subscribers from the entry at
// which they start. Performs no I/O.
class FeedProducer {
 public:
  using ResponseSender = std::function<void(const ConsumerAddress&, FeedResponse)>;

  FeedProducer(FeedHistory& history, ReplicatedLog& log, const size_t& max_subscription_bytes,
               uint64_t hash_seed)
      : history_(history),
        log_(log),
        max_subscription_bytes_(max_subscription_bytes),
        subscriptions_(hash_seed) {}

  // The response follows in a call of serve_requests.
  void handle_request(const ConsumerAddress& address, FeedRequest request, MonotonicTime now);
  void set_dependencies(FeedDependencies dependencies);
  // Sends the due responses, ends idle sessions and those that `is_closed` selects, and evicts
  // history.
  void serve_requests(const FeedEnvironment& environment, const ResponseSender& send_response,
                      const std::function<bool(ClientId)>& is_closed);
  MonotonicTime get_next_wakeup() const { return next_wakeup_; }

  size_t count_sessions() const { return sessions_.size(); }
  // The topics of the consumers in other processes. On a primary, those are all of the cluster.
  const SubscriptionTable& get_subscriptions() const { return subscriptions_; }
  // The subscriptions of this process through this time have started.
  MonotonicTime get_local_started_time() const;
  // Whether the publisher of `message` should wait for a consumer that is behind but reading.
  bool is_congested(const PublishedMessage& message) const;
  bool has_congested_consumer() const { return !congested_filters_.empty(); }
  const FastestExpiryProgress& get_proxy_progress() const { return proxy_progress_; }

 private:
  using TopicKey = std::pair<SubscriptionKind, std::string>;
  // Each subscriber count applies once the subscriptions through its time have started.
  using DeferredCounts = std::map<uint32_t, MonotonicTime>;
  struct Session {
    FeedRequest request;  // The latest, without its filter and topics.
    MonotonicTime receive_time;
    MonotonicTime progress_time;  // Of the last request that had a new cursor or no backlog.
    std::optional<FeedResponse> response;  // Until it is sent.
    bool has_cursor = false;               // In `response`.
    size_t scanned_bytes = 0;              // For `response`.
    ChannelFilter filter;
    uint64_t filter_version = 0;
    std::map<TopicKey, uint32_t> topic_counts;
    std::map<TopicKey, DeferredCounts> deferred_counts;  // Each exceeds that in `topic_counts`.
    uint64_t topic_version = 0;
    SubscriptionBarriers barriers;
  };

  void apply_topic_changes(Session& session, const FeedRequest& request);
  void clear_topics(Session& session);
  // Returns whether the response is due.
  bool advance_response(const ConsumerAddress& address, Session& session,
                        const FeedEnvironment& environment);
  void position_cursor(Session& session, bool may_reuse_indexes);
  uint64_t add_term_to_digest(const FeedRequest& request, LogIndex cursor_index) const;
  // Stops before a large entry with messages for `session`, unless it `may_copy_large_entry`.
  void scan_entries(Session& session, const std::function<bool()>& may_copy_large_entry);
  std::optional<Duration> bound_proposal_age(const FeedHistory::Entry& entry) const;
  void advance_barriers(Session& session, const FeedEnvironment& environment);

  FeedHistory& history_;
  ReplicatedLog& log_;
  const size_t& max_subscription_bytes_;
  SubscriptionTable subscriptions_;
  std::map<ConsumerAddress, Session> sessions_;
  size_t counted_topic_bytes_ = 0;  // Of the `topic_counts` of all sessions.
  FeedDependencies dependencies_;
  uint64_t dependency_digest_ = 0;
  std::vector<ChannelFilter> congested_filters_;
  FastestExpiryProgress proxy_progress_;
  std::string channel_buffer_;
  size_t copied_large_bytes_ = 0;  // In this call of serve_requests.
  MonotonicTime next_wakeup_ = MonotonicTime::max();
};

}  // namespace slotkv
