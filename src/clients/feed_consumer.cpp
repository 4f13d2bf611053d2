#include "clients/feed_consumer.h"

#include <algorithm>

#include "pubsub/prepare_markers.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// For how long a feed without progress delays a confirmation, or the messages of other shards.
constexpr Duration kBarrierTimeout = 1s;
// Replaces it once a member has answered without a barrier, as during a failover.
constexpr Duration kFailoverBarrierTimeout = 1900ms;
// A feed with progress can lack a barrier too, as while its member has no quorum.
constexpr Duration kMaxBarrierWaitDuration = 5s;
constexpr Duration kDependencyTimeout = 10s;
// However much progress the source makes.
constexpr Duration kMaxPredecessorWaitDuration = 60s;
constexpr Duration kRemovalTimeout = 5s;
constexpr Duration kDependencyCheckInterval = 50ms;
// The feeds outlast the last subscriber by this, so that the members learn of its end.
constexpr Duration kCloseDelay = 500ms;
// Beyond this, a feed whose messages wait stays in the member's history.
constexpr size_t kMaxQueuedBytes = kMiB;
// The timers of all readers run together, at most this often.
constexpr Duration kMinPollInterval = 10ms;
// Timers that are this late show a pause, or a step of the clock.
constexpr Duration kMinClockGap = 100ms;

constexpr FeedCursor kEndCursor{RecoveryEpoch{UINT64_MAX}, LogIndex{UINT64_MAX}};

ReadPosition to_read_position(FeedCursor cursor) {
  return make_read_position(cursor.epoch, cursor.index.value);
}

template <typename Visitor>
void visit_predecessor_lists(std::string_view effects, const Visitor& visitor) {
  visit_notifications(effects, [&](const Effect& effect, std::string_view /*encoded*/) {
    if (effect.kind == EffectKind::kMessageOrder) {
      visitor(decode_value<MessagePredecessors>(effect.value).value_or(MessagePredecessors()));
    }
  });
}

MessagePredecessors list_predecessors(std::string_view effects) {
  MessagePredecessors predecessors;
  visit_predecessor_lists(effects, [&](const MessagePredecessors& list) {
    predecessors.insert(predecessors.end(), list.begin(), list.end());
  });
  return predecessors;
}

}  // namespace

