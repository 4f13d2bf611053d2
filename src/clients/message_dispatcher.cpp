#include "clients/message_dispatcher.h"

#include "pubsub/subscription_replies.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// About 250 us. Only short iterations confirm the shard time, which writes may await.
constexpr size_t kMaxSliceWorkBytes = 256 * kKiB;
constexpr size_t kMaxQueuedMessageBytes = 32 * kMiB;

// By SubscriptionKind.
constexpr auto kMessageHeaders = std::to_array<std::string_view>(
    {"*3\r\n$7\r\nmessage\r\n", "*4\r\n$8\r\npmessage\r\n", "*3\r\n$8\r\nsmessage\r\n"});

}  // namespace

void MessageDispatcher::deliver_message(const PublishedMessage& message, MessageAudience audience) {
  if (queued_messages_.empty() && slice_work_bytes_ < kMaxSliceWorkBytes &&
      !needs_several_slices(message)) [[likely]] {
    return deliver_to_topics(message, audience);
  }
  if (queued_messages_.size() > kMaxQueuedMessageBytes &&
      !std::exchange(has_slice_overflowed_, true)) {
    log_warning("closing all pattern subscribers: queued_bytes={} of unmatched messages exceeds {}",
                queued_messages_.size(), kMaxQueuedMessageBytes);
    close_subscribers([](const Subscriber& subscriber) {
      return subscriber.count_subscriptions(SubscriptionKind::kPattern) > 0;
    });
  }
  append_value(queued_messages_, audience, kLatestFormatVersion);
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
    MessageAudience audience;
    read_value(reader, audience, kLatestFormatVersion);
    SLOTKV_CHECK(decode_effect(reader, effect));
    if (deliver_queued_message(get_effect_message(effect), audience)) {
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

bool MessageDispatcher::deliver_queued_message(const PublishedMessage& message,
                                               MessageAudience audience) {
  SubscriptionTable& subscriptions = clients_.get_subscriptions();
  if (!is_message_started_) {
    if (!needs_several_slices(message)) {
      deliver_to_topics(message, audience);
      return true;
    }
    is_message_started_ = true;
    if (const Topic* topic =
            subscriptions.find_topic(SubscriptionKind::kChannel, message.channel)) {
      deliver_to_topic(*topic, message, audience);
    }
    subscriptions.collect_candidate_patterns(message.channel);
  }
  while (is_message_started_ && slice_work_bytes_ < kMaxSliceWorkBytes) {
    const Topic* topic = subscriptions.take_candidate_pattern();
    is_message_started_ = topic != nullptr;
    if (topic != nullptr && topic->pattern.matches(message.channel)) {
      deliver_to_topic(*topic, message, audience);
    }
    slice_work_bytes_ += SubscriptionTable::kEvaluationBytes + message.channel.size();
  }
  push_ = {};
  return !is_message_started_;
}

void MessageDispatcher::deliver_to_topics(const PublishedMessage& message,
                                          MessageAudience audience) {
  const size_t pattern_count = clients_.get_subscriptions().visit_matching_topics(
      message, [&](const Topic& topic) { deliver_to_topic(topic, message, audience); });
  slice_work_bytes_ += SubscriptionTable::compute_matching_bytes(pattern_count, message.channel);
  if (push_.capacity() > kMiB) {
    push_ = {};
  }
}

void MessageDispatcher::deliver_to_topic(const Topic& topic, const PublishedMessage& message,
                                         MessageAudience audience) {
  push_.clear();
  push_.append(kMessageHeaders[static_cast<size_t>(topic.kind)]);
  ReplyWriter writer(push_, RespVersion::kResp2);
  if (topic.kind == SubscriptionKind::kPattern) {
    writer.write_bulk_string(topic.name);
  }
  writer.write_bulk_string(message.channel);
  writer.write_bulk_string(message.payload);
  for (const Subscription& subscription : topic.subscriptions) {
    if (subscription.subscribe_time > audience.max_receiver_time) [[unlikely]] {
      if (subscription.subscribe_time <= audience.max_required_time) {
        clients_.abort_connection(subscription.client_id);
      }
      continue;
    }
    ++statistics_.delivered_message_count;
    ClientConnection& connection = clients_.get_connection(subscription.client_id);
    // The two protocols differ only in this byte.
    *push_.data() = connection.session.resp_version == RespVersion::kResp3 ? '>' : '*';
    write_push(connection, push_.get_view());
  }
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

void MessageDispatcher::end_slot_subscriptions(
    Slot slot, const std::function<bool(ClientConnection&)>& needs_push) {
  const auto& shard_channels = clients_.get_subscriptions().get_shard_channels();
  while (shard_channels.contains(slot)) {
    const Topic& topic = shard_channels.at(slot).front();
    ClientConnection& connection = clients_.get_connection(topic.subscriptions.front().client_id);
    push_.clear();
    ReplyWriter writer(push_, connection.session.resp_version);
    end_subscription(connection.session.subscriber, SubscriptionKind::kShardChannel,
                     std::string(topic.name), writer);
    if (needs_push(connection)) {
      write_push(connection, push_.get_view());
    }
  }
}

size_t MessageDispatcher::close_subscribers(
    const std::function<bool(const Subscriber&)>& is_selected) {
  size_t closed_count = 0;
  for (const ClientSummary& client :
       has_subscribers() ? clients_.list_clients() : std::vector<ClientSummary>()) {
    if (client.session->subscriber != nullptr && is_selected(*client.session->subscriber)) {
      // An idle connection still gets the messages of this iteration.
      ClientConnection& connection = clients_.get_connection(client.session->id);
      if (connection.input.empty() && connection.held_replies.empty() &&
          !connection.is_socket_full && !connection.session.is_output_held() &&
          connection.output.size() <= kSmallBufferBytes) {
        connection.session.is_closing = true;
        clients_.schedule_update(connection);
      } else {
        clients_.abort_connection(client.session->id);
      }
      ++closed_count;
    }
  }
  return closed_count;
}

void MessageDispatcher::confirm_request(ClientId id, ConfirmationKind kind) {
  ClientConnection* connection = clients_.find_connection(id);
  if (connection == nullptr) {
    return;
  }
  --connection->session.unconfirmed_request_count;
  std::list<UnconfirmedReply>& replies = connection->unconfirmed_replies;
  if (const auto reply = std::ranges::find(replies, kind, &UnconfirmedReply::kind);
      reply != replies.end()) {
    replies.erase(reply);
  }
  // No send wakes a proxy's client whose reply was suppressed.
  if (connection->wait.reason == WaitReason::kOutput && !connection->session.is_closing) {
    clients_.wake_connection(*connection);
  }
  clients_.schedule_update(*connection);
}

ExpiryConsumption MessageDispatcher::measure_consumption(KeyEvent expiry_event) {
  constexpr size_t kBacklogBytes = 2 * kMiB;
  SubscriptionTable& subscriptions = clients_.get_subscriptions();
  std::string channel_buffer;
  ExpiryConsumption consumption = ExpiryConsumption::kNoSubscriber;
  const auto add_client = [&](ClientId id) {
    const ClientConnection& connection = clients_.get_connection(id);
    const bool is_behind =
        has_queued_messages() || connection.output_charge.get_bytes() > kBacklogBytes;
    consumption =
        std::max(consumption, is_behind ? ExpiryConsumption::kBehind : ExpiryConsumption::kCurrent);
  };
  // Without a key, it finds the subscribers that receive the events of all keys.
  const Effect event{.kind = EffectKind::kKeyEvent, .index = static_cast<uint64_t>(expiry_event)};
  visit_effect_messages(event, kKeyspaceChannels | kKeyeventChannels | kExpiredEvents,
                        channel_buffer, [&](const PublishedMessage& message) {
                          subscriptions.visit_matching_topics(message, [&](const Topic& topic) {
                            for (const Subscription& subscription : topic.subscriptions) {
                              add_client(subscription.client_id);
                            }
                          });
                        });
  return consumption;
}

}  // namespace slotkv
