#include "proxy/node_feed.h"

#include "proxy/resp_text.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kFeedRetryDelay = 100ms;
constexpr Duration kMinPositionRequestInterval = 4ms;
// A reply follows the backlog of the feed, but the node needs a new filter at once.
constexpr Duration kMinPipelinedRequestInterval = 100ms;
// To a silent node. Their filters fit into the window of the circuit.
constexpr size_t kMaxUnansweredRequestCount = 100;

}  // namespace

void NodeFeed::update_filter(NodeLink& link, const CountingFilter& filter) {
  if (circuit_ == nullptr && link.can_open_circuit() &&
      (now_ >= retry_time_ || link.get_id() != opened_link_id_)) {
    opened_link_id_ = link.get_id();
    circuit_ = &link.open_circuit(*this);
  }
  const bool is_position_due = (std::exchange(needs_position_, false) || is_overtaken()) &&
                               now_ - request_time_ >= kMinPositionRequestInterval;
  // A refusal also follows the backlog, while the link reports a denied credential at once.
  const bool has_new_filter =
      sent_version_ != filter.get_version() ||
      (!requests_.empty() && link.denies_reads(requests_.back().credential_index));
  const bool is_request_due = requests_.empty()
                                  ? has_new_filter || is_position_due || is_behind_ != was_behind_
                                  : has_new_filter && is_pipelined_request_due();
  if (circuit_ != nullptr && is_request_due) {
    request_time_ = now_;
    sent_version_ = filter.get_version();
    credential_index_ %= count_credentials();
    for (size_t count = 0; count < count_credentials() && link.denies_reads(credential_index_);
         ++count) {
      credential_index_ = (credential_index_ + 1) % count_credentials();
    }
    requests_.push_back({sent_version_, now_, credential_index_});
    was_behind_ = is_behind_;
    const std::string encoded_filter = encode_value(filter.get_filter());
    link.send_data(*circuit_, {.user_index = static_cast<uint16_t>(credential_index_)},
                   is_behind_ ? encode_command({"PUBSUB", "FEED", encoded_filter, "BEHIND"})
                              : encode_command({"PUBSUB", "FEED", encoded_filter}));
  }
}

bool NodeFeed::is_pipelined_request_due() const {
  return (is_receiving() || requests_.size() < kMaxUnansweredRequestCount) &&
         (sent_version_ < promised_version_ ||
          now_ - request_time_ >= kMinPipelinedRequestInterval);
}

void NodeFeed::record_promise(uint64_t filter_version) {
  if (std::exchange(promised_version_, filter_version) == filter_version ||
      filter_version <= confirmed_version_) {
    return;
  }
  start_position_ = kNoStartPosition;
  if (circuit_ != nullptr) {
    promises_.push_back({filter_version, now_});
  }
}

uint64_t NodeFeed::get_presumed_version() const {
  uint64_t version = confirmed_version_;
  for (const SentRequest& request : requests_) {
    if (is_receiving() && now_ - request.send_time >= kFilterConfirmationTimeout) {
      version = request.filter_version;
    }
  }
  return version;
}

bool NodeFeed::has_unlogged_batch_before(LogPosition position) const {
  const auto batch = std::ranges::find_if(batches_, [&](const QueuedBatch& queued) {
    return !queued.origin.is_logged || queued.origin.position >= position;
  });
  return batch != batches_.end() && batch->origin.position < position;
}

void NodeFeed::pop_batch() {
  queued_bytes_ -= sizeof(QueuedBatch) + batches_.front().effects.size();
  batches_.pop_front();
}

void NodeFeed::discard_batch() {
  discarded_origin_ = batches_.front().origin;
  pop_batch();
}

void NodeFeed::handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                                   ReadPosition /*position*/) {
  // The node may have announced its endpoint after the circuit was opened.
  if (!circuit.link.is_canonical()) [[unlikely]] {
    return close_feed();
  }
  has_input_ = true;
  input_.append(bytes);
  Result<size_t> frame_bytes = receive_frame(input_.get_view());
  for (; frame_bytes && *frame_bytes > 0; frame_bytes = receive_frame(input_.get_view())) {
    input_.consume_front(*frame_bytes);
  }
  if (!frame_bytes) {
    close_feed();
  } else if (input_.empty() && input_.capacity() > 2 * kCircuitWindowBytes) {
    input_ = {};
  }
}

