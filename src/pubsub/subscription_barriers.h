#pragma once

#include <deque>
#include <functional>
#include <set>
#include <variant>

#include "pubsub/feed_protocol.h"
#include "replication/replicated_log.h"
#include "storage/transaction_table.h"

namespace slotkv {

// Whether the commit of `prepare` may log a message in `scope` that `may_match` accepts, on a
// member with `event_flags`.
bool may_notify_feed(const PrepareRecord& prepare, FeedScope scope, KeyEventFlags event_flags,
                     const std::function<bool(const PublishedMessage&)>& may_match);

// The topics that may have gained a subscriber. Beyond a size limit, it matches every message.
class ChangedTopics {
 public:
  void add_topic(SubscriptionKind kind, std::string_view name);
  void merge_topics(const ChangedTopics& other);
  bool may_match(const PublishedMessage& message) const;

 private:
  static constexpr size_t kMaxBytes = 64 * kKiB;

  std::set<std::pair<SubscriptionKind, std::string>> topics_;  // A pattern has only its prefix.
  size_t byte_count_ = 0;
};

// Selects the log indexes after which one consumer's new subscriptions start. Each follows all that
// was acknowledged before its subscription: the committed entries, and the outcomes of the prepares
// among them that may notify its topics, whose clients were answered by another shard. It
// skips a prepare whose decider seems down, so that the later barriers need not wait for that.
//
// A primary selects the end of its log, so that it can count a subscriber in exactly the later
// entries, and then proves by a quorum round that it was still the primary.
class SubscriptionBarriers {
 public:
  struct Environment {
    ReplicatedLog& log;
    const TransactionTable& transactions;
    LogIndex state_index;  // Of the last entry whose effects the member's state has.
    std::function<bool(const PrepareRecord&, const ChangedTopics&)> may_notify;
  };

  // The consumer has barriers through `barrier_time`, and needs them through `subscribe_time`.
  void handle_request(MonotonicTime barrier_time, MonotonicTime subscribe_time,
                      const TopicChanges& changes);
  void advance_barriers(const Environment& environment);

  bool is_empty() const { return barriers_.empty(); }
  // The subscriptions through this time have an index.
  MonotonicTime get_started_time() const { return started_time_; }
  // A response must end at this index, because the later entries have more receivers.
  LogIndex get_max_index() const;
  // Returns the time through which the subscriptions start at or before `index`, or zero.
  MonotonicTime find_barrier_time(LogIndex index) const;
  // Of the barriers through `barrier_time`. See prepare_markers.h.
  std::vector<TransactionId> list_skipped_prepares(MonotonicTime barrier_time) const;
  bool awaits_prepare() const;

 private:
  struct Barrier {
    MonotonicTime subscribe_time;
    ChangedTopics topics;  // Of the subscriptions since the preceding barrier.
    std::variant<std::monostate, QuorumRound, BarrierId> ticket;
    bool is_confirmed = false;
    // Of the prepares that may have yet to be resolved.
    uint64_t first_ordinal = 0;
    std::optional<uint64_t> last_ordinal;
    std::optional<LogIndex> index;
    std::vector<TransactionId> skipped_ids;
  };

  static void advance_barrier(Barrier& barrier, const Environment& environment);

  std::deque<Barrier> barriers_;  // Oldest first.
  ChangedTopics next_topics_;  // A consumer can report topics in several requests before a barrier.
  MonotonicTime started_time_;
  // A change of any of these restarts the barriers.
  std::tuple<Term, ServingRole, uint64_t> log_state_;
};

}  // namespace slotkv