void FeedConsumer::handle_response(FeedResponse response) {
  const MonotonicTime now = context_.now;
  const FeedKey key{response.header.shard_id, response.header.scope};
  const auto entry = feeds_.find(key);
  if (response.header.consumer_id != context_.consumer_id || entry == feeds_.end() ||
      entry->second.has_ended) {
    return;
  }
  if (response.status == FeedStatus::kNotUpgraded) {
    handle_outdated_shard(key.first, response.header.send_time);
    // The shard responds, so the next subscriptions must await its barrier again.
    entry->second.refusal_time = std::max(entry->second.refusal_time, response.header.send_time);
    entry->second.barrier_wait_time = entry->second.first_barrier_wait_time = std::nullopt;
  }
  detect_clock_gap();
  Feed& feed = entry->second;
  pending_keys_.insert(key);
  feed.response_time = next_wakeup_ = now;
  const MonotonicTime old_barrier_time = feed.reader.get_barrier_time();
  if (!feed.reader.accept_response(response)) {
    return;
  }
  if (response.cursor != response.header.cursor) {
    feed.progress_time = now;
  }
  if (response.barrier_time > old_barrier_time || !response.batches.empty() ||
      (response.header.cursor && response.cursor != response.header.cursor)) {
    feed.barrier_wait_time.reset();
  }
  if (!response.header.cursor &&
      context_.released_time < context_.subscriptions.get_last_subscribe_time()) {
    feed.barrier_wait_time = feed.first_barrier_wait_time = std::nullopt;
  }
  if (response.barrier_time > old_barrier_time) {
    feed.first_barrier_wait_time.reset();
  }
  if (context_.confirmed_time < feed.reader.get_open_time()) {
    feed.first_index = response.cursor.index;
  }
  if (response.dependencies) {
    // The queued deliveries may need a handoff that a later one has superseded.
    MessageDependencies& handoffs = response.dependencies->handoffs;
    if (!feed.deliveries.empty()) {
      handoffs.insert(handoffs.end(), feed.dependencies.handoffs.begin(),
                      feed.dependencies.handoffs.end());
    }
    feed.dependencies = *std::move(response.dependencies);
    for (const MessageDependency& handoff : feed.dependencies.handoffs) {
      ensure_feed(handoff.source_id);
    }
    adopt_witness(feed);
    for (const ShardId removed_id : feed.dependencies.removed_shard_ids) {
      ensure_feed(removed_id);
    }
  }
  if (response.has_gap) {
    feed.deliveries.push_back(
        {.cursor = response.header.cursor.value_or(FeedCursor{}),
         .required_time = response.header.cursor ? context_.confirmed_time : context_.released_time,
         .is_skip = true});
  }
  for (FeedBatch& batch : response.batches) {
    for (const TransactionId id : decode_skipped_prepares(batch.effects)) {
      feed.skipped_prepares.emplace(id, old_barrier_time);
    }
    feed.queued_bytes += batch.effects.size();
    MessagePredecessors predecessors = list_predecessors(batch.effects);
    for (const MessagePredecessor& predecessor : predecessors) {
      ensure_feed(predecessor.shard_id);
    }
    feed.deliveries.push_back({.cursor = {response.cursor.epoch, batch.index},
                               .effects = std::move(batch.effects),
                               .required_time = context_.confirmed_time,
                               .predecessors = std::move(predecessors)});
  }
  feed.has_ended = response.status == FeedStatus::kEnded;
  if (feed.deliveries.empty() || !feed.deliveries.back().effects.empty() ||
      feed.deliveries.back().is_skip) {
    feed.deliveries.emplace_back();
  }
  feed.deliveries.back().cursor = feed.has_ended ? kEndCursor : response.cursor;
  feed.deliveries.back().barrier_time = feed.reader.get_barrier_time();
}

void FeedConsumer::handle_disconnect(const Endpoint& member) {
  for (auto& [key, feed] : feeds_) {
    feed.reader.handle_disconnect(member);
    has_news_ = true;
    next_wakeup_ = context_.now;
  }
}

void FeedConsumer::handle_outdated_shard(ShardId shard_id, MonotonicTime time) {
  if (const Feed* feed = find_feed(shard_id)) {
    close_subscribers(*feed, time, "has not finished its upgrade");
  }
}

bool FeedConsumer::update_feeds() {
  const MonotonicTime now = context_.now;
  SubscriptionTable& subscriptions = context_.subscriptions;
  close_time_ = subscriptions.has_clients()
                    ? std::nullopt
                    : std::optional(close_time_.value_or(now + kCloseDelay));
  next_wakeup_ = subscriptions.get_filter().shrink_filter_if_due(now);
  if (close_time_ && (now >= *close_time_ || feeds_.empty())) {
    feeds_.clear();
    poll_time_ = MonotonicTime::max();
    pending_keys_.clear();
    open_time_ = cluster_open_time_ = close_time_ = std::nullopt;
    context_.min_filter_version = 0;
    next_wakeup_ = MonotonicTime::max();
    return false;
  }
  detect_clock_gap();
  update_sources();
  release_subscriptions();
  const uint64_t filter_version = subscriptions.get_filter().get_version();
  has_news_ |= std::exchange(filter_version_, filter_version) != filter_version;
  has_news_ |= std::exchange(table_version_, subscriptions.get_version()) != table_version_;
  has_news_ |= std::exchange(started_time_, subscriptions.get_started_time()) != started_time_;
  deliver_pending_feeds();
  if (std::exchange(has_news_, false) || now >= poll_time_) {
    poll_time_ = MonotonicTime::max();
    for (auto& [key, feed] : feeds_) {
      poll_feed(feed);
    }
  }
  const bool has_confirmed = confirm_subscriptions();
  next_wakeup_ =
      std::min({next_wakeup_, poll_time_, close_time_.value_or(MonotonicTime::max()),
                pending_keys_.empty() ? MonotonicTime::max() : now + kDependencyCheckInterval});
  return has_confirmed;
}

