#include "node/notifier.h"

#include "pubsub/event_settings.h"
#include "pubsub/feed_batch.h"
#include "transfer/transfer_environment.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// A new primary forwards the messages that its predecessor may not have, unless they are older.
constexpr Duration kMaxInheritedMessageAge = 10s;
constexpr size_t kMinMassExpiryEntryBytes = 4 * kKiB;
constexpr uint64_t kEntriesPerConsumptionReport = 16;
constexpr size_t kMaxDeferredBytes = 32 * kMiB;

bool has_cluster_wide_message(std::string_view effects) {
  bool has_message = false;
  visit_notifications(effects, [&](const Effect& effect, std::string_view /*encoded*/) {
    has_message |=
        effect.kind == EffectKind::kMessage && !get_effect_message(effect).is_replica_copy;
  });
  return has_message;
}

}  // namespace

Notifier::Notifier(NodeServices& node, Keyspace& keyspace, ClientTable& clients,
                   CommitPipeline& pipeline, WaitQueue& wait_queue)
    : node_(node),
      keyspace_(keyspace),
      clients_(clients),
      wait_queue_(wait_queue),
      dispatcher_(clients, node.statistics.pubsub,
                  std::bind_front(&CommitPipeline::hold_push, &pipeline)) {}

PubSubRouter& Notifier::get_router() {
  const bool has_forwarded = node_.log.get_serving_role() == ServingRole::kPrimary &&
                             !node_.is_membership_check_pending && deferred_entries_.empty();
  node_.pubsub.set_environment(
      {node_.now.monotonic, node_.log.get_node_id(), node_.log.get_shard_id(),
       has_forwarded ? std::optional(node_.notified_position) : std::nullopt});
  return node_.pubsub;
}

void Notifier::deliver_notification(const Effect& effect, bool is_for_feeds) {
  const auto& feeds = subscriptions_.get_feeds();
  if (subscriptions_.count_subscribers() == 0 && feeds.empty()) {
    return;
  }
  visit_effect_messages(effect, node_.settings.keyspace_event_flags, channel_buffer_,
                        [&](const PublishedMessage& message) {
                          sequencer_.deliver_message(message);
                          const auto may_match = [&](const auto& feed) {
                            return feed.second.may_match(message);
                          };
                          if (is_for_feeds && std::ranges::any_of(feeds, may_match)) {
                            encode_effect(make_message_effect(message), feed_messages_);
                          }
                        });
}

void Notifier::deliver_committed_entry(const LogEntry& entry, Term own_term) {
  // Nodes that a forced recovery has discarded can form a quorum, and commit expiries, after a
  // restart.
  if (node_.is_membership_check_pending) {
    defer_entry(entry, own_term);
    return restart_feeds();
  }
  deliver_deferred_entries();
  const ReplicatedLog& log = node_.log;
  const Member* primary = log.find_primary();
  const bool is_own_entry = entry.get_position().term == own_term;
  const bool is_inherited =
      primary != nullptr && primary->id == log.get_node_id() &&
      entry.get_header().shard_time + kMaxInheritedMessageAge > log.get_shard_time();
  MessageForwarder& forwarder = get_router().get_forwarder();
  const MessageOrigin origin{log.get_shard_id(), entry.get_position(), /*is_logged=*/true};
  const DependencySelector::Selection& selection = select_entry_dependencies(origin.position.index);
  // A node gets no other notifications from two shards.
  const bool has_dependencies =
      selection.dependencies && has_cluster_wide_message(entry.get_payload());
  ByteBuffer forwarded_messages;
  forwarded_messages.append(has_dependencies ? selection.effect : std::string_view());
  const size_t dependency_bytes = forwarded_messages.size();
  sequencer_.begin_batch(origin, has_dependencies ? selection.dependencies : nullptr);
  visit_notifications(entry.get_payload(), [&](const Effect& effect, std::string_view encoded) {
    const bool is_copy = is_message_effect(effect) && get_effect_message(effect).is_replica_copy;
    if (!is_copy || !is_own_entry) {
      deliver_notification(effect, /*is_for_feeds=*/!is_copy && !are_feeds_restarting_);
    }
    if (effect.kind == EffectKind::kMessage && !is_copy && (is_own_entry || is_inherited)) {
      forwarder.follow_recipients(get_effect_message(effect));
      forwarded_messages.append(encoded);
    }
  });
  flush_feeds(origin);
  if (entry.get_payload().size() >= kMinMassExpiryEntryBytes) {
    update_consumption();
  }
  if (forwarded_messages.size() > dependency_bytes) {
    last_position_ = entry.get_position();
    forwarder.forward_messages(forwarded_messages.get_view(), origin, /*includes_own_shard=*/false);
    next_wakeup_ = node_.now.monotonic;
  }
}

