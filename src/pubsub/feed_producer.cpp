#include "pubsub/feed_producer.h"

#include <algorithm>

#include "pubsub/prepare_markers.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kSessionTimeout = 5s;
// A response ends with the entry that reaches this, whether its messages match or not.
constexpr size_t kMaxScannedBytes = 512 * kKiB;
// A consumer counts as reading for this long after a request.
constexpr Duration kProgressTimeout = 1500ms;
// While a barrier awaits a prepare, a response follows within this time, so that the consumer does
// not take the member for failed.
constexpr Duration kMaxBarrierHoldDuration = 100ms;
// An entry of kMaxScannedBytes or more is large. One call copies about this much of such entries.
constexpr size_t kMaxCopiedLargeBytes = 8 * kMiB;
constexpr Duration kLargeEntryRetryDelay = 1ms;
constexpr size_t kCongestionBytes = 4 * kMiB;
// The history exceeds its limit by up to this factor for a consumer that is reading, because one
// entry can be larger than the limit.
constexpr size_t kMaxHistoryOverdraftFactor = 4;
constexpr uint64_t kElectionNumberMask = (uint64_t{1} << kElectionNumberBits) - 1;

// The table and the session each have a copy of `name`.
size_t compute_topic_bytes(SubscriptionKind kind, std::string_view name) {
  return SubscriptionTable::compute_subscription_bytes(kind, name) + name.size();
}

Duration get_hold_duration(const SubscriptionBarriers& barriers) {
  return barriers.awaits_prepare() ? kMaxBarrierHoldDuration : kMaxFeedHoldDuration;
}

}  // namespace

void FeedProducer::handle_request(const ConsumerAddress& address, FeedRequest request,
                                  MonotonicTime now) {
  Session& session = sessions_[address];
  const FeedRequestHeader& previous = session.request.header;
  if (previous.consumer_id != request.header.consumer_id) {
    clear_topics(session);
    session = {};
  } else if (request.header.number <= previous.number) {
    return;
  }
  if (request.filter) {
    session.filter = *std::exchange(request.filter, {});
    session.filter_version = request.header.filter_version;
  }
  session.response = FeedResponse{.header = request.header};
  if (session.filter_version != request.header.filter_version ||
      session.topic_version < request.topics.base_version) {
    session.response->status = FeedStatus::kUnregistered;
  } else {
    session.barriers.handle_request(request.barrier_time,
                                    request.header.scope == FeedScope::kRegistration
                                        ? request.barrier_time
                                        : request.subscribe_time,
                                    request.topics);
    if (address == ConsumerAddress{}) {  // This process has its own table.
      request.topics.counts.clear();
    }
    apply_topic_changes(session, request);
  }
  if (const std::optional<FeedCursor>& cursor = request.header.cursor;
      cursor && (cursor != previous.cursor || history_.count_bytes_after(cursor->index) == 0)) {
    session.progress_time = now;
  }
  request.topics = {};
  session.request = std::move(request);
  session.receive_time = next_wakeup_ = now;
  session.has_cursor = false;
  session.scanned_bytes = 0;
}

void FeedProducer::apply_topic_changes(Session& session, const FeedRequest& request) {
  const TopicChanges& changes = request.topics;
  // A consumer that comes from another member also reports the subscriptions that have started.
  const bool defers_increases =
      !session.barriers.is_empty() &&
      (changes.base_version != 0 || request.barrier_time == MonotonicTime{});
  if (changes.base_version == 0) {
    clear_topics(session);
  }
  session.topic_version = changes.version;
  for (const auto& [kind, name, subscriber_count] : changes.counts) {
    const auto [entry, is_new] = session.topic_counts.try_emplace({kind, std::string(name)}, 0);
    const size_t topic_bytes = compute_topic_bytes(kind, name);
    const bool is_refused =
        is_new && (counted_topic_bytes_ + topic_bytes > max_subscription_bytes_ ||
                   (kind == SubscriptionKind::kPattern && name.size() > kMaxPatternBytes));
    counted_topic_bytes_ += is_new ? topic_bytes : 0;
    const uint32_t new_count = is_refused ? 0 : subscriber_count;
    if (defers_increases && new_count > entry->second) {
      // Each count keeps the time of its first report, at whose barrier it is confirmed.
      DeferredCounts& times = session.deferred_counts[entry->first];
      const auto first_replaced = times.lower_bound(new_count);
      const MonotonicTime time =
          first_replaced != times.end() ? first_replaced->second : request.subscribe_time;
      times.erase(first_replaced, times.end());
      times.emplace(new_count, time);
      continue;
    }
    session.deferred_counts.erase(entry->first);
    subscriptions_.add_remote_subscribers(
        kind, name, int64_t{new_count} - std::exchange(entry->second, new_count));
    if (new_count == 0) {
      counted_topic_bytes_ -= topic_bytes;
      session.topic_counts.erase(entry);
    }
  }
}

