#pragma once

#include <functional>

#include "clients/client_table.h"
#include "pubsub/event_settings.h"

namespace slotkv {

// Writes messages to the subscribed connections of a node or a proxy.
class MessageDispatcher {
 public:
  // Outputs a push after the connection's pending replies.
  using PushHolder = std::function<void(ClientConnection& connection, std::string_view push)>;

  MessageDispatcher(ClientTable& clients, PubSubStatistics& statistics, PushHolder hold_push)
      : clients_(clients), statistics_(statistics), hold_push_(std::move(hold_push)) {}

  // None of these may be called while a request runs.

  // Queues `message` instead if pattern matching has used up the current slice.
  void deliver_message(const PublishedMessage& message);
  // Starts a slice, and delivers queued messages in it. Call in each iteration that has subscribers
  // or queued messages.
  void begin_slice();
  bool has_subscribers() const { return clients_.get_subscriptions().count_subscribers() > 0; }
  bool has_queued_messages() const { return !queued_messages_.empty(); }
  // Closes the connection instead if its output would exceed a limit.
  void write_push(ClientConnection& connection, std::string_view push);
  // Unsubscribes every client from the shard channels of `slot`, and tells it so.
  void end_slot_subscriptions(Slot slot);
  // Tells every subscriber that it has missed messages, or would.
  void close_subscribers(bool requires_pattern = false, uint64_t min_filter_version = 0);
  // Resumes the connections whose subscriptions the publishers know of, because they have
  // `confirmed_version` of the filter. Returns the time at which the next of the others times out.
  MonotonicTime confirm_subscriptions(uint64_t confirmed_version, MonotonicTime now,
                                      bool can_time_out = true);
  ExpiryConsumption measure_expiry_consumption(bool includes_feeds = false);

 private:
  bool needs_several_slices(const PublishedMessage& message) const;
  // Returns false if the next slice must continue with `message`.
  bool deliver_queued_message(const PublishedMessage& message);
  void deliver_to_topics(const PublishedMessage& message);
  void deliver_to_topic(const Topic& topic, const PublishedMessage& message);

  ClientTable& clients_;
  PubSubStatistics& statistics_;
  PushHolder hold_push_;
  ByteBuffer queued_messages_;  // Encoded as effects.
  size_t slice_work_bytes_ = 0;
  bool is_message_started_ = false;  // The table holds the first one's remaining patterns.
  bool has_slice_overflowed_ = false;
  ByteBuffer push_;  // Kept for its capacity.
};

}  // namespace slotkv
