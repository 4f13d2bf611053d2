#include "proxy/feed_merger.h"

#include <ranges>

#include "pubsub/batch_dependencies.h"
#include "pubsub/filter_advertiser.h"
#include "util/log.h"

namespace slotkv {
namespace {

// When a replica's batch has waited this long for a silent primary, that is asked for its position.
constexpr Duration kMaxPrimaryFeedSilence = 50ms;
constexpr Duration kPrimaryFeedTimeout = 1s;
// For the other members to send any of the entries before the start of a feed.
constexpr Duration kFeedGapTimeout = 2s;
// The same for one that does not answer, whose event loop may be blocked.
constexpr Duration kSilentFeedGapTimeout = 5s;
// For the source of a handoff, while its backlog arrives.
constexpr Duration kBacklogTimeout = 10s;
constexpr size_t kMaxQueuedFeedBytes = 8 * kMiB;
// A batch of this size is part of a mass expiry, whose rate the node adapts to its feeds.
constexpr size_t kMinExpiryBurstCount = 256;
constexpr Duration kFeedTimerInterval = 4ms;
constexpr size_t kMaxRememberedTermCount = 4;

// Whether `batch` should have preceded the messages that depend on `position` of its shard. Of the
// unlogged messages, only those of shard channels belong to a slot, which `may_have_moved` takes.
bool is_batch_overtaken(const NodeFeed::QueuedBatch& batch, LogPosition position,
                        const auto& may_have_moved) {
  if (batch.origin.is_logged) {
    return !batch.effects.empty() && batch.origin.position <= position;
  }
  bool has_shard_message = false;
  if (batch.origin.position < position) [[unlikely]] {
    visit_notifications(batch.effects, [&](const Effect& effect, std::string_view /*encoded*/) {
      has_shard_message |=
          effect.kind == EffectKind::kShardMessage && may_have_moved(compute_slot(effect.name));
    });
  }
  return has_shard_message;
}

bool may_have_more_batches(const NodeFeed& feed, MonotonicTime start_time, MonotonicTime now) {
  return feed.find_first_batch() != nullptr ||
         (feed.get_confirmed_version() != 0 &&
          now - std::max(start_time, feed.get_last_batch_time()) < kSilentFeedGapTimeout);
}

bool may_have_unlogged_batch_before(const NodeFeed& feed, LogPosition position) {
  return feed.has_unlogged_batch_before(position) ||
         (feed.get_confirmed_version() != 0 && feed.get_last_origin().position < position);
}

}  // namespace

void FeedMerger::handle_route_change() {
  has_input_ = true;
  if (!feeds_.empty()) {
    send_filters();
  }
}

void FeedMerger::update_feeds() {
  dispatcher_.begin_slice();
  const uint64_t change_count = subscriptions_.get_filter().get_change_count();
  if (has_input_ || now_ >= next_wakeup_ || change_count != change_count_) {
    change_count_ = change_count;
    next_wakeup_ = subscriptions_.get_filter().shrink_filter_if_due(now_);
    for (auto& [endpoint, feed] : feeds_) {
      if (feed.take_loss_flag()) [[unlikely]] {
        log_warning("closing all subscribers: the feed of {} may have lost messages",
                    format_endpoint(endpoint));
        close_subscribers();
      }
      if (const std::optional<uint64_t> version = feed.take_first_late_version()) [[unlikely]] {
        log_warning("closing new subscribers: their filter may have reached {} too late",
                    format_endpoint(endpoint));
        dispatcher_.close_subscribers(/*requires_pattern=*/false, *version);
      }
    }
    update_draining_shards();
    for (const bool is_primary_pass : {true, false}) {
      for (auto& [endpoint, feed] : feeds_) {
        const NodeFeed::QueuedBatch* batch = feed.find_first_batch();
        if (batch != nullptr &&
            (find_primary_feed(batch->origin.shard_id) == &feed) == is_primary_pass) {
          deliver_batches(feed);
        }
      }
    }
    end_removed_shards();
    update_filters();
    has_input_ = false;
  }
  confirm_subscriptions();
}

void FeedMerger::confirm_subscriptions() {
  const size_t unconfirmed_count = subscriptions_.get_unconfirmed_clients().size();
  std::vector<std::pair<const Session*, uint64_t>> awaited_versions;
  for (const UnconfirmedClient& client : subscriptions_.get_unconfirmed_clients()) {
    if (const ClientConnection* connection = clients_.find_connection(client.id)) {
      awaited_versions.emplace_back(&connection->session,
                                    connection->session.awaited_filter_version);
    }
  }
  next_wakeup_ =
      std::min(next_wakeup_, dispatcher_.confirm_subscriptions(
                                 confirmed_version_, now_, /*can_time_out=*/!has_backlogged_feed_));
  const uint64_t old_promised_version = promised_version_;
  for (const auto& [session, version] : awaited_versions) {
    if (session->awaited_filter_version == 0) {
      promised_version_ = std::max(promised_version_, version);
    }
  }
  if (promised_version_ != old_promised_version && !feeds_.empty()) {
    send_filters();
  }
  const size_t subscriber_count = subscriptions_.count_subscribers();
  if (subscriber_count == 0) {
    has_confirmed_subscriber_ = false;
  } else if (subscriptions_.get_unconfirmed_clients().size() < unconfirmed_count &&
             !std::exchange(has_confirmed_subscriber_, true)) {
    require_shards();
  }
}

void FeedMerger::close_subscribers() {
  dispatcher_.close_subscribers();
  draining_shard_ids_.clear();
  has_confirmed_subscriber_ = false;
}

// A shard that has never had a slot has no logged messages, so its feeds may start anywhere.
void FeedMerger::require_shards() {
  for (const auto& [shard_id, shard] : links_.get_routes().get_shards()) {
    if (shard->gain_version == 0 || shard->is_removed || shard_progress_[shard_id].is_required) {
      continue;
    }
    const auto has_feed = [&](const NodeRecord& node) {
      const auto feed = feeds_.find(node.address.get_client_endpoint());
      return feed != feeds_.end() && feed->second.get_confirmed_version() != 0;
    };
    if (has_confirmed_subscriber_) {
      shard_progress_[shard_id].is_required = true;
    } else if (std::ranges::none_of(shard->record.nodes, has_feed)) {
      confirmed_version_ = 0;
    }
  }
}

void FeedMerger::update_draining_shards() {
  draining_shard_ids_.clear();
  for (const auto& [shard_id, shard] : links_.get_routes().get_shards()) {
    if (shard->is_removed && has_confirmed_subscriber_ && !shard_progress_[shard_id].has_ended) {
      draining_shard_ids_.insert(shard_id);
    }
  }
}

void FeedMerger::end_removed_shards() {
  for (const auto& [shard_id, shard] : links_.get_routes().get_shards()) {
    ShardProgress& progress = shard_progress_[shard_id];
    if (shard->primary != nullptr) {
      progress.primary_endpoint = shard->primary->get_endpoint();
      progress.primaries_by_term.try_emplace(Term{shard->record.term}, *progress.primary_endpoint);
      if (progress.primaries_by_term.size() > kMaxRememberedTermCount) {
        progress.primaries_by_term.erase(progress.primaries_by_term.begin());
      }
    }
    if (!shard->is_removed || progress.has_ended) {
      continue;
    }
    next_wakeup_ = std::min(next_wakeup_, now_ + kFeedTimerInterval);
    progress.removal_time = progress.removal_time.value_or(now_);
    const NodeFeed* feed = find_primary_feed(shard_id);
    // A node of format version 2 reports no end.
    if (has_confirmed_subscriber_ &&
        (feed == nullptr || !(feed->has_ended() || feed->is_version2()))) {
      if (feed != nullptr && may_have_more_batches(*feed, *progress.removal_time, now_)) {
        continue;
      }
      log_warning("closing all subscribers: the removed shard {} has not sent its last messages",
                  format_identifier(shard_id));
      close_subscribers();
    }
    progress.has_ended = true;
  }
}

void FeedMerger::update_filters() {
  const CountingFilter& filter = subscriptions_.get_filter();
  auto& links = links_.get_links();
  has_backlogged_feed_ = false;
  if (filter.get_filter().is_empty()) {
    shard_progress_.clear();
    return feeds_.clear();
  }
  if (feeds_.size() > links.size()) {
    std::erase_if(feeds_, [&](const auto& entry) {
      return !links.contains(entry.first) && entry.second.find_first_batch() == nullptr;
    });
    next_wakeup_ = std::min(next_wakeup_, now_ + kFeedTimerInterval);
  }
  confirmed_version_ = links_.get_routes().is_complete() ? filter.get_version() : 0;
  send_filters();
  for (auto& [endpoint, link] : links) {
    const NodeFeed& feed = feeds_.at(endpoint);
    if (feed.is_version2()) [[unlikely]] {
      shard_progress_[link.get_shard_id()].has_had_version2_feed = true;
    }
    const bool is_awaited = link.is_canonical() &&
                            feed.get_confirmed_version() != filter.get_version() &&
                            (link.is_starting() ||
                             (link.is_ready() && link.get_silence() < kFilterConfirmationTimeout));
    if (is_awaited) {
      // Only a primary's backlog is awaited, because the other feeds are mostly copies.
      const bool is_primary = find_primary_feed(link.get_shard_id()) == &feed;
      has_backlogged_feed_ |= is_primary && feed.is_receiving();
      confirmed_version_ = std::min(confirmed_version_, is_primary ? feed.get_confirmed_version()
                                                                   : feed.get_presumed_version());
    }
    if (is_awaited || feed.is_behind() || feed.find_first_batch() != nullptr) {
      next_wakeup_ = std::min(next_wakeup_, now_ + kFeedTimerInterval);
    }
  }
  require_shards();
}

void FeedMerger::send_filters() {
  auto position = feeds_.begin();
  for (auto& [endpoint, link] : links_.get_links()) {
    position = feeds_.try_emplace(position, endpoint, settings_, now_, has_input_);
    NodeFeed& feed = position++->second;
    if (feed.is_behind()) {
      feed.set_behind(dispatcher_.measure_expiry_consumption() == ExpiryConsumption::kBehind);
    }
    feed.record_promise(promised_version_);
    if (link.is_canonical()) {
      feed.update_filter(link, subscriptions_.get_filter());
    } else {
      feed.close_feed();  // A second feed of a node would repeat its unlogged messages.
    }
  }
}

NodeFeed* FeedMerger::find_primary_feed(ShardId shard_id) {
  const auto& shards = links_.get_routes().get_shards();
  const auto shard = shards.find(shard_id);
  if (shard == shards.end() || shard->second->primary == nullptr) {
    const std::optional<Endpoint>& endpoint = shard_progress_[shard_id].primary_endpoint;
    const auto feed = endpoint ? feeds_.find(*endpoint) : feeds_.end();
    if (feed == feeds_.end()) {
      return nullptr;
    }
    // The address may have been reused.
    const ShardId sender_id = feed->second.get_last_origin().shard_id;
    return !sender_id || sender_id == shard_id ? &feed->second : nullptr;
  }
  const auto feed = feeds_.find(shard->second->primary->get_endpoint());
  return feed != feeds_.end() ? &feed->second : nullptr;
}

NodeFeed* FeedMerger::find_former_primary_feed(const MessageOrigin& origin) {
  const auto& shards = links_.get_routes().get_shards();
  const auto shard = shards.find(origin.shard_id);
  if (shard == shards.end() || origin.position.term >= Term{shard->second->record.term})
      [[likely]] {
    return nullptr;
  }
  const auto& primaries = shard_progress_[origin.shard_id].primaries_by_term;
  const auto primary = primaries.find(origin.position.term);
  const auto feed = primary != primaries.end() ? feeds_.find(primary->second) : feeds_.end();
  return feed != feeds_.end() && feed->second.get_last_origin().shard_id == origin.shard_id
             ? &feed->second
             : nullptr;
}

bool FeedMerger::awaits_unknown_primary(const NodeFeed& feed, const NodeFeed::QueuedBatch& batch) {
  const MessageOrigin& origin = batch.origin;
  const auto& shards = links_.get_routes().get_shards();
  const auto shard = shards.find(origin.shard_id);
  if (shard == shards.end() || origin.position.term >= Term{shard->second->record.term} ||
      shard_progress_[origin.shard_id].primaries_by_term.contains(origin.position.term) ||
      now_ - batch.receive_time >= kPrimaryFeedTimeout) [[likely]] {
    return false;
  }
  bool is_awaited = false;
  for (NodeFeed& other_feed : std::views::values(feeds_)) {
    if (&other_feed != &feed && other_feed.get_last_origin().shard_id == origin.shard_id &&
        may_have_unlogged_batch_before(other_feed, origin.position)) {
      other_feed.request_position();
      is_awaited = true;
    }
  }
  return is_awaited;
}

void FeedMerger::deliver_batches(NodeFeed& feed) {
  while (const NodeFeed::QueuedBatch* batch = feed.find_first_batch()) {
    const MessageOrigin& origin = batch->origin;
    if (origin.is_logged && shard_progress_[origin.shard_id].is_obsolete(origin.position)) {
      feed.pop_batch();
      continue;
    }
    if (awaits_dependencies(feed, *batch)) [[unlikely]] {
      return;
    }
    switch (origin.is_logged ? admit_logged_batch(feed, *batch) : BatchAction::kDeliver) {
      case BatchAction::kDeliver:
        deliver_batch(feed, *batch);
        feed.pop_batch();
        break;
      case BatchAction::kDiscard:
        feed.discard_batch();
        break;
      case BatchAction::kWait:
        return;
    }
  }
}

std::span<const MessageDependency> FeedMerger::list_new_dependencies(
    const NodeFeed::QueuedBatch& batch) {
  if (!batch.dependencies ||
      batch.dependencies == shard_progress_[batch.origin.shard_id].delivered_dependencies) {
    return {};
  }
  return *batch.dependencies;
}

bool FeedMerger::awaits_dependencies(const NodeFeed& feed, const NodeFeed::QueuedBatch& batch) {
  const Duration delay = now_ - batch.receive_time;
  if (delay >= kBacklogTimeout || feed.get_queued_bytes() >= kMaxQueuedFeedBytes) {
    return false;
  }
  if (!draining_shard_ids_.empty() && !draining_shard_ids_.contains(batch.origin.shard_id) &&
      !batch.effects.empty()) {
    return true;
  }
  return std::ranges::count_if(list_new_dependencies(batch),
                               [&](const MessageDependency& dependency) {
                                 return awaits_dependency(dependency, delay);
                               }) > 0;
}

bool FeedMerger::awaits_dependency(const MessageDependency& dependency, Duration delay) {
  const LogPosition position = get_source_position(dependency);
  const ShardProgress& progress = shard_progress_[dependency.source_id];
  if (position <= progress.overtaken_position || progress.has_ended) {
    return false;
  }
  const auto is_source = [&](const NodeFeed& feed) {
    return feed.get_last_origin().shard_id == dependency.source_id;
  };
  const bool has_entries =
      position <= progress.covered_position ||
      std::ranges::any_of(std::views::values(feeds_), [&](const NodeFeed& feed) {
        return is_source(feed) && feed.get_start_position() <= progress.covered_position &&
               feed.has_passed(position);
      });
  // Only the primary's feed has the unlogged messages.
  const NodeFeed* primary_feed = find_primary_feed(dependency.source_id);
  if (has_entries && (primary_feed == nullptr || primary_feed->get_confirmed_version() == 0 ||
                      primary_feed->has_passed(position))) {
    return false;
  }
  // The source's batches may have arrived, and wait for a gap or for their own dependencies.
  const auto has_waiting_batch = [&](const NodeFeed& feed) {
    const NodeFeed::QueuedBatch* batch = feed.find_first_batch();
    return is_source(feed) && batch != nullptr &&
           batch->origin.position > progress.covered_position;
  };
  if (delay >= (has_entries ? kPrimaryFeedTimeout : kDependencyTimeout) &&
      (has_entries || std::ranges::none_of(std::views::values(feeds_), has_waiting_batch)) &&
      (primary_feed == nullptr || !primary_feed->is_receiving())) {
    return false;
  }
  for (NodeFeed& feed : std::views::values(feeds_) | std::views::filter(is_source)) {
    feed.request_position();
  }
  return true;
}

FeedMerger::BatchAction FeedMerger::admit_logged_batch(NodeFeed& feed,
                                                       const NodeFeed::QueuedBatch& batch) {
  const auto& [shard_id, position, is_logged] = batch.origin;
  const bool has_messages = !batch.effects.empty();
  NodeFeed* primary_feed = find_primary_feed(shard_id);
  const bool is_full = feed.get_queued_bytes() >= kMaxQueuedFeedBytes;
  // Only the node that has written an entry orders it among its unlogged messages.
  NodeFeed* former_feed = has_messages ? find_former_primary_feed(batch.origin) : nullptr;
  if (former_feed != nullptr && former_feed != &feed && !is_full &&
      now_ - batch.receive_time < kPrimaryFeedTimeout &&
      may_have_unlogged_batch_before(*former_feed, position)) [[unlikely]] {
    former_feed->request_position();
    return BatchAction::kWait;
  }
  if (has_messages && !is_full && awaits_unknown_primary(feed, batch)) [[unlikely]] {
    return BatchAction::kWait;
  }
  const bool is_replica_copy = has_messages && primary_feed != nullptr && primary_feed != &feed &&
                               former_feed != &feed && primary_feed->get_confirmed_version() != 0;
  if (const BatchAction action =
          is_replica_copy ? admit_replica_batch(feed, batch, *primary_feed) : BatchAction::kDeliver;
      action != BatchAction::kDeliver) {
    return action;
  }
  ShardProgress& progress = shard_progress_[shard_id];
  // The primary's batches cannot be discarded, because its unlogged ones would overtake them.
  const bool can_wait = !is_full || primary_feed != &feed;
  if (!cover_entries(shard_id, std::min(feed.get_start_position(), position), can_wait)) {
    progress.gap_time = progress.gap_time.value_or(now_);
    return is_full ? BatchAction::kDiscard : BatchAction::kWait;
  }
  progress.advance_covered_position(position);
  if (has_messages) {
    progress.delivered_position = position;
  }
  if (is_replica_copy) {
    primary_feed->mark_overtaken(position);
  }
  return BatchAction::kDeliver;
}

FeedMerger::BatchAction FeedMerger::admit_replica_batch(const NodeFeed& feed,
                                                        const NodeFeed::QueuedBatch& batch,
                                                        NodeFeed& primary_feed) {
  const LogPosition position = batch.origin.position;
  const bool is_omitted = primary_feed.find_first_batch() == nullptr &&
                          primary_feed.get_last_origin().position >= position;
  const bool is_full = feed.get_queued_bytes() >= kMaxQueuedFeedBytes;
  if (primary_feed.get_start_position() >= position || is_omitted) {
    return !is_full && primary_feed.has_unlogged_batch_before(position) ? BatchAction::kWait
                                                                        : BatchAction::kDeliver;
  }
  const Duration silence = now_ - primary_feed.get_last_batch_time();
  if (silence < kMaxPrimaryFeedSilence) {
    return is_full ? BatchAction::kDiscard : BatchAction::kWait;
  }
  const Duration delay = std::min(silence, now_ - batch.receive_time);
  if (delay >= kMaxPrimaryFeedSilence || is_full) {
    primary_feed.request_position();
  }
  return is_full || std::max(delay, primary_feed.get_reply_delay()) >= kPrimaryFeedTimeout
             ? BatchAction::kDeliver
             : BatchAction::kWait;
}

bool FeedMerger::cover_entries(ShardId shard_id, LogPosition position, bool can_wait) {
  const LogPosition covered_position = shard_progress_[shard_id].covered_position;
  if (position <= covered_position) [[likely]] {
    return true;
  }
  bool is_covered =
      !has_confirmed_subscriber_ ||
      (covered_position == LogPosition{} &&
       (!shard_progress_[shard_id].is_required || shard_progress_[shard_id].has_had_version2_feed));
  const Duration delay = now_ - shard_progress_[shard_id].gap_time.value_or(now_);
  bool has_source = false;
  for (auto& [endpoint, feed] : feeds_) {
    if (!is_covered && feed.get_last_origin().shard_id == shard_id &&
        feed.get_start_position() < position) {
      const NodeFeed::QueuedBatch* batch = feed.find_first_batch();
      is_covered = feed.get_start_position() <= covered_position && batch != nullptr &&
                   batch->origin.is_logged && batch->origin.position > position;
      const bool has_next_entries = batch != nullptr &&
                                    feed.get_start_position() <= covered_position &&
                                    feed.get_last_origin().position > covered_position;
      has_source |= delay < (feed.is_reply_overdue() || has_next_entries ? kSilentFeedGapTimeout
                                                                         : kFeedGapTimeout);
      feed.request_position();
    }
  }
  if (!is_covered) {
    if (has_source && can_wait) {
      return false;
    }
    log_warning(
        "closing all subscribers: no member of shard {} has sent the messages of its entries {} to "
        "{}",
        format_identifier(shard_id), covered_position.index.value + 1, position.index.value);
    close_subscribers();
  }
  shard_progress_[shard_id].advance_covered_position(position);
  return true;
}

void FeedMerger::deliver_batch(NodeFeed& feed, const NodeFeed::QueuedBatch& batch) {
  LogPosition& overtaken_position = shard_progress_[batch.origin.shard_id].overtaken_position;
  // A lagging replica also publishes at an old position, on the slots that its shard has kept.
  const auto may_have_moved = [&](Slot slot) {
    const ShardLinks* owner = links_.get_routes().find_owner(slot);
    return find_primary_feed(batch.origin.shard_id) == &feed || owner == nullptr ||
           owner->id != batch.origin.shard_id;
  };
  bool is_overtaken = is_batch_overtaken(batch, overtaken_position, may_have_moved);
  if (!batch.effects.empty()) {
    for (const ShardId shard_id : draining_shard_ids_) {
      ShardProgress& progress = shard_progress_[shard_id];
      is_overtaken |= shard_id == batch.origin.shard_id && progress.is_overtaken;
      progress.is_overtaken |= shard_id != batch.origin.shard_id;
    }
  }
  if (is_overtaken) {
    log_warning("closing all subscribers: later messages have overtaken entry {} of shard {}",
                batch.origin.position.index.value, format_identifier(batch.origin.shard_id));
    close_subscribers();
    overtaken_position = {};
    for (auto& [shard_id, progress] : shard_progress_) {
      progress.delivered_dependencies.reset();
    }
  }
  for (const MessageDependency& dependency : list_new_dependencies(batch)) {
    LogPosition& position = shard_progress_[dependency.source_id].overtaken_position;
    position = std::max(position, get_source_position(dependency));
  }
  shard_progress_[batch.origin.shard_id].delivered_dependencies = batch.dependencies;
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
    feed.set_behind(true);
  }
}

}  // namespace slotkv
