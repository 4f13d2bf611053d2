#pragma once

#include <functional>

#include "clients/client_table.h"
#include "pubsub/event_settings.h"

namespace slotkv {

// Selects the receivers of a message by the times of their subscriptions.
struct MessageAudience {
  MonotonicTime max_receiver_time;
  // A later subscription through this time can neither receive nor miss it, and so is closed.
  MonotonicTime max_required_time;
};

// Writes messages to the subscribed connections of a node or a proxy.
class MessageDispatcher {
 public:
  // Outputs a push after the connection's pending replies.
  using PushHolder = std::function<void(ClientConnection& connection, std::string_view push)>;

  MessageDispatcher(ClientTable& clients, PubSubStatistics& statistics, PushHolder hold_push)
      : clients_(clients), statistics_(statistics), hold_push_(std::move(hold_push)) {}

  // None of these may be called while a request runs.

  // Queues `message` instead if pattern matching has used up the current slice.
  void deliver_message(const PublishedMessage& message, MessageAudience audience);
  // Starts a slice, and delivers queued messages in it. Call in each iteration that has subscribers
  // or queued messages.
  void begin_slice();
  bool has_subscribers() const { return clients_.get_subscriptions().count_subscribers() > 0; }
  bool has_queued_messages() const { return !queued_messages_.empty(); }
  // Closes the connection instead if its output would exceed a limit.
  void write_push(ClientConnection& connection, std::string_view push);
  // Unsubscribes every client from the shard channels of `slot`, and tells the selected ones so.
  void end_slot_subscriptions(Slot slot, const std::function<bool(ClientConnection&)>& needs_push);
  // Tells the selected subscribers that they have missed messages, or would. Returns their number.
  size_t close_subscribers(const std::function<bool(const Subscriber&)>& is_selected);
  // Confirms the client's oldest unconfirmed request of `kind`. A node sends that reply only once
  // the client has no later one.
  void confirm_request(ClientId id, ConfirmationKind kind);
  ExpiryConsumptions measure_expiry_consumption() {
    return {measure_consumption(KeyEvent::kExpired), measure_consumption(KeyEvent::kHexpired)};
  }

 private:
  ExpiryConsumption measure_consumption(KeyEvent expiry_event);
  bool needs_several_slices(const PublishedMessage& message) const;
  // Returns false if the next slice must continue with `message`.
  bool deliver_queued_message(const PublishedMessage& message, MessageAudience audience);
  void deliver_to_topics(const PublishedMessage& message, MessageAudience audience);
  void deliver_to_topic(const Topic& topic, const PublishedMessage& message,
                        MessageAudience audience);

  ClientTable& clients_;
  PubSubStatistics& statistics_;
  PushHolder hold_push_;
  ByteBuffer queued_messages_;  // Each is an encoded MessageAudience and effect.
  size_t slice_work_bytes_ = 0;
  bool is_message_started_ = false;  // The table holds the first one's remaining patterns.
  bool has_slice_overflowed_ = false;
  ByteBuffer push_;  // Kept for its capacity.
};

}  // namespace slotkv