void FeedProducer::clear_topics(Session& session) {
  session.deferred_counts.clear();
  for (const auto& [topic, subscriber_count] : std::exchange(session.topic_counts, {})) {
    const auto& [kind, name] = topic;
    subscriptions_.add_remote_subscribers(kind, name, -int64_t{subscriber_count});
    counted_topic_bytes_ -= compute_topic_bytes(kind, name);
  }
}

void FeedProducer::set_dependencies(FeedDependencies dependencies) {
  dependencies_ = std::move(dependencies);
  dependency_digest_ = KeyHasher(0).hash_bytes(encode_value(dependencies_));
}

void FeedProducer::serve_requests(const FeedEnvironment& environment,
                                  const ResponseSender& send_response,
                                  const std::function<bool(ClientId)>& is_closed) {
  const MonotonicTime now = environment.now;
  next_wakeup_ = MonotonicTime::max();
  copied_large_bytes_ = 0;
  congested_filters_.clear();
  proxy_progress_ = {};
  LogIndex evictable_index{UINT64_MAX};
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    auto& [address, session] = *entry;
    if ((!session.response && now >= session.receive_time + kSessionTimeout) ||
        (address.client_id && is_closed(address.client_id))) {
      clear_topics(session);
      entry = sessions_.erase(entry);
      continue;
    }
    ++entry;
    if (session.response && advance_response(address, session, environment)) {
      session.response->hold_duration = now - session.receive_time;
      send_response(address, *std::exchange(session.response, {}));
    }
    const bool is_reading = now < session.receive_time + kProgressTimeout;
    next_wakeup_ = std::min(
        next_wakeup_, session.receive_time + (session.response ? get_hold_duration(session.barriers)
                                              : is_reading     ? kProgressTimeout
                                                               : kSessionTimeout));
    const FeedRequestHeader& header = session.request.header;
    if (!header.cursor || header.scope == FeedScope::kRegistration) {
      continue;
    }
    const LogIndex read_index =
        (session.response ? session.response->cursor : *header.cursor).index;
    if (address.client_id) {
      proxy_progress_.add_process(session.request.consumption, read_index);
    }
    if (is_reading) {
      evictable_index = std::min(evictable_index, read_index);
    }
    // A consumer whose responses are lost repeats its request, which must not delay publishers.
    if (const MonotonicTime stall_time = session.progress_time + kProgressTimeout;
        now < stall_time && history_.count_bytes_after(read_index) >
                                std::min(kCongestionBytes, environment.max_history_bytes / 2)) {
      congested_filters_.push_back(session.filter);
      next_wakeup_ = std::min(next_wakeup_, stall_time);
    }
  }
  history_.evict_entries(environment.max_history_bytes, evictable_index);
  history_.set_max_bytes(kMaxHistoryOverdraftFactor * environment.max_history_bytes);
}

