#include "pubsub/subscription_barriers.h"

#include <algorithm>
#include <set>

namespace slotkv {
namespace {

// It outlasts a failover of the decider, and ends before a consumer gives up on the barrier.
constexpr Duration kMaxAwaitedPrepareAge = 800ms;

}  // namespace

bool may_notify_feed(const PrepareRecord& prepare, FeedScope scope, KeyEventFlags event_flags,
                     const std::function<bool(const PublishedMessage&)>& may_match) {
  bool has_match = false;
  std::string channel_buffer;
  const auto match_effect = [&](const Effect& effect) {
    if (is_in_scope(effect, scope)) {
      visit_effect_messages(
          effect, event_flags, channel_buffer,
          [&](const PublishedMessage& message) { has_match |= may_match(message); });
    }
  };
  std::set<std::string_view> written_keys;
  visit_effects(prepare.effects, [&](const Effect& effect) {
    if (effect.is_notification()) {
      match_effect(effect);
    } else if (effect.has_key()) {
      written_keys.insert(effect.key);
    }
  });
  // The outcome brings the notifications of a key that the decider writes.
  for (const KeyLock& lock : prepare.locks) {
    if (has_match || lock.mode == LockMode::kRead || written_keys.contains(lock.name)) {
      continue;
    }
    match_effect({.kind = EffectKind::kShardMessage, .name = lock.name});
    for (size_t index = 0; index < kKeyEventSpecs.size(); ++index) {
      match_effect({.kind = EffectKind::kKeyEvent, .key = lock.name, .index = index});
    }
  }
  return has_match;
}

void ChangedTopics::add_topic(SubscriptionKind kind, std::string_view name) {
  name = kind == SubscriptionKind::kPattern ? get_pattern_prefix(name) : name;
  if (byte_count_ + name.size() > kMaxBytes) {
    byte_count_ = kMaxBytes + 1;
  } else if (topics_.emplace(kind, name).second) {
    byte_count_ += sizeof(std::string) + name.size();
  }
}

void ChangedTopics::merge_topics(const ChangedTopics& other) {
  byte_count_ = other.byte_count_ > kMaxBytes ? other.byte_count_ : byte_count_;
  for (const auto& [kind, name] : other.topics_) {
    add_topic(kind, name);
  }
}

bool ChangedTopics::may_match(const PublishedMessage& message) const {
  return byte_count_ > kMaxBytes || std::ranges::any_of(topics_, [&](const auto& topic) {
           const auto& [kind, name] = topic;
           return (kind == SubscriptionKind::kShardChannel) == message.is_sharded &&
                  (kind == SubscriptionKind::kPattern ? message.channel.starts_with(name)
                                                      : message.channel == name);
         });
}

void SubscriptionBarriers::handle_request(MonotonicTime barrier_time, MonotonicTime subscribe_time,
                                          const TopicChanges& changes) {
  for (const auto& [kind, name, subscriber_count] : changes.counts) {
    if (subscriber_count > 0) {
      next_topics_.add_topic(kind, name);
    }
  }
  while (!barriers_.empty() && barriers_.front().subscribe_time <= barrier_time) {
    barriers_.pop_front();
  }
  if (subscribe_time <= (barriers_.empty() ? barrier_time : barriers_.back().subscribe_time)) {
    if (changes.counts.empty()) {  // Each reported subscription has a barrier.
      next_topics_ = {};
    }
    return;
  }
  // The oldest barrier without an index is never replaced, so that it cannot starve.
  if (barriers_.size() >= 2 && !barriers_[barriers_.size() - 2].index) {
    next_topics_.merge_topics(barriers_.back().topics);
    barriers_.pop_back();
  }
  barriers_.push_back({subscribe_time, std::exchange(next_topics_, {})});
}

void SubscriptionBarriers::advance_barriers(const Environment& environment) {
  const std::tuple log_state(environment.log.get_term(), environment.log.get_serving_role(),
                             environment.transactions.get_generation());
  const bool needs_restart = std::exchange(log_state_, log_state) != log_state;
  bool have_indexes = true;
  for (Barrier& barrier : barriers_) {
    if (needs_restart) {
      barrier = {barrier.subscribe_time, std::move(barrier.topics)};
    }
    advance_barrier(barrier, environment);
    have_indexes &= barrier.index.has_value();
    if (have_indexes) {
      started_time_ = std::max(started_time_, barrier.subscribe_time);
    } else {
      barrier.index.reset();
    }
  }
}

void SubscriptionBarriers::advance_barrier(Barrier& barrier, const Environment& environment) {
  ReplicatedLog& log = environment.log;
  const ServingRole role = log.get_serving_role();
  if (const auto* round = std::get_if<QuorumRound>(&barrier.ticket)) {
    barrier.is_confirmed = *round <= log.get_confirmed_round();
  } else if (const auto* id = std::get_if<BarrierId>(&barrier.ticket)) {
    barrier.is_confirmed = *id <= log.get_completed_barrier(BarrierKind::kReadIndex);
  } else if (role == ServingRole::kPrimary) {
    barrier.ticket = log.request_quorum_round();
  } else if (role == ServingRole::kReplica) {
    barrier.ticket = log.request_barrier(BarrierKind::kReadIndex);
  }
  if (barrier.index || (role != ServingRole::kPrimary && !barrier.is_confirmed)) {
    return;
  }
  barrier.last_ordinal = barrier.last_ordinal.value_or(environment.transactions.get_last_ordinal());
  for (const TransactionTable::Prepare& prepare : environment.transactions.get_prepares()) {
    if (prepare.ordinal > *barrier.last_ordinal) {
      break;
    }
    if (prepare.ordinal >= barrier.first_ordinal &&
        environment.may_notify(prepare.record, barrier.topics)) {
      barrier.first_ordinal = prepare.ordinal;
      if (log.get_shard_time() - prepare.record.prepare_time < kMaxAwaitedPrepareAge) {
        return;
      }
      barrier.skipped_ids.push_back(prepare.record.id);
      ++barrier.first_ordinal;
    }
  }
  barrier.index = environment.state_index;
}

LogIndex SubscriptionBarriers::get_max_index() const {
  return barriers_.empty() ? LogIndex{UINT64_MAX}
                           : barriers_.front().index.value_or(LogIndex{UINT64_MAX});
}

MonotonicTime SubscriptionBarriers::find_barrier_time(LogIndex index) const {
  MonotonicTime barrier_time;
  for (const Barrier& barrier : barriers_) {
    if (!barrier.is_confirmed || !barrier.index || *barrier.index > index) {
      break;
    }
    barrier_time = barrier.subscribe_time;
  }
  return barrier_time;
}

std::vector<TransactionId> SubscriptionBarriers::list_skipped_prepares(
    MonotonicTime barrier_time) const {
  std::vector<TransactionId> ids;
  for (const Barrier& barrier : barriers_) {
    if (barrier.subscribe_time <= barrier_time) {
      ids.insert(ids.end(), barrier.skipped_ids.begin(), barrier.skipped_ids.end());
    }
  }
  return ids;
}

bool SubscriptionBarriers::awaits_prepare() const {
  return !barriers_.empty() && barriers_.front().last_ordinal && !barriers_.front().index;
}

}  // namespace slotkv