bool FeedConsumer::await_delivery(ShardId shard_id, LogIndex index) {
  Feed* feed = find_feed(shard_id);
  if (feed == nullptr || feed->delivered_cursor.index >= index) {
    return true;
  }
  feed->reader.await_index(index);
  has_news_ = true;
  return false;
}

// The feeds had no chance to make progress during a gap, so their timeouts restart.
void FeedConsumer::detect_clock_gap() {
  if (context_.now - kMinClockGap <= poll_time_) [[likely]] {
    return;
  }
  poll_time_ = context_.now;
  for (auto& [key, feed] : feeds_) {
    feed.progress_time = context_.now;
    feed.barrier_wait_time = feed.first_barrier_wait_time = std::nullopt;
    feed.reader.extend_deadline();
  }
}

void FeedConsumer::update_sources() {
  SubscriptionTable& subscriptions = context_.subscriptions;
  const bool needs_cluster_messages = !subscriptions.get_filter().get_filter().bits.empty();
  if (!open_time_ || needs_cluster_messages != cluster_open_time_.has_value()) {
    const auto& clients = subscriptions.get_unconfirmed_clients();
    const MonotonicTime time = clients.empty() ? context_.now : clients.front().subscribe_time;
    open_time_ = open_time_.value_or(time);
    cluster_open_time_ = needs_cluster_messages ? std::optional(time) : std::nullopt;
    has_map_changed_ = true;
  }
  if (!std::exchange(has_map_changed_, false)) [[likely]] {
    return;
  }
  has_news_ = true;
  std::set<FeedKey> listed_keys;
  for (FeedSource& source : context_.transport.list_sources(needs_cluster_messages)) {
    const FeedKey key{source.shard_id, source.scope};
    listed_keys.insert(key);
    if (const auto entry = feeds_.find(key); entry != feeds_.end()) {
      entry->second.reader.set_members(std::move(source.members));
    } else {
      add_feed(std::move(source));
    }
  }
  for (const ShardId removed_id : context_.transport.list_removed_shard_ids()) {
    ensure_feed(removed_id);
    removed_shard_ids_.insert(removed_id);
  }
  for (auto entry = feeds_.begin(); entry != feeds_.end();) {
    auto& [key, feed] = *entry;
    const bool is_draining = key.second != FeedScope::kRegistration &&
                             feed.delivered_cursor != kEndCursor &&
                             removed_shard_ids_.contains(key.first);
    if (is_draining) {
      feed.removal_time = feed.removal_time.value_or(context_.now);
    }
    const bool awaits_record = !feed.has_members() && !feed.has_ended &&
                               context_.transport.get_remote_scope(needs_cluster_messages);
    entry = is_draining || awaits_record || listed_keys.contains(key) ? std::next(entry)
                                                                      : feeds_.erase(entry);
  }
}

void FeedConsumer::add_feed(FeedSource source) {
  const FeedKey key{source.shard_id, source.scope};
  const MonotonicTime time =
      source.scope == FeedScope::kClusterMessages ? *cluster_open_time_ : *open_time_;
  Feed feed{.reader = {context_, std::move(source), time}, .progress_time = context_.now};
  // Once every feed has a start of its own, no chain of witnesses needs the earlier additions.
  const bool are_all_started = std::ranges::all_of(feeds_, [](const auto& entry) {
    return entry.second.has_ended || entry.second.start_time >= entry.second.reader.get_open_time();
  });
  for (auto& [other_key, other] : feeds_) {
    if (are_all_started) {
      other.other_starts.clear();
    }
    if (const MonotonicTime start_time = std::min(other.start_time, context_.confirmed_time);
        start_time >= time && other_key.second != FeedScope::kRegistration) {
      feed.other_starts[other_key.first] = {start_time,
                                            other.reader.get_cursor().value_or(FeedCursor{}).epoch};
    }
  }
  feeds_.emplace(key, std::move(feed));
}