bool FeedProducer::advance_response(const ConsumerAddress& address, Session& session,
                                    const FeedEnvironment& environment) {
  const FeedRequest& request = session.request;
  FeedResponse& response = *session.response;
  const FeedCursor end_cursor = history_.get_end_cursor();
  if (response.status != FeedStatus::kOk) {
    return true;
  }
  if (request.header.shard_id != log_.get_shard_id() ||
      (request.header.cursor && request.header.cursor->epoch > end_cursor.epoch)) {
    response.status = FeedStatus::kUnavailable;
    return true;
  }
  advance_barriers(session, environment);
  if (environment.status != FeedStatus::kOk && environment.status != FeedStatus::kEnded) {
    response.status = environment.status;
    return true;
  }
  if (request.header.scope == FeedScope::kRegistration) {
    response.barrier_time = request.subscribe_time;
  } else {
    position_cursor(session, environment.may_reuse_indexes);
    // A consumer that waits still gets empty responses, so it does not turn to another member.
    scan_entries(session, [&] {
      if (copied_large_bytes_ < kMaxCopiedLargeBytes &&
          (!address.client_id || environment.has_output_capacity(address.client_id))) {
        return true;
      }
      next_wakeup_ = std::min(next_wakeup_, environment.now + kLargeEntryRetryDelay);
      return false;
    });
    response.barrier_time = session.barriers.find_barrier_time(response.cursor.index);
    if (const std::vector ids = session.barriers.list_skipped_prepares(response.barrier_time);
        !ids.empty()) [[unlikely]] {
      response.batches.push_back({response.cursor.index, {}, encode_skipped_prepares(ids)});
    }
    if (environment.status == FeedStatus::kEnded && response.cursor >= end_cursor) {
      response.status = FeedStatus::kEnded;
    }
  }
  const bool is_due =
      !request.may_hold ||
      environment.now >= session.receive_time + get_hold_duration(session.barriers) ||
      response.status == FeedStatus::kEnded || response.barrier_time > request.barrier_time ||
      response.has_gap || !response.batches.empty() || session.scanned_bytes >= kMaxScannedBytes ||
      (request.awaited_index != LogIndex{} && response.cursor.index >= request.awaited_index);
  response.dependency_digest = environment.may_reuse_indexes
                                   ? add_term_to_digest(request, response.cursor.index)
                                   : dependency_digest_;
  if (is_due && request.dependency_digest != response.dependency_digest) {
    response.dependencies = dependencies_;
  }
  return is_due;
}

// A consumer of any release returns the digest with the cursor, so its low bits can carry the
// election number of the cursor's entry. A member that is behind `cursor_index` repeats them.
uint64_t FeedProducer::add_term_to_digest(const FeedRequest& request, LogIndex cursor_index) const {
  const uint64_t term = cursor_index > history_.get_end_cursor().index
                            ? request.dependency_digest
                            : history_.find_term(cursor_index).value;
  return (dependency_digest_ & ~kElectionNumberMask) | (term & kElectionNumberMask);
}

// Starts at the request's cursor, and skips what the history lacks.
void FeedProducer::position_cursor(Session& session, bool may_reuse_indexes) {
  const FeedRequest& request = session.request;
  FeedResponse& response = *session.response;
  const FeedCursor end_cursor = history_.get_end_cursor();
  if (!std::exchange(session.has_cursor, true)) {
    response.cursor = request.header.cursor.value_or(FeedCursor{});
    response.has_gap = !request.header.cursor && !request.needs_whole_log;
  }
  const bool is_cursor_lost =
      may_reuse_indexes && request.header.cursor &&
      (history_.find_term(request.header.cursor->index).value & kElectionNumberMask) >
          (request.dependency_digest & kElectionNumberMask);
  if (response.has_gap || is_cursor_lost || response.cursor.epoch != end_cursor.epoch ||
      response.cursor.index < history_.get_start_index()) {
    response.has_gap = true;
    response.cursor = end_cursor;
  }
}

