#include "pubsub/feed_reader.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr Duration kMinResponseTimeout = 300ms;
constexpr Duration kMaxRoundTrip = 500ms;  // A longer sample may include a pause or a clock step.
// After each member has failed once.
constexpr Duration kRetryDelay = 50ms;
constexpr size_t kSkipRoundCount = 2;
// Only the primary's subscriber counts are used, so a reader returns to it at this interval.
constexpr Duration kPreferredMemberInterval = 2s;

}  // namespace

void FeedReader::set_members(std::vector<Endpoint> members) {
  const std::vector<Endpoint> old_members = std::exchange(source_.members, std::move(members));
  if (old_members.empty() || old_members.front() != source_.members.front() ||
      (member_index_ != 0 && (old_members != source_.members || is_first_member_disconnected_))) {
    select_member(0);
    retry_time_ = {};
  }
}

void FeedReader::select_member(size_t index) {
  member_index_ = index % source_.members.size();
  selection_time_ = context_.now;
  request_.reset();
  filter_version_ = topic_version_ = 0;
}

void FeedReader::record_failure(bool is_disconnected) {
  if (member_index_ == 0) {
    is_first_member_disconnected_ = is_disconnected;
  }
  select_member(member_index_ + 1);
  if (++failure_count_ % source_.members.size() == 0) {
    retry_time_ = context_.now + kRetryDelay;
  }
}

void FeedReader::handle_disconnect(const Endpoint& member) {
  if (request_ && member == source_.members[member_index_]) {
    record_failure(/*is_disconnected=*/true);
  }
}

// It applies once per request, so that an overloaded process still abandons a failed member.
void FeedReader::extend_deadline() {
  if (request_ && !std::exchange(request_->is_extended, true)) {
    request_->deadline = std::max(request_->deadline, context_.now + kMinResponseTimeout);
  }
}

bool FeedReader::withholds_subscriptions() const {
  return source_.scope != FeedScope::kRegistration &&
         context_.subscriptions.get_last_subscribe_time() > context_.released_time;
}

bool FeedReader::has_news() const {
  SubscriptionTable& subscriptions = context_.subscriptions;
  if (withholds_subscriptions()) {
    return !cursor_ || subscriptions.get_filter().get_version() != filter_version_;
  }
  // A registration with unstarted subscriptions is repeated only after another change.
  const bool awaits_start = source_.scope == FeedScope::kRegistration && topic_version_ != 0 &&
                            subscriptions.get_started_time() <= barrier_time_ &&
                            subscriptions.get_version() == listed_version_;
  return (!awaits_start && (subscriptions.get_last_subscribe_time() > barrier_time_ ||
                            subscriptions.get_version() != topic_version_)) ||
         subscriptions.get_filter().get_version() != filter_version_ ||
         context_.consumption != sent_consumption_;
}

MonotonicTime FeedReader::poll_member() {
  const MonotonicTime now = context_.now;
  if (request_ && now >= request_->deadline) {
    record_failure();
  }
  // A prompt request to another process is never replaced, so that frequent subscriptions cannot
  // starve the feed.
  const bool has_local_news = source_.members[member_index_] == Endpoint{} && request_ &&
                              !withholds_subscriptions() &&
                              request_->topic_version != context_.subscriptions.get_version();
  if (has_local_news || (request_ && !request_->is_prompt &&
                         (has_news() || awaited_index_ > request_->awaited_index))) {
    request_.reset();
  }
  if (!request_ && member_index_ != 0 && now >= selection_time_ + kPreferredMemberInterval) {
    select_member(0);
  }
  while (!request_ && now >= retry_time_) {
    send_request();
  }
  return request_ ? request_->deadline : retry_time_;
}