// A subscription that has preceded the witness has preceded the shard too, so the witness's own
// witness follows in the list, and so on. After a later forced recovery, a witness may no longer
// have named its shard.
void FeedConsumer::adopt_witness(Feed& feed) {
  const Feed* named_feed = &feed;
  for (const MessageDependency& dependency : feed.dependencies.handoffs) {
    if (!dependency.is_witness() || named_feed == nullptr) {
      continue;
    }
    if (const auto start = named_feed->other_starts.find(dependency.source_id);
        start != named_feed->other_starts.end() &&
        start->second.epoch <= get_source_cursor(dependency).epoch) {
      feed.start_time = std::max(feed.start_time, start->second.time);
    }
    named_feed = find_feed(dependency.source_id);
  }
  std::erase_if(feed.dependencies.handoffs, std::mem_fn(&MessageDependency::is_witness));
}

void FeedConsumer::ensure_feed(ShardId shard_id) {
  const std::optional<FeedScope> scope =
      context_.transport.get_remote_scope(cluster_open_time_.has_value());
  if (scope && !removed_shard_ids_.contains(shard_id) && find_feed(shard_id) == nullptr) {
    add_feed({shard_id, *scope});
  }
}

void FeedConsumer::poll_feed(Feed& feed) {
  if (feed.has_ended || feed.queued_bytes >= kMaxQueuedBytes) {
    return;
  }
  if (feed.removal_time &&
      (!feed.has_members() ||
       context_.now >= std::max(*feed.removal_time, feed.progress_time) + kRemovalTimeout)) {
    close_subscribers(feed, std::min(context_.confirmed_time, *feed.removal_time),
                      "was removed before its last messages arrived");
    feed.has_ended = has_map_changed_ = true;
    feed.delivered_cursor = kEndCursor;
    feed.deliveries.clear();
    return;
  }
  if (feed.has_members()) {
    poll_time_ =
        std::min(poll_time_, std::max(feed.reader.poll_member(), context_.now + kMinPollInterval));
  }
}

void FeedConsumer::deliver_pending_feeds() {
  for (bool has_delivered = true; has_delivered && !pending_keys_.empty();) {
    has_delivered = false;
    std::erase_if(pending_keys_, [&](const FeedKey& key) {
      const auto entry = feeds_.find(key);
      if (entry == feeds_.end()) {
        return true;
      }
      Feed& feed = entry->second;
      for (; !feed.deliveries.empty(); feed.deliveries.pop_front()) {
        Delivery& delivery = feed.deliveries.front();
        if (!delivery.effects.empty()) {
          const FeedCursor preceding{delivery.cursor.epoch,
                                     LogIndex{delivery.cursor.index.value - 1}};
          has_delivered |= std::exchange(feed.delivered_cursor, preceding) != preceding;
          if (awaits_dependencies(feed, delivery.cursor.index) ||
              awaits_predecessors(feed, delivery)) {
            break;
          }
        }
        deliver_messages(feed, delivery);
        has_delivered = true;
      }
      has_map_changed_ |= feed.delivered_cursor == kEndCursor;
      poll_feed(feed);
      return feed.deliveries.empty();
    });
  }
}