void Notifier::defer_entry(const LogEntry& entry, Term own_term) {
  constexpr size_t kEntryOverheadBytes = 256;
  if (subscriptions_.count_subscribers() == 0) {
    return;
  }
  deferred_entries_.emplace_back(entry, own_term);
  deferred_bytes_ += entry.get_payload().size() + kEntryOverheadBytes;
  if (deferred_bytes_ > kMaxDeferredBytes) {
    deferred_entries_.clear();
    deferred_bytes_ = 0;
    dispatcher_.close_subscribers();
  }
}

void Notifier::deliver_deferred_entries() {
  if (deferred_entries_.empty() || node_.is_membership_check_pending) {
    return;
  }
  deferred_bytes_ = 0;
  // The check also ends when the node learns that it was discarded.
  const bool is_member = is_message_recipient(node_.cluster_map, node_.log.get_shard_id(),
                                              node_.log.get_node_id(), node_.settings.address);
  for (const auto& [entry, own_term] : std::exchange(deferred_entries_, {})) {
    if (is_member) {
      deliver_committed_entry(entry, own_term);
    }
  }
}

void Notifier::deliver_immediate(std::string_view effects) {
  ++node_.unlogged_publication_count;
  sequencer_.begin_batch({node_.log.get_shard_id()}, {});
  visit_notifications(effects, [this](const Effect& effect, std::string_view encoded) {
    deliver_notification(effect, /*is_for_feeds=*/false);
    // The filters apply after the batch, which may include a PUBSUB FEED that was sent earlier.
    visit_effect_messages(effect, node_.settings.keyspace_event_flags, channel_buffer_,
                          [this](const PublishedMessage& message) {
                            encode_effect(make_message_effect(message), feed_messages_);
                          });
    if (is_message_effect(effect)) {
      unforwarded_messages_.append(encoded);
    }
  });
  next_wakeup_ = node_.now.monotonic;
}

void Notifier::flush_immediate_messages() {
  const MessageOrigin origin{node_.log.get_shard_id(), last_position_};
  visit_notifications(feed_messages_.get_view(),
                      [this](const Effect& effect, std::string_view /*encoded*/) {
                        node_.pubsub.get_publication_history().record_message(
                            get_effect_message(effect), node_.now.monotonic);
                      });
  flush_feeds({origin.shard_id, node_.notified_position});
  if (!unforwarded_messages_.empty()) {
    get_router().get_forwarder().forward_messages(
        std::exchange(unforwarded_messages_, {}).get_view(), origin,
        /*includes_own_shard=*/node_.log.get_serving_role() != ServingRole::kPrimary);
  }
}

const DependencySelector::Selection& Notifier::select_entry_dependencies(LogIndex index) {
  const auto record = keyspace_.get_records().find(kDependencyRecordName);
  return dependency_selector_.select_for_entry(
      record != keyspace_.get_records().end() ? record->second : std::string_view(), index);
}

Notifier::FeedState& Notifier::get_feed_state(ClientId client_id) {
  if (const auto& feeds = subscriptions_.get_feeds(); feed_states_.size() > feeds.size()) {
    std::erase_if(feed_states_, [&](const auto& entry) { return !feeds.contains(entry.first); });
  }
  return feed_states_[client_id];
}

// Only one feed's batch exists at a time, and only once the output limits have admitted it.
void Notifier::flush_feeds(const MessageOrigin& origin) {
  if (feed_messages_.empty()) {
    return;
  }
  const ByteBuffer messages = std::exchange(feed_messages_, {});
  // A primary serves a slot before its activation commits.
  const DependencySelector::Selection& selection =
      select_entry_dependencies(origin.is_logged ? origin.position.index : LogIndex{UINT64_MAX});
  std::vector<std::string_view> matches;
  for (const auto& [client_id, filter] : subscriptions_.get_feeds()) {
    matches.clear();
    size_t byte_count = 0;
    visit_notifications(messages.get_view(), [&](const Effect& effect, std::string_view encoded) {
      if (filter.may_match(get_effect_message(effect))) {
        matches.push_back(encoded);
        byte_count += encoded.size();
      }
    });
    ClientConnection& connection = clients_.get_connection(client_id);
    if (matches.empty() || connection.session.is_closing ||
        !clients_.admit_push(connection, byte_count)) {
      continue;
    }
    ByteBuffer buffer;
    if (std::exchange(get_feed_state(client_id).dependency_digest, selection.digest) !=
        selection.digest) {
      buffer.append(selection.effect);
    }
    for (const std::string_view encoded : matches) {
      buffer.append(encoded);
    }
    const std::string batch = encode_value(FeedBatch{origin, buffer.get_view()});
    buffer = {};
    write_feed_batch(connection, batch);
  }
}

