#include "pubsub/subscription_table.h"

#include <algorithm>
#include <ranges>

namespace slotkv {
namespace {

std::vector<std::string_view> list_keys(const auto& map) {
  std::vector<std::string_view> keys(map.size());
  std::ranges::copy(std::views::keys(map), keys.begin());
  return keys;
}

void erase_group_if_empty(auto& groups, const auto& key) {
  if (const auto group = groups.find(key); group->second.empty()) {
    groups.erase(group);
  }
}

}  // namespace

Subscriber::Subscriber(SubscriptionTable& table, ClientId client_id)
    : table_(table), client_id_(client_id) {
  ++table_.subscriber_count_;
}

Subscriber::~Subscriber() {
  for (size_t index = 0; index < kSubscriptionKindCount; ++index) {
    while (!subscriptions_[index].empty()) {
      remove_subscription(static_cast<SubscriptionKind>(index),
                          subscriptions_[index].begin()->first);
    }
  }
  --table_.subscriber_count_;
}

void Subscriber::add_subscription(SubscriptionKind kind, std::string_view name) {
  auto& subscriptions = subscriptions_[static_cast<size_t>(kind)];
  if (!subscriptions.contains(name)) {
    Topic& topic = table_.acquire_topic(kind, name, 1);
    table_.memory_bytes_ += SubscriptionTable::compute_subscription_bytes(kind, name);
    table_.record_change(topic);
    Subscription& subscription = subscriptions[topic.name];
    subscription.client_id = client_id_;
    subscription.subscribe_time = table_.last_subscribe_time_;
    topic.subscriptions.push_back(subscription);
  }
}

void Subscriber::remove_subscription(SubscriptionKind kind, std::string_view name) {
  if (subscriptions_[static_cast<size_t>(kind)].erase(name) > 0) {
    table_.memory_bytes_ -= SubscriptionTable::compute_subscription_bytes(kind, name);
    table_.release_topic(kind, name, 1);
  }
}

bool Subscriber::is_empty() const {
  return std::ranges::all_of(subscriptions_, [](const auto& names) { return names.empty(); });
}

bool Subscriber::has_subscription_through(MonotonicTime subscribe_time,
                                          bool includes_shard_channels) const {
  const auto& shard_channels = subscriptions_[static_cast<size_t>(SubscriptionKind::kShardChannel)];
  return std::ranges::any_of(subscriptions_, [&](const auto& subscriptions) {
    return (includes_shard_channels || &subscriptions != &shard_channels) &&
           std::ranges::any_of(subscriptions, [&](const auto& entry) {
             return entry.second.subscribe_time <= subscribe_time;
           });
  });
}

std::vector<std::string_view> Subscriber::list_names(SubscriptionKind kind) const {
  return list_keys(subscriptions_[static_cast<size_t>(kind)]);
}

SubscriptionTable::SubscriptionTable(uint64_t hash_seed) : patterns_(hash_seed) {
  for (TopicMap& topics : topics_) {
    topics = TopicMap(0, NameHash{KeyHasher(hash_seed)});
  }
}

size_t SubscriptionTable::compute_subscription_bytes(SubscriptionKind kind, std::string_view name) {
  constexpr size_t kOverheadBytes = 352;
  constexpr size_t kPrefixOverheadBytes = 144;
  return kOverheadBytes + name.size() +
         (kind == SubscriptionKind::kPattern
              ? kPrefixOverheadBytes + get_pattern_prefix(name).size()
              : 0);
}

size_t SubscriptionTable::count_receivers(const PublishedMessage& message) const {
  size_t receiver_count = 0;
  const size_t pattern_count = visit_matching_topics(
      message, [&](const Topic& topic) { receiver_count += count_started_subscribers(topic); });
  counting_bytes_ += compute_matching_bytes(pattern_count, message.channel);
  return receiver_count;
}

size_t SubscriptionTable::count_started_subscribers(const Topic& topic) const {
  size_t subscriber_count = topic.subscriber_count;
  for (auto last = topic.subscriptions.rbegin();
       last != topic.subscriptions.rend() && last->subscribe_time > started_time_; ++last) {
    --subscriber_count;
  }
  return subscriber_count;
}

size_t SubscriptionTable::compute_matching_bytes(size_t pattern_count, std::string_view channel) {
  constexpr size_t kUnchargedPatternCount = 64;
  return (pattern_count - std::min(pattern_count, kUnchargedPatternCount)) *
         (kEvaluationBytes + channel.size());
}

size_t SubscriptionTable::predict_matching_bytes(const PublishedMessage& message) const {
  constexpr size_t kMaxShortChannelBytes = 256;
  const uint64_t prefix_sizes = filter_.get_filter().prefix_sizes;
  if (message.channel.size() <= kMaxShortChannelBytes || message.is_sharded || prefix_sizes == 0) {
    return 0;
  }
  size_t pattern_count = 0;
  for (const PatternIndex::Group* group : patterns_.find_groups(message.channel, prefix_sizes)) {
    pattern_count += group->pattern_count;
  }
  return compute_matching_bytes(pattern_count, message.channel);
}

Status SubscriptionTable::check_matching_cost(const PublishedMessage& message) const {
  constexpr size_t kMaxMatchingBytes = 32 * kMiB;
  if (const size_t byte_count = predict_matching_bytes(message); byte_count > kMaxMatchingBytes) {
    return make_error(
        "ERR matching channel_bytes={} against the subscribed patterns would scan {} bytes, which "
        "exceeds the limit of {}",
        message.channel.size(), byte_count, kMaxMatchingBytes);
  }
  return {};
}

void SubscriptionTable::collect_candidate_patterns(std::string_view channel) {
  candidate_patterns_.clear();
  for (const PatternIndex::Group* group :
       patterns_.find_groups(channel, filter_.get_filter().prefix_sizes)) {
    for (const PatternIndexHook& hook : group->patterns) {
      const auto& topic = static_cast<const Topic&>(hook);
      topic.candidate_index = static_cast<uint32_t>(candidate_patterns_.size());
      candidate_patterns_.push_back(&topic);
    }
  }
}

const Topic* SubscriptionTable::take_candidate_pattern() {
  while (!candidate_patterns_.empty()) {
    const Topic* topic = candidate_patterns_.back();
    candidate_patterns_.pop_back();
    if (topic != nullptr) {
      return topic;
    }
  }
  candidate_patterns_.shrink_to_fit();
  return nullptr;
}

const Topic* SubscriptionTable::find_topic(SubscriptionKind kind, std::string_view name) const {
  const TopicMap& topics = topics_[static_cast<size_t>(kind)];
  const auto position = topics.empty() ? topics.end() : topics.find(name);
  return position == topics.end() ? nullptr : position->second.get();
}

std::vector<std::string_view> SubscriptionTable::list_names(SubscriptionKind kind) const {
  return list_keys(topics_[static_cast<size_t>(kind)]);
}

void SubscriptionTable::add_remote_subscribers(SubscriptionKind kind, std::string_view name,
                                               int64_t delta) {
  if (delta > 0) {
    acquire_topic(kind, name, delta);
  } else if (delta < 0) {
    release_topic(kind, name, -delta);
  }
  new_slots_.clear();
}

void SubscriptionTable::record_change(Topic& topic) {
  constexpr size_t kMaxRemovedTopicBytes = kMiB;
  topics_by_version_.erase(std::exchange(topic.version, ++version_));
  if (topic.subscriber_count > 0) {
    topics_by_version_.emplace_hint(topics_by_version_.end(), version_, &topic);
    return;
  }
  removed_topics_.push_back({version_, topic.kind, topic.name});
  removed_topic_bytes_ += sizeof(RemovedTopic) + topic.name.size();
  for (; removed_topic_bytes_ > kMaxRemovedTopicBytes; removed_topics_.pop_front()) {
    removed_topic_bytes_ -= sizeof(RemovedTopic) + removed_topics_.front().name.size();
    evicted_removal_version_ = removed_topics_.front().version;
  }
}

TopicChanges SubscriptionTable::list_changes_after(uint64_t version) const {
  constexpr size_t kMaxChangeBytes = 128 * kKiB;
  TopicChanges changes{version, version};
  auto topic = topics_by_version_.upper_bound(version);
  auto removed =
      version == 0 ? removed_topics_.end()
                   : std::ranges::upper_bound(removed_topics_, version, {}, &RemovedTopic::version);
  for (size_t byte_count = 0; byte_count < kMaxChangeBytes;) {
    if (removed != removed_topics_.end() &&
        (topic == topics_by_version_.end() || removed->version < topic->first)) {
      changes.counts.push_back({removed->kind, removed->name});
      changes.version = removed++->version;
    } else if (topic != topics_by_version_.end()) {
      changes.counts.push_back({topic->second->kind, topic->second->name,
                                static_cast<uint32_t>(topic->second->subscriber_count)});
      changes.version = topic++->first;
    } else {
      changes.version = version_;
      break;
    }
    byte_count += sizeof(TopicCount) + changes.counts.back().name.size();
  }
  return changes;
}

void SubscriptionTable::omit_unstarted_subscribers(TopicChanges& changes) const {
  for (TopicCount& count : changes.counts) {
    const Topic* topic = count.subscriber_count > 0 ? find_topic(count.kind, count.name) : nullptr;
    const size_t started_count = topic != nullptr ? count_started_subscribers(*topic) : 0;
    if (started_count < count.subscriber_count) {
      count.subscriber_count = static_cast<uint32_t>(started_count);
      changes.version = std::min(changes.version, topic->version - 1);
    }
  }
}

Topic& SubscriptionTable::acquire_topic(SubscriptionKind kind, std::string_view name,
                                        size_t count) {
  TopicMap& topics = topics_[static_cast<size_t>(kind)];
  auto position = topics.find(name);
  if (position == topics.end()) {
    auto topic = std::make_unique<Topic>(kind, name);
    if (kind == SubscriptionKind::kPattern) {
      patterns_.add_pattern(name, *topic);
    } else if (kind == SubscriptionKind::kShardChannel) {
      const auto [group, is_new] = shard_channels_by_slot_.try_emplace(compute_slot(name));
      group->second.push_back(*topic);
      if (is_new) {
        new_slots_.push_back(group->first);
      }
    }
    filter_.add_name(kind, name);
    const std::string_view key = topic->name;
    position = topics.emplace(key, std::move(topic)).first;
  }
  position->second->subscriber_count += count;
  return *position->second;
}

void SubscriptionTable::release_topic(SubscriptionKind kind, std::string_view name, size_t count) {
  TopicMap& topics = topics_[static_cast<size_t>(kind)];
  const auto position = topics.find(name);
  Topic& topic = *position->second;
  topic.subscriber_count -= count;
  if (topic.version != 0) {  // A remote topic has none.
    record_change(topic);
  }
  if (topic.subscriber_count > 0) {
    return;
  }
  if (kind == SubscriptionKind::kPattern) {
    patterns_.remove_pattern(name, topic);
    if (topic.candidate_index < candidate_patterns_.size() &&
        candidate_patterns_[topic.candidate_index] == &topic) {
      candidate_patterns_[topic.candidate_index] = nullptr;
    }
  } else if (kind == SubscriptionKind::kShardChannel) {
    topic.unlink();
    erase_group_if_empty(shard_channels_by_slot_, compute_slot(name));
  }
  filter_.remove_name(kind, name);
  topics.erase(position);
}

}  // namespace slotkv