void FeedReader::send_request() {
  const MonotonicTime now = context_.now;
  SubscriptionTable& subscriptions = context_.subscriptions;
  const CountingFilter& filter = subscriptions.get_filter();
  const bool is_withholding = withholds_subscriptions();
  if (!is_withholding && (topic_version_ == 0 || !subscriptions.has_removals_after(std::max(
                                                     topic_version_, first_topic_version_)))) {
    topic_version_ = 0;
    first_topic_version_ = subscriptions.get_version();
  }
  FeedRequest request{
      .header = {context_.consumer_id, ++context_.request_count, now, source_.shard_id,
                 source_.scope, cursor_, filter.get_version()},
      .topics = is_withholding ? TopicChanges{topic_version_, topic_version_}
                               : subscriptions.list_changes_after(topic_version_),
      .needs_whole_log = context_.released_time >= open_time_,
      .barrier_time = barrier_time_,
      .awaited_index = cursor_ && cursor_->index < awaited_index_ ? awaited_index_ : LogIndex{},
      .dependency_digest = dependency_digest_,
      .consumption = context_.consumption};
  if (filter_version_ != filter.get_version()) {
    request.filter = filter.get_filter();
  }
  if (!request.needs_whole_log) {
    last_skipping_request_number_ = request.header.number;
  }
  const uint64_t listed_version = request.topics.version;
  // A barrier confirms subscriptions, so the member must have counted them.
  request.subscribe_time = !is_withholding && request.topics.version == subscriptions.get_version()
                               ? subscriptions.get_last_subscribe_time()
                               : barrier_time_;
  // A replica selects its own barriers, so the primary may count only the subscribers behind them.
  if (source_.scope == FeedScope::kRegistration) {
    subscriptions.omit_unstarted_subscribers(request.topics);
    request.subscribe_time = std::min(request.subscribe_time, subscriptions.get_started_time());
  }
  const bool is_prompt = has_news() || request.awaited_index != LogIndex{};
  request.may_hold = !has_news() || request.subscribe_time > barrier_time_;
  sent_consumption_ = context_.consumption;
  const Duration timeout = std::max(4 * round_trip_, kMinResponseTimeout);
  request_ = {request.header.number,
              now + timeout + (is_prompt ? 0s : kMaxFeedHoldDuration),
              request.topics.version,
              listed_version,
              is_prompt,
              awaited_index_};
  if (!context_.transport.send_request(source_.members[member_index_], request)) {
    record_failure(/*is_disconnected=*/true);
  }
}

bool FeedReader::accept_response(const FeedResponse& response) {
  const FeedRequestHeader& header = response.header;
  const bool is_awaited = request_ && request_->number == header.number;
  if (response.status != FeedStatus::kOk && response.status != FeedStatus::kEnded) {
    if (is_awaited) {
      response.status == FeedStatus::kUnregistered ? select_member(member_index_)
                                                   : record_failure();
    }
    return false;
  }
  // A late response counts too, so that a slow link makes progress and extends the timeout.
  const bool is_next =
      header.cursor == cursor_ &&
      header.filter_version >= std::max(context_.min_filter_version, accepted_filter_version_);
  if (is_awaited || is_next) {
    round_trip_ = std::clamp(context_.now - header.send_time - response.hold_duration,
                             round_trip_ / 2, kMaxRoundTrip);
  }
  // Subscriptions that were released since the request need the entries that this response skips.
  if (response.has_gap && !header.cursor && header.number <= last_skipping_request_number_ &&
      context_.released_time >= open_time_ && source_.scope != FeedScope::kRegistration) {
    if (is_awaited) {
      request_.reset();
    }
    return false;
  }
  // A member that has restarted or received a snapshot may lack entries that another still has.
  if (is_next && response.has_gap && cursor_ && cursor_->epoch == response.cursor.epoch &&
      skip_count_ < kSkipRoundCount * (source_.members.size() - 1)) {
    if (is_awaited) {
      ++skip_count_;
      record_failure();
    }
    return false;
  }
  if (is_awaited) {
    filter_version_ = header.filter_version;
    topic_version_ = request_->topic_version;
    listed_version_ = request_->listed_version;
    failure_count_ = 0;
  }
  if (is_awaited || (is_next && response.cursor != cursor_)) {
    request_.reset();
  }
  if (is_next) {
    cursor_ = response.cursor;
    skip_count_ = 0;
    barrier_time_ = std::max(barrier_time_, response.barrier_time);
    accepted_filter_version_ = header.filter_version;
    dependency_digest_ = response.dependencies ? response.dependency_digest : dependency_digest_;
  }
  return is_next;
}

}  // namespace slotkv
