#pragma once

// The value of notify-keyspace-events, and the messages that it derives from an event.

#include <string>

#include "pubsub/message.h"
#include "storage/key_event.h"
#include "util/result.h"
#include "wal/log_entry.h"

namespace slotkv {

inline constexpr KeyEventFlags kKeyspaceChannels = 1 << 9;
inline constexpr KeyEventFlags kKeyeventChannels = 1 << 10;

// How the fastest subscriber of an expiry event keeps up. The maximum combines several processes.
enum class ExpiryConsumption : uint8_t { kNoSubscriber, kBehind, kCurrent };

// That of a process, for `expired` and for `hexpired`.
struct ExpiryConsumptions {
  ExpiryConsumption keys = ExpiryConsumption::kNoSubscriber;
  ExpiryConsumption fields = ExpiryConsumption::kNoSubscriber;

  bool contains(ExpiryConsumption value) const { return keys == value || fields == value; }
  bool is_valid() const { return std::max(keys, fields) <= ExpiryConsumption::kCurrent; }
  friend bool operator==(ExpiryConsumptions, ExpiryConsumptions) = default;
};

struct ExpiryProgress {
  ExpiryConsumption consumption = ExpiryConsumption::kNoSubscriber;
  LogIndex index;  // The process has read the log through it.

  friend auto operator<=>(const ExpiryProgress&, const ExpiryProgress&) = default;
};

// The fastest of several processes, for each of the two events.
struct FastestExpiryProgress {
  ExpiryProgress keys;
  ExpiryProgress fields;

  void add_process(ExpiryConsumptions consumptions, LogIndex index) {
    keys = std::max(keys, {consumptions.keys, index});
    fields = std::max(fields, {consumptions.fields, index});
  }
};

Result<KeyEventFlags> parse_event_flags(std::string_view text);
std::string format_event_flags(KeyEventFlags flags);

// Returns the classes of the events for which `flags` publishes anything.
inline KeyEventFlags get_published_classes(KeyEventFlags flags) {
  constexpr KeyEventFlags kClassesWithEvents = (kKeyspaceChannels - 1) | kStreamEvents;
  return (flags & (kKeyspaceChannels | kKeyeventChannels)) != 0 ? flags & kClassesWithEvents : 0;
}

// Calls `visitor` with each message that `flags` publishes for the notification `effect`.
// `channel_buffer` holds the name of an event's channel.
template <typename Visitor>
void visit_effect_messages(const Effect& effect, KeyEventFlags flags, std::string& channel_buffer,
                           const Visitor& visitor) {
  if (is_message_effect(effect)) {
    return visitor(get_effect_message(effect));
  }
  if (effect.kind != EffectKind::kKeyEvent) {
    return;
  }
  const KeyEventSpec& event = kKeyEventSpecs[effect.index];
  if ((flags & event.event_class) == 0) {
    return;
  }
  if ((flags & kKeyspaceChannels) != 0) {
    visitor(
        PublishedMessage{channel_buffer.assign("__keyspace@0__:").append(effect.key), event.name});
  }
  if ((flags & kKeyeventChannels) != 0) {
    visitor(
        PublishedMessage{channel_buffer.assign("__keyevent@0__:").append(event.name), effect.key});
  }
}

}  // namespace slotkv