void FeedConsumer::deliver_messages(Feed& feed, const Delivery& delivery) {
  const MonotonicTime required_time = std::max(feed.start_time, delivery.required_time);
  if (delivery.is_skip) {
    close_subscribers(feed, required_time, "has evicted unread messages, or was recovered");
  } else if (!delivery.effects.empty()) {
    const bool is_reordered = delivery.cursor <= feed.reordered_cursor ||
                              to_read_position(delivery.cursor) <= feed.reordered_position;
    const MonotonicTime receiver_time = is_reordered ? MonotonicTime{} : feed.start_time;
    const auto deliver_effects = [&](std::string_view effects, MonotonicTime max_time) {
      visit_notifications(effects, [&](const Effect& effect, std::string_view /*encoded*/) {
        if (is_message_effect(effect)) {
          dispatcher_.deliver_message(get_effect_message(effect),
                                      {std::min(receiver_time, max_time), required_time});
        }
      });
    };
    // The transaction of a skipped prepare may have been acknowledged before a later subscription.
    std::string_view effects = delivery.effects;
    while (!feed.skipped_prepares.empty()) [[unlikely]] {
      const std::optional<ResolvedPrepare> resolved = take_resolved_prepare(effects);
      if (!resolved) {
        break;
      }
      const auto skipped = feed.skipped_prepares.extract(resolved->id);
      deliver_effects(resolved->effects, skipped ? skipped.mapped() : MonotonicTime::max());
    }
    deliver_effects(effects, MonotonicTime::max());
  }
  feed.queued_bytes -= delivery.effects.size();
  feed.delivered_cursor = delivery.cursor;
  feed.start_time = std::max(feed.start_time, delivery.barrier_time);
}

bool FeedConsumer::awaits_dependencies(Feed& feed, LogIndex index) {
  auto& [handoffs, removed_shard_ids] = feed.dependencies;
  feed.awaited_handoff.reset();
  if (handoffs.empty() && removed_shard_ids.empty()) [[likely]] {
    return false;
  }
  feed.dependency_wait_time = feed.dependency_wait_time.value_or(context_.now);
  bool is_waiting = false;
  std::erase_if(handoffs, [&](const MessageDependency& handoff) {
    if (handoff.first_index > index.value) {
      return false;
    }
    // If the rest of the source's log follows this entry, only coalescing has made it a dependency.
    if (const Feed* source = find_feed(handoff.source_id);
        source != nullptr && source->delivered_cursor < get_source_cursor(handoff) &&
        is_preceded_by(*source, feed)) {
      return false;
    }
    const bool is_awaited = awaits_source(feed, handoff.source_id, get_source_cursor(handoff),
                                          handoff.first_index > feed.first_index.value);
    if (is_awaited) {
      is_waiting = true;
      feed.awaited_handoff = handoff;
    }
    return !is_awaited;
  });
  const ShardId shard_id = feed.reader.get_source().shard_id;
  std::erase_if(removed_shard_ids, [&](ShardId removed_id) {
    const Feed* source = find_feed(removed_id);
    const auto follows_entry = [&](const MessageDependency& handoff) {
      return handoff.source_id == shard_id && handoff.source_index >= index.value;
    };
    // The removed shard may itself wait for this feed.
    if (source != nullptr &&
        (is_preceded_by(*source, feed) ||
         std::ranges::any_of(source->dependencies.handoffs, follows_entry) ||
         std::ranges::count(source->dependencies.removed_shard_ids, shard_id))) {
      return false;
    }
    const bool is_awaited = awaits_source(feed, removed_id, kEndCursor, /*is_recent=*/true);
    is_waiting |= is_awaited;
    return !is_awaited;
  });
  if (!is_waiting) {
    feed.dependency_wait_time.reset();
  }
  return is_waiting;
}

bool FeedConsumer::awaits_predecessors(Feed& feed, Delivery& delivery) {
  if (!delivery.predecessors.empty()) {
    feed.predecessor_wait_time = feed.predecessor_wait_time.value_or(context_.now);
    std::erase_if(delivery.predecessors, [&](const MessagePredecessor& predecessor) {
      if (!is_undelivered(feed, predecessor)) {
        return true;
      }
      const bool is_given_up = !awaits_predecessor(feed, predecessor);
      delivery.has_given_up_predecessor |= is_given_up;
      return is_given_up;
    });
  }
  if (!delivery.predecessors.empty()) {
    return true;
  }
  feed.predecessor_wait_time.reset();
  if (delivery.has_given_up_predecessor && has_unknown_predecessors(feed, delivery)) [[unlikely]] {
    close_subscribers(feed, context_.confirmed_time,
                      "has a message whose predecessors are all on silent shards");
  }
  return false;
}