void Notifier::end_feeds() {
  for (const auto& [client_id, filter] : subscriptions_.get_feeds()) {
    if (!std::exchange(get_feed_state(client_id).has_ended, true)) {
      write_feed_batch(clients_.get_connection(client_id),
                       encode_feed_end(node_.log.get_shard_id(), node_.notified_position));
    }
  }
}

void Notifier::write_feed_batch(ClientConnection& connection, std::string_view encoded_batch) {
  ByteBuffer push;
  ReplyWriter(push, RespVersion::kResp2).write_bulk_string(encoded_batch);
  dispatcher_.write_push(connection, push.get_view());
}

void Notifier::update_congested_feeds() {
  const size_t max_bytes = std::min<size_t>(MessageForwarder::kCongestionBytes,
                                            node_.settings.clients.max_subscriber_output_bytes / 2);
  std::vector<ClientId> congested_ids;
  for (const auto& [client_id, filter] : subscriptions_.get_feeds()) {
    const ClientConnection& connection = clients_.get_connection(client_id);
    if (connection.output_charge.get_bytes() > max_bytes &&
        node_.now.monotonic - connection.last_send_time < MessageForwarder::kProgressTimeout) {
      congested_ids.push_back(client_id);
    }
  }
  if (!std::ranges::includes(congested_ids, subscriptions_.get_congested_feeds())) {
    wait_queue_.handle_progress();
  }
  subscriptions_.get_congested_feeds() = std::move(congested_ids);
}

void Notifier::handle_record_change(std::string_view name) {
  if (name == kRetiredRecordName) {
    is_retired_ = keyspace_.get_records().contains(name);
  }
  if (name != kEventClassesRecordName) {
    return;
  }
  const auto record = keyspace_.get_records().find(name);
  node_.pubsub.get_event_demand().set_stored_classes(
      record != keyspace_.get_records().end() ? record->second : std::string_view());
  has_router_input_ = true;
  next_wakeup_ = node_.now.monotonic;
}

void Notifier::store_event_classes() {
  if (const std::optional<std::string> value =
          node_.pubsub.get_event_demand().take_record_update()) {
    keyspace_.set_record(kEventClassesRecordName, *value);
  }
}

void Notifier::handle_peer_message(const Endpoint& sender, std::string_view message) {
  PubSubRouter& router = get_router();
  const bool was_congested = router.get_forwarder().is_congested();
  const MessageBatch batch = router.handle_message(sender, message).value_or(MessageBatch{});
  for (const ShardId shard_id : router.take_removed_shard_ids()) {
    sequencer_.record_removal(shard_id);
  }
  const std::string_view effects = batch.effects;
  if (!effects.empty() && dispatcher_.has_subscribers()) {
    sequencer_.begin_batch(batch.origin,
                           batch.origin.is_logged
                               ? router.get_receiver().get_dependencies(batch.origin.shard_id)
                               : nullptr);
    visit_notifications(effects, [this](const Effect& effect, std::string_view /*encoded*/) {
      if (is_message_effect(effect)) {
        sequencer_.deliver_message(get_effect_message(effect));
      }
    });
  }
  if (batch.origin.is_logged) {
    sequencer_.record_progress(batch.origin.shard_id, batch.origin.position);
  }
  if (was_congested && !router.get_forwarder().is_congested()) {
    wait_queue_.handle_progress();
  }
  has_router_input_ |= effects.empty();
  next_wakeup_ = node_.now.monotonic;
}

void Notifier::handle_peer_disconnect(const Endpoint& peer) {
  get_router().handle_disconnect(peer);
  has_router_input_ = true;
  next_wakeup_ = node_.now.monotonic;
}

// A proxy reports that it is behind only on the feed that it uses.
void Notifier::update_consumption() {
  const ExpiryConsumption consumption =
      (get_published_classes(event_flags_) & kExpiredEvents) == 0
          ? ExpiryConsumption::kNoSubscriber
          : dispatcher_.measure_expiry_consumption(
                /*includes_feeds=*/node_.log.get_serving_role() == ServingRole::kPrimary);
  has_router_input_ |= std::exchange(consumption_, consumption) != consumption;
}

