#include "clients/message_dispatcher.h"

#include "pubsub/subscription_replies.h"
#include "util/log.h"

namespace slotkv {
namespace {

constexpr Duration kMaxConfirmationDelay = 1s;
// About a millisecond. Only short iterations confirm the shard time, which writes may await.
constexpr size_t kMaxSliceWorkBytes = kMiB;
constexpr size_t kMaxQueuedMessageBytes = 32 * kMiB;

// By SubscriptionKind.
constexpr auto kMessageHeaders = std::to_array<std::string_view>(
    {"*3\r\n$7\r\nmessage\r\n", "*4\r\n$8\r\npmessage\r\n", "*3\r\n$8\r\nsmessage\r\n"});

}  // namespace

void MessageDispatcher::deliver_message(const PublishedMessage& message) {
  if (queued_messages_.empty() && slice_work_bytes_ < kMaxSliceWorkBytes &&
      !needs_several_slices(message)) [[likely]] {
    return deliver_to_topics(message);
  }
  if (queued_messages_.size() > kMaxQueuedMessageBytes &&
      !std::exchange(has_slice_overflowed_, true)) {
    log_warning("closing all pattern subscribers: queued_bytes={} of unmatched messages exceeds {}",
                queued_messages_.size(), kMaxQueuedMessageBytes);
    close_subscribers(/*requires_pattern=*/true);
  }
  encode_effect(make_message_effect(message), queued_messages_);
}

void MessageDispatcher::begin_slice() {
  slice_work_bytes_ = 0;
  has_slice_overflowed_ = false;
  if (queued_messages_.empty()) [[likely]] {
    return;
  }
  std::string_view effects = queued_messages_.get_view();
  for (Effect effect; !effects.empty() && slice_work_bytes_ < kMaxSliceWorkBytes;) {
    ByteReader reader(effects);
    SLOTKV_CHECK(decode_effect(reader, effect));
    if (deliver_queued_message(get_effect_message(effect))) {
      effects = reader.get_remaining();
    }
  }
  queued_messages_.consume_front(queued_messages_.size() - effects.size());
  if (queued_messages_.empty()) {
    queued_messages_ = {};
  }
}

bool MessageDispatcher::needs_several_slices(const PublishedMessage& message) const {
  return clients_.get_subscriptions().predict_matching_bytes(message) > kMaxSliceWorkBytes;
}

bool MessageDispatcher::deliver_queued_message(const PublishedMessage& message) {
  SubscriptionTable& subscriptions = clients_.get_subscriptions();
  if (!is_message_started_) {
    if (!needs_several_slices(message)) {
      deliver_to_topics(message);
      return true;
    }
    is_message_started_ = true;
    if (const Topic* topic =
            subscriptions.find_topic(SubscriptionKind::kChannel, message.channel)) {
      deliver_to_topic(*topic, message);
    }
    subscriptions.collect_candidate_patterns(message.channel);
  }
  while (is_message_started_ && slice_work_bytes_ < kMaxSliceWorkBytes) {
    const Topic* topic = subscriptions.take_candidate_pattern();
    is_message_started_ = topic != nullptr;
    if (topic != nullptr && topic->pattern.matches(message.channel)) {
      deliver_to_topic(*topic, message);
    }
    slice_work_bytes_ += SubscriptionTable::kEvaluationBytes + message.channel.size();
  }
  push_ = {};
  return !is_message_started_;
}

void MessageDispatcher::deliver_to_topics(const PublishedMessage& message) {
  const size_t pattern_count = clients_.get_subscriptions().visit_matching_topics(
      message, [&](const Topic& topic) { deliver_to_topic(topic, message); });
  slice_work_bytes_ += SubscriptionTable::compute_matching_bytes(pattern_count, message.channel);
  if (push_.capacity() > kMiB) {
    push_ = {};
  }
}

void MessageDispatcher::deliver_to_topic(const Topic& topic, const PublishedMessage& message) {
  push_.clear();
  push_.append(kMessageHeaders[static_cast<size_t>(topic.kind)]);
  ReplyWriter writer(push_, RespVersion::kResp2);
  if (topic.kind == SubscriptionKind::kPattern) {
    writer.write_bulk_string(topic.name);
  }
  writer.write_bulk_string(message.channel);
  writer.write_bulk_string(message.payload);
  for (const Subscription& subscription : topic.subscriptions) {
    ClientConnection& connection = clients_.get_connection(subscription.client_id);
    // The two protocols differ only in this byte.
    *push_.data() = connection.session.resp_version == RespVersion::kResp3 ? '>' : '*';
    write_push(connection, push_.get_view());
  }
  statistics_.delivered_message_count += topic.subscriber_count;
}

void MessageDispatcher::write_push(ClientConnection& connection, std::string_view push) {
  if (connection.session.is_closing || !clients_.admit_push(connection, push.size())) {
    return;
  }
  if (connection.held_replies.empty() && connection.forwarded_bytes == 0) [[likely]] {
    connection.output.append(push);
  } else {
    hold_push_(connection, push);
  }
  clients_.finish_push(connection);
}

void MessageDispatcher::end_slot_subscriptions(Slot slot) {
  const auto& shard_channels = clients_.get_subscriptions().get_shard_channels();
  while (shard_channels.contains(slot)) {
    const Topic& topic = shard_channels.at(slot).front();
    ClientConnection& connection = clients_.get_connection(topic.subscriptions.front().client_id);
    push_.clear();
    ReplyWriter writer(push_, connection.session.resp_version);
    end_subscription(connection.session.subscriber, SubscriptionKind::kShardChannel,
                     std::string(topic.name), writer);
    write_push(connection, push_.get_view());
  }
}

void MessageDispatcher::close_subscribers(bool requires_pattern, uint64_t min_filter_version) {
  if (!has_subscribers()) {
    return;
  }
  for (const ClientSummary& client : clients_.list_clients()) {
    const auto& subscriber = client.session->subscriber;
    if (subscriber != nullptr && client.session->subscribed_filter_version >= min_filter_version &&
        (!requires_pattern || subscriber->count_subscriptions(SubscriptionKind::kPattern) > 0)) {
      clients_.abort_connection(client.session->id);
    }
  }
}

MonotonicTime MessageDispatcher::confirm_subscriptions(uint64_t confirmed_version,
                                                       MonotonicTime now, bool can_time_out) {
  MonotonicTime next_deadline = MonotonicTime::max();
  std::erase_if(
      clients_.get_subscriptions().get_unconfirmed_clients(), [&](const UnconfirmedClient& client) {
        ClientConnection* connection = clients_.find_connection(client.id);
        if (connection == nullptr) {
          return true;
        }
        const MonotonicTime deadline =
            can_time_out ? client.subscribe_time + kMaxConfirmationDelay : MonotonicTime::max();
        if (connection->session.awaited_filter_version > confirmed_version && now < deadline) {
          next_deadline = std::min(next_deadline, deadline);
          return false;
        }
        connection->session.awaited_filter_version = 0;
        clients_.schedule_update(*connection);
        return true;
      });
  return next_deadline;
}

ExpiryConsumption MessageDispatcher::measure_expiry_consumption(bool includes_feeds) {
  constexpr size_t kBacklogBytes = 2 * kMiB;
  SubscriptionTable& subscriptions = clients_.get_subscriptions();
  std::string channel_buffer;
  ExpiryConsumption consumption = ExpiryConsumption::kNoSubscriber;
  const auto add_client = [&](ClientId id) {
    const ClientConnection& connection = clients_.get_connection(id);
    // A feed's backlog adds to that of its proxy's subscribers.
    const bool is_behind = connection.session.is_feed_behind || has_queued_messages() ||
                           connection.output_charge.get_bytes() >
                               (connection.session.is_feed ? kBacklogBytes / 4 : kBacklogBytes);
    consumption =
        std::max(consumption, is_behind ? ExpiryConsumption::kBehind : ExpiryConsumption::kCurrent);
  };
  // Without a key, it finds the subscribers that receive the events of all keys.
  const Effect event{.kind = EffectKind::kKeyEvent,
                     .index = static_cast<uint64_t>(KeyEvent::kExpired)};
  visit_effect_messages(event, kKeyspaceChannels | kKeyeventChannels | kExpiredEvents,
                        channel_buffer, [&](const PublishedMessage& message) {
                          subscriptions.visit_matching_topics(message, [&](const Topic& topic) {
                            for (const Subscription& subscription : topic.subscriptions) {
                              add_client(subscription.client_id);
                            }
                          });
                          for (const auto& [client_id, filter] : subscriptions.get_feeds()) {
                            if (includes_feeds && filter.may_match(message)) {
                              add_client(client_id);
                            }
                          }
                        });
  return consumption;
}

}  // namespace slotkv