void FeedProducer::scan_entries(Session& session,
                                const std::function<bool()>& may_copy_large_entry) {
  FeedResponse& response = *session.response;
  FeedCursor end_cursor = history_.get_end_cursor();
  end_cursor.index = std::min(end_cursor.index, session.barriers.get_max_index());
  for (auto entry = history_.find_entry_after(response.cursor.index);
       entry != history_.get_entries().end() && entry->index <= end_cursor.index; ++entry) {
    if (session.scanned_bytes >= kMaxScannedBytes) {
      return;
    }
    ByteBuffer effects;
    std::string order_effects;
    const bool is_large = entry->effects.size() >= kMaxScannedBytes;
    bool is_deferred = false;
    const auto add_message = [&](const PublishedMessage& message) {
      if (is_deferred || !session.filter.may_match(message)) {
        return;
      }
      is_deferred = is_large && effects.empty() && !may_copy_large_entry();
      if (!is_deferred) {
        encode_effect(make_message_effect(message), effects);
      }
    };
    size_t marked_bytes = 0;  // Of `effects`, through the last removal of a prepare.
    visit_encoded_effects(entry->effects, [&](const Effect& effect, std::string_view encoded) {
      if (effect.kind == EffectKind::kMessageOrder) {
        order_effects += encoded;
      } else if (!effect.is_notification()) {
        if (effects.size() > marked_bytes) {
          effects.append(encoded);
          marked_bytes = effects.size();
        }
      } else if (is_in_scope(effect, session.request.header.scope)) {
        visit_effect_messages(effect, entry->event_flags, channel_buffer_, add_message);
      }
    });
    if (is_deferred) {
      return;
    }
    copied_large_bytes_ += is_large ? effects.size() : 0;
    // They come last, because a consumer of 0.4.0 stops at the first effect that it does not know.
    effects.append(order_effects);
    if (!effects.empty()) {
      response.batches.push_back(
          {entry->index, bound_proposal_age(*entry), std::string(effects.get_view())});
    }
    response.cursor.index = entry->index;
    session.scanned_bytes += sizeof(FeedHistory::Entry) + entry->effects.size();
  }
  response.cursor = std::max(response.cursor, end_cursor);
}

std::optional<Duration> FeedProducer::bound_proposal_age(const FeedHistory::Entry& entry) const {
  const std::optional<UnixTime> max_time =
      log_.get_serving_role() != ServingRole::kPrimary ? log_.compute_max_primary_time()
      : log_.is_time_confirmed()                       ? std::optional(log_.get_shard_time())
                                                       : std::nullopt;
  return max_time ? std::optional<Duration>(*max_time - entry.shard_time) : std::nullopt;
}

void FeedProducer::advance_barriers(Session& session, const FeedEnvironment& environment) {
  if (session.barriers.is_empty() && session.deferred_counts.empty()) [[likely]] {
    return;
  }
  const LogIndex state_index =
      log_.get_serving_role() == ServingRole::kPrimary
          ? log_.get_last_position().index + (environment.has_open_effects ? 1 : 0)
          : history_.get_end_cursor().index;
  session.barriers.advance_barriers(
      {log_, environment.transactions, state_index,
       [&](const PrepareRecord& prepare, const ChangedTopics& topics) {
         return may_notify_feed(prepare, session.request.header.scope, environment.event_flags,
                                [&](const PublishedMessage& message) {
                                  return session.filter.may_match(message) &&
                                         topics.may_match(message);
                                });
       }});
  const MonotonicTime started_time =
      std::max(session.barriers.get_started_time(), session.request.barrier_time);
  for (auto entry = session.deferred_counts.begin(); entry != session.deferred_counts.end();) {
    auto& [topic, times] = *entry;
    for (; !times.empty() && times.begin()->second <= started_time; times.erase(times.begin())) {
      const uint32_t new_count = times.begin()->first;
      const uint32_t old_count = std::exchange(session.topic_counts.at(topic), new_count);
      subscriptions_.add_remote_subscribers(topic.first, topic.second, new_count - old_count);
    }
    entry = times.empty() ? session.deferred_counts.erase(entry) : std::next(entry);
  }
}

MonotonicTime FeedProducer::get_local_started_time() const {
  const auto entry = sessions_.find({});
  return entry != sessions_.end() ? entry->second.barriers.get_started_time() : MonotonicTime{};
}

bool FeedProducer::is_congested(const PublishedMessage& message) const {
  return std::ranges::any_of(
      congested_filters_, [&](const ChannelFilter& filter) { return filter.may_match(message); });
}

}  // namespace slotkv