bool Notifier::are_expiry_subscribers_behind() {
  expiry_window_.record_deletions(node_.statistics.expired_key_count,
                                  node_.log.get_last_position().index);
  const EventRequest request = node_.pubsub.get_shard_request();
  // The primary notices that a feed is behind only when it delivers events.
  expiry_window_.record_consumption(request.consumption == ExpiryConsumption::kCurrent
                                        ? request.consumed_index
                                        : node_.notified_position.index);
  return request.consumption == ExpiryConsumption::kBehind ||
         ((request.classes & kExpiredEvents) != 0 && expiry_window_.is_full());
}

void Notifier::flush_output() {
  const MonotonicTime now = node_.now.monotonic;
  if (std::exchange(are_feeds_restarting_, false)) {
    for (const auto& [client_id, filter] : subscriptions_.get_feeds()) {
      write_feed_batch(
          clients_.get_connection(client_id),
          encode_value(FeedBatch{{node_.log.get_shard_id(), node_.notified_position}}));
    }
  }
  deliver_deferred_entries();
  if (!unforwarded_messages_.empty() || !feed_messages_.empty()) {
    flush_immediate_messages();
  }
  const ShardId shard_id = node_.log.get_shard_id();
  if (is_retired_ && node_.cluster_map.is_shard_removed(shard_id)) [[unlikely]] {
    end_feeds();
  }
  update_congested_feeds();
  dispatcher_.begin_slice();
  sequencer_.record_map_removals();
  if (deferred_entries_.empty()) {
    sequencer_.record_progress(shard_id, node_.notified_position);
  }
  const MonotonicTime release_time = sequencer_.has_held_batches()
                                         ? sequencer_.release_batches(get_router(), shard_id)
                                         : MonotonicTime::max();
  end_lost_subscriptions();
  const uint64_t change_count = subscriptions_.get_filter().get_change_count();
  const bool has_changed =
      change_count != change_count_ || node_.settings.keyspace_event_flags != event_flags_;
  change_count_ = change_count;
  event_flags_ = node_.settings.keyspace_event_flags;
  const bool is_report_due =
      node_.notified_position.index.value - consumed_index_.value >= kEntriesPerConsumptionReport;
  if (has_changed || is_report_due || consumption_ == ExpiryConsumption::kBehind) {
    update_consumption();
  }
  if (is_report_due) {
    consumed_index_ = node_.notified_position.index;
    has_router_input_ |= consumption_ == ExpiryConsumption::kCurrent;
  }
  if (std::exchange(has_router_input_, false) || now >= node_.pubsub.get_next_wakeup() ||
      has_changed) {
    EventRequest request{
        static_cast<KeyEventFlags>(get_published_classes(event_flags_) & ~kMissEvents),
        consumption_};
    if (consumption_ == ExpiryConsumption::kCurrent) {
      request.consumed_index = consumed_index_;
    }
    get_router().flush_output(request);
  }
  const KeyEventFlags classes = node_.pubsub.get_shard_event_classes();
  keyspace_.set_event_classes(classes);
  has_events_ = classes != 0;
  had_subscribers_ = subscriptions_.count_subscribers() > 0;
  next_wakeup_ = std::min(
      {release_time, node_.pubsub.get_next_wakeup(),
       dispatcher_.confirm_subscriptions(node_.pubsub.get_confirmed_filter_version(), now)});
}

// The map holds only committed facts, and also reaches a replica that has lost its primary.
void Notifier::end_lost_subscriptions() {
  const ClusterMap& map = node_.cluster_map;
  const ReplicatedLog& log = node_.log;
  std::vector<Slot> slots = subscriptions_.take_new_slots();
  for (const Slot slot : slots) {
    subscription_epochs_[slot] =
        std::max(map.get_assignment(slot).epoch, keyspace_.get_slot_status(slot).epoch);
  }
  if (std::exchange(map_version_, map.get_version()) != map.get_version()) {
    has_router_input_ = true;  // The stored event classes apply to the members in the map.
    is_removed_ =
        !is_message_recipient(map, log.get_shard_id(), log.get_node_id(), node_.settings.address);
    for (const auto& [slot, topics] : subscriptions_.get_shard_channels()) {
      slots.push_back(slot);
    }
  }
  for (const Slot slot : slots) {
    const SlotAssignment assignment = map.get_assignment(slot);
    // A slot that has left and returned has only a higher epoch.
    if (assignment.epoch > subscription_epochs_[slot] ||
        (assignment.owner != log.get_shard_id() &&
         assignment.epoch >= keyspace_.get_slot_status(slot).epoch)) {
      dispatcher_.end_slot_subscriptions(slot);
    }
  }
  // No message reaches a removed node, so its subscribers must connect to another.
  if (is_removed_) {
    dispatcher_.close_subscribers();
  }
}

}  // namespace slotkv
