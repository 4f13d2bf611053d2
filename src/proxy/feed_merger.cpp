#include "proxy/feed_merger.h"

#include "pubsub/filter_advertiser.h"

namespace slotkv {
namespace {

// A replica's batch is delivered once the primary's feed has been silent for this long.
constexpr Duration kPrimaryFeedTimeout = 50ms;
constexpr size_t kMaxQueuedFeedBytes = 8 * kMiB;
// A batch of this size is part of a mass expiry, whose rate the node adapts to its feeds.
constexpr size_t kMinExpiryBurstCount = 256;
// One window in this time is more than the node's lowest rate, so the node never closes the feed.
constexpr Duration kMaxFeedPause = 50ms;
constexpr Duration kFeedTimerInterval = 4ms;

}  // namespace

void FeedMerger::update_feeds() {
  const uint64_t change_count = subscriptions_.get_filter().get_change_count();
  if (has_input_ || now_ >= next_wakeup_ || change_count != change_count_) {
    change_count_ = change_count;
    next_wakeup_ = subscriptions_.get_filter().shrink_filter_if_due(now_);
    for (const bool is_primary_pass : {true, false}) {
      for (auto& [endpoint, feed] : feeds_) {
        const NodeFeed::QueuedBatch* batch = feed.find_first_batch();
        if (batch != nullptr &&
            (find_primary_feed(batch->origin.shard_id) == &feed) == is_primary_pass) {
          deliver_batches(feed, is_primary_pass);
        }
      }
    }
    update_filters();
    has_input_ = false;
  }
  next_wakeup_ =
      std::min(next_wakeup_, dispatcher_.confirm_subscriptions(confirmed_version_, now_));
}

void FeedMerger::update_filters() {
  const CountingFilter& filter = subscriptions_.get_filter();
  auto& links = links_.get_links();
  if (filter.get_filter().is_empty()) {
    return feeds_.clear();
  }
  if (feeds_.size() > links.size()) {
    std::erase_if(feeds_, [&](const auto& entry) { return !links.contains(entry.first); });
  }
  confirmed_version_ = links_.get_routes().is_complete() ? filter.get_version() : 0;
  auto position = feeds_.begin();
  for (auto& [endpoint, link] : links) {
    position = feeds_.try_emplace(position, endpoint, settings_, now_, has_input_);
    NodeFeed& feed = position++->second;
    feed.update_filter(link, filter);
    const bool is_awaited = feed.get_confirmed_version() != filter.get_version() &&
                            link.is_ready() && link.get_silence() < kFilterConfirmationTimeout;
    if (is_awaited) {
      confirmed_version_ = std::min(confirmed_version_, feed.get_confirmed_version());
    }
    if (!feed.is_reading() &&
        (now_ - feed.get_last_batch_time() >= kMaxFeedPause ||
         dispatcher_.measure_expiry_consumption() != ExpiryConsumption::kBehind)) {
      feed.set_reading(true);
    }
    if (is_awaited || !feed.is_reading() || feed.find_first_batch() != nullptr) {
      next_wakeup_ = std::min(next_wakeup_, now_ + kFeedTimerInterval);
    }
  }
}

NodeFeed* FeedMerger::find_primary_feed(ShardId shard_id) {
  const auto& shards = links_.get_routes().get_shards();
  const auto shard = shards.find(shard_id);
  if (shard == shards.end() || shard->second->primary == nullptr) {
    return nullptr;
  }
  const auto feed = feeds_.find(shard->second->primary->get_endpoint());
  return feed != feeds_.end() ? &feed->second : nullptr;
}

void FeedMerger::deliver_batches(NodeFeed& feed, bool is_primary) {
  for (; const NodeFeed::QueuedBatch* batch = feed.find_first_batch(); feed.pop_batch()) {
    if (batch->origin.is_logged) {
      LogPosition& delivered_position = delivered_positions_[batch->origin.shard_id];
      if (batch->origin.position <= delivered_position) {
        continue;
      }
      if (!is_primary && awaits_primary(feed, *batch)) {
        return;
      }
      delivered_position = batch->origin.position;
    }
    deliver_batch(feed, *batch);
  }
}

bool FeedMerger::awaits_primary(const NodeFeed& feed, const NodeFeed::QueuedBatch& batch) {
  const NodeFeed* primary_feed = find_primary_feed(batch.origin.shard_id);
  return primary_feed != nullptr && primary_feed->get_confirmed_version() != 0 &&
         feed.get_queued_bytes() < kMaxQueuedFeedBytes &&
         (!primary_feed->is_reading() ||
          now_ - std::max(batch.receive_time, primary_feed->get_last_batch_time()) <
              kPrimaryFeedTimeout);
}

void FeedMerger::deliver_batch(NodeFeed& feed, const NodeFeed::QueuedBatch& batch) {
  size_t expiry_count = 0;
  visit_notifications(batch.effects, [&](const Effect& effect, std::string_view /*encoded*/) {
    if (is_message_effect(effect)) {
      const PublishedMessage message = get_effect_message(effect);
      expiry_count += message.channel.ends_with(":expired") || message.payload == "expired" ? 1 : 0;
      dispatcher_.deliver_message(message);
    }
  });
  if (expiry_count >= kMinExpiryBurstCount &&
      dispatcher_.measure_expiry_consumption() == ExpiryConsumption::kBehind) {
    feed.set_reading(false);
  }
}

}  // namespace slotkv