Result<size_t> NodeFeed::receive_frame(std::string_view input) {
  const size_t line_bytes = input.find("\r\n");
  if (line_bytes == std::string_view::npos) {
    return 0;
  }
  if (requests_.empty() && input.front() != '$') {
    return Error{"the node has sent a reply without a request"};
  }
  if (input.front() == '+') {
    receive_reply(input.substr(1, line_bytes - 1));
    return line_bytes + 2;
  }
  if (input.front() == '-' && receive_refusal()) {
    return line_bytes + 2;
  }
  const std::optional<int64_t> size = parse_int64(input.substr(1, line_bytes - 1));
  if (input.front() != '$' || !size || *size < 0) {
    return Error{"the node has refused the feed"};
  }
  const size_t frame_bytes = line_bytes + 2 + *size + 2;
  last_batch_time_ = now_;
  if (input.size() < frame_bytes) {
    return 0;
  }
  const std::optional<FeedBatch> batch =
      decode_value<FeedBatch>(input.substr(line_bytes + 2, *size));
  if (!batch) {
    return Error{"the batch is malformed"};
  }
  if (SharedDependencies dependencies = decode_dependency_effect(batch->effects)) {
    dependencies_ = std::move(dependencies);
  }
  if (batch->is_end()) {
    has_received_end_ = true;
    queue_batch({.origin = batch->origin});
  } else if (batch->is_restart()) {
    if (start_position_ != kNoStartPosition) {
      start_position_ = batch->origin.position;
    }
    queue_batch({{batch->origin.shard_id, batch->origin.position, /*is_logged=*/true}});
  } else if (batch->origin.is_logged || !is_overtaken() ||
             overtaken_position_ <= batch->origin.position) {
    queue_batch(*batch);
  } else {
    has_lost_messages_ = true;
    overtaken_position_ = {};  // Later subscribers have not received the overtaking messages.
  }
  return frame_bytes;
}

// The node continues with the previous filter while the next credential is tried.
bool NodeFeed::receive_refusal() {
  if (requests_.front().credential_index == credential_index_) {
    ++refusal_count_;
    ++credential_index_;
    sent_version_ = 0;
  }
  requests_.pop_front();
  return refusal_count_ < count_credentials();
}

void NodeFeed::receive_reply(std::string_view reply) {
  const uint64_t version = requests_.front().filter_version;
  requests_.pop_front();
  refusal_count_ = 0;
  // A node of format version 2 reports nothing.
  const std::optional<FeedReply> fields = parse_feed_reply(reply);
  is_version3_ = fields.has_value();
  const auto [origin, unlogged_count, omission_age] = fields.value_or(FeedReply{});
  const bool is_same_link =
      std::exchange(link_id_, circuit_->link.get_id()) == circuit_->link.get_id();
  const bool has_published = std::exchange(unlogged_count_, unlogged_count) != unlogged_count;
  has_lost_messages_ |= confirmed_version_ == 0 && is_same_link && (has_published || !fields);
  if (!promises_.empty() &&
      (!fields || (omission_age && *omission_age <= now_ - promises_.front().time))) {
    first_late_version_ = first_late_version_.value_or(confirmed_version_ + 1);
  }
  while (!promises_.empty() && promises_.front().filter_version <= version) {
    promises_.pop_front();
  }
  const bool has_new_filter = std::exchange(confirmed_version_, version) != version;
  if (has_new_filter && version >= promised_version_) {
    start_position_ = std::min(start_position_, origin.position);
  }
  has_received_end_ &= origin.shard_id == last_origin_.shard_id;
  if (origin.shard_id) {
    queue_batch({.origin = origin});
  }
}

void NodeFeed::queue_batch(const FeedBatch& batch) {
  if (batch.origin.is_logged) {
    last_origin_ = batch.origin;
  }
  batches_.push_back({batch.origin, std::string(batch.effects), now_, start_position_,
                      batch.effects.empty() ? nullptr : dependencies_});
  queued_bytes_ += sizeof(QueuedBatch) + batch.effects.size();
}

void NodeFeed::handle_circuit_closed(bool /*is_clean*/) {
  has_input_ = true;
  circuit_ = nullptr;
  sent_version_ = confirmed_version_ = 0;
  requests_.clear();
  promises_.clear();
  is_version3_ = is_behind_ = false;
  refusal_count_ = 0;
  start_position_ = kNoStartPosition;
  overtaken_position_ = {};
  dependencies_.reset();
  retry_time_ = now_ + kFeedRetryDelay;
  input_ = {};
}

void NodeFeed::close_feed() {
  if (circuit_ != nullptr) {
    circuit_->link.close_circuit(*circuit_);
    handle_circuit_closed(/*is_clean=*/true);
  }
}

}  // namespace slotkv