bool FeedConsumer::is_undelivered(const Feed& feed, const MessagePredecessor& predecessor) {
  const Feed* source = find_feed(predecessor.shard_id);
  return source != nullptr && source != &feed &&
         to_read_position(source->delivered_cursor) < predecessor.position;
}

// One delivered predecessor has already awaited those that a full list omits.
bool FeedConsumer::has_unknown_predecessors(const Feed& feed, const Delivery& delivery) {
  bool has_unknown = false;
  visit_predecessor_lists(delivery.effects, [&](const MessagePredecessors& list) {
    has_unknown |= list.size() >= kMaxFollowedPositionCount &&
                   std::ranges::all_of(list, [&](const MessagePredecessor& predecessor) {
                     return is_undelivered(feed, predecessor);
                   });
  });
  return has_unknown;
}

// A source that is given up closes only the subscribers of its overtaken messages, if it has any.
bool FeedConsumer::awaits_predecessor(const Feed& feed, const MessagePredecessor& predecessor) {
  Feed* source = find_feed(predecessor.shard_id);
  // No subscription has started in a source that has not responded before its confirmation.
  const bool owes_messages = source->reader.get_cursor() ||
                             source->reader.get_open_time() > context_.confirmed_time ||
                             context_.now < source->progress_time + kBarrierTimeout;
  const bool is_given_up = source->reordered_position > to_read_position(source->delivered_cursor);
  if (owes_messages && !is_given_up &&
      context_.now <
          std::max(*feed.predecessor_wait_time, source->progress_time) + kDependencyTimeout &&
      context_.now < *feed.predecessor_wait_time + kMaxPredecessorWaitDuration) {
    source->reader.await_index(
        LogIndex{predecessor.position.value % (uint64_t{1} << ReadPosition::kIndexBits)});
    poll_feed(*source);
    return true;
  }
  source->reordered_position = std::max(source->reordered_position, predecessor.position);
  return false;
}

bool FeedConsumer::is_preceded_by(const Feed& source, const Feed& feed) {
  std::vector<const Feed*> successors{&source};
  for (size_t index = 0; index < successors.size(); ++index) {
    if (successors[index]->deliveries.empty()) {
      continue;
    }
    for (const auto& [shard_id, position] : successors[index]->deliveries.front().predecessors) {
      const Feed* awaited = find_feed(shard_id);
      if (awaited == nullptr || awaited->deliveries.empty() ||
          position < to_read_position(awaited->deliveries.front().cursor)) {
        continue;
      }
      if (awaited == &feed) {
        return true;
      }
      if (std::ranges::find(successors, awaited) == successors.end()) {
        successors.push_back(awaited);
      }
    }
  }
  return false;
}

bool FeedConsumer::awaits_source(const Feed& feed, ShardId source_id, FeedCursor cursor,
                                 bool is_recent) {
  Feed* source = find_feed(source_id);
  if (source == nullptr || source->delivered_cursor >= cursor) {
    return false;
  }
  // A source that has never responded owes no subscriber the messages before an old handoff.
  const bool owes_messages = is_recent || source->reader.get_cursor();
  // Coalesced dependencies can form a cycle, whose feeds advance and so never time out.
  const bool is_deadlocked = cursor != kEndCursor && is_blocked_by(*source, feed);
  if (owes_messages && !is_deadlocked &&
      context_.now <
          std::max(*feed.dependency_wait_time, source->progress_time) + kDependencyTimeout) {
    if (cursor != kEndCursor) {
      source->reader.await_index(cursor.index);
      poll_feed(*source);
    }
    return true;
  }
  if (owes_messages) {
    close_subscribers(*source, context_.confirmed_time,
                      "has not delivered the messages that must precede another shard's");
  }
  source->reordered_cursor = std::max(source->reordered_cursor, cursor);
  return false;
}

bool FeedConsumer::is_blocked_by(const Feed& source, const Feed& feed) {
  const Feed* blocked = &source;
  for (size_t step_count = 0; step_count < feeds_.size() && blocked->awaited_handoff;
       ++step_count) {
    const MessageDependency& handoff = *blocked->awaited_handoff;
    blocked = find_feed(handoff.source_id);
    if (blocked == nullptr || blocked->delivered_cursor >= get_source_cursor(handoff)) {
      return false;
    }
    if (blocked == &feed) {
      return true;
    }
  }
  return false;
}

FeedConsumer::Feed* FeedConsumer::find_feed(ShardId shard_id) {
  const auto entry = feeds_.upper_bound({shard_id, FeedScope::kRegistration});
  return entry != feeds_.end() && entry->first.first == shard_id ? &entry->second : nullptr;
}

bool FeedConsumer::awaits_answer(Feed& feed) {
  const MonotonicTime now = context_.now;
  feed.barrier_wait_time = feed.barrier_wait_time.value_or(now);
  feed.first_barrier_wait_time = feed.first_barrier_wait_time.value_or(now);
  const Duration timeout =
      feed.response_time > *feed.barrier_wait_time ? kFailoverBarrierTimeout : kBarrierTimeout;
  return now < std::min(*feed.barrier_wait_time + timeout,
                        *feed.first_barrier_wait_time + kMaxBarrierWaitDuration);
}

void FeedConsumer::release_subscriptions() {
  const MonotonicTime subscribe_time = context_.subscriptions.get_last_subscribe_time();
  if (subscribe_time <= context_.released_time) [[likely]] {
    return;
  }
  bool is_opening = false;
  for (auto& [key, feed] : feeds_) {
    if (key.second == FeedScope::kRegistration || feed.has_ended || !feed.has_members()) {
      continue;
    }
    is_opening |=
        !feed.reader.get_cursor() && feed.refusal_time < subscribe_time && awaits_answer(feed);
  }
  if (!is_opening) {
    context_.released_time = subscribe_time;
    has_news_ = true;
    return;
  }
  // The other feeds are not asked for a barrier meanwhile.
  for (auto& [key, feed] : feeds_) {
    if (feed.reader.get_cursor() && feed.barrier_wait_time && awaits_answer(feed)) {
      feed.barrier_wait_time = feed.first_barrier_wait_time = context_.now;
    }
  }
}

bool FeedConsumer::confirm_subscriptions() {
  const MonotonicTime now = context_.now;
  auto& clients = context_.subscriptions.get_unconfirmed_clients();
  if (clients.empty()) [[likely]] {
    return false;
  }
  MonotonicTime confirmable_time = context_.released_time;
  for (auto& [key, feed] : feeds_) {
    if (!feed.has_ended && feed.has_members() &&
        feed.get_answered_time() < clients.back().subscribe_time && awaits_answer(feed)) {
      confirmable_time = std::min(confirmable_time, feed.get_answered_time());
    }
  }
  const size_t old_count = clients.size();
  for (; !clients.empty() && clients.front().subscribe_time <= confirmable_time;
       clients.pop_front()) {
    context_.confirmed_time = clients.front().subscribe_time;
    context_.min_filter_version = clients.front().filter_version;
    dispatcher_.confirm_request(clients.front().id, ConfirmationKind::kSubscription);
  }
  if (!clients.empty()) {
    next_wakeup_ = std::min(next_wakeup_, now + kDependencyCheckInterval);
  }
  return clients.size() < old_count;
}

void FeedConsumer::close_subscribers(const Feed& feed, MonotonicTime subscribe_time,
                                     std::string_view reason) {
  const FeedSource& source = feed.reader.get_source();
  if (subscribe_time < feed.reader.get_open_time()) {
    return;
  }
  const size_t closed_count = dispatcher_.close_subscribers([&](const Subscriber& subscriber) {
    return subscriber.has_subscription_through(
        subscribe_time, /*includes_shard_channels=*/source.scope == FeedScope::kAllMessages);
  });
  if (closed_count > 0) {
    log_warning("closing subscriber_count={} connections: shard {} {}", closed_count,
                format_identifier(source.shard_id), reason);
  }
}

}  // namespace slotkv
