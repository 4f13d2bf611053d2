#include "proxy/node_feed.h"

#include "proxy/resp_text.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kFeedRetryDelay = 100ms;

}  // namespace

void NodeFeed::update_filter(NodeLink& link, const CountingFilter& filter) {
  if (stream_ == nullptr && link.is_usable() && now_ >= retry_time_) {
    stream_ = &link.open_stream(*this);
  }
  if (stream_ != nullptr && sent_version_ == confirmed_version_ &&
      sent_version_ != filter.get_version()) {
    sent_version_ = filter.get_version();
    credential_index_ %= std::max<size_t>(settings_.common.credentials.size(), 1);
    link.send_data(*stream_, {.user_index = static_cast<uint16_t>(credential_index_)},
                   encode_command({"PUBSUB", "FEED", encode_value(filter.get_filter())}));
  }
}

void NodeFeed::set_reading(bool is_enabled) {
  if (stream_ != nullptr) {
    stream_->link.set_stream_reading(*stream_, is_enabled);
    last_batch_time_ = now_;
  }
}

void NodeFeed::pop_batch() {
  queued_bytes_ -= sizeof(QueuedBatch) + batches_.front().effects.size();
  batches_.pop_front();
}

void NodeFeed::handle_stream_data(LinkStream& /*stream*/, std::string_view bytes,
                                  ReadPosition /*position*/) {
  has_input_ = true;
  input_.append(bytes);
  Result<size_t> frame_bytes = receive_frame(input_.get_view());
  for (; frame_bytes && *frame_bytes > 0; frame_bytes = receive_frame(input_.get_view())) {
    input_.consume_front(*frame_bytes);
  }
  if (!frame_bytes) {
    close_feed();
    credential_index_ =
        (credential_index_ + 1) % std::max<size_t>(settings_.common.credentials.size(), 1);
    retry_time_ = credential_index_ == 0 ? retry_time_ : now_;
  } else if (input_.empty() && input_.capacity() > 2 * kStreamWindowBytes) {
    input_ = {};
  }
}

Result<size_t> NodeFeed::receive_frame(std::string_view input) {
  const size_t line_bytes = input.find("\r\n");
  if (line_bytes == std::string_view::npos) {
    return 0;
  }
  if (input.front() == '+') {
    confirmed_version_ = sent_version_;
    return line_bytes + 2;
  }
  const std::optional<int64_t> size = parse_int64(input.substr(1, line_bytes - 1));
  if (input.front() != '$' || !size || *size < 0) {
    return Error{"the node has refused the feed"};
  }
  const size_t frame_bytes = line_bytes + 2 + *size + 2;
  if (input.size() < frame_bytes) {
    return 0;
  }
  const std::optional<FeedBatch> batch =
      decode_value<FeedBatch>(input.substr(line_bytes + 2, *size));
  if (!batch) {
    return Error{"the batch is malformed"};
  }
  last_batch_time_ = now_;
  batches_.push_back({batch->origin, std::string(batch->effects), now_});
  queued_bytes_ += sizeof(QueuedBatch) + batch->effects.size();
  return frame_bytes;
}

void NodeFeed::handle_stream_closed(bool /*is_clean*/) {
  has_input_ = true;
  stream_ = nullptr;
  sent_version_ = confirmed_version_ = 0;
  retry_time_ = now_ + kFeedRetryDelay;
  input_ = {};
}

void NodeFeed::close_feed() {
  if (stream_ != nullptr) {
    stream_->link.close_stream(*stream_);
    handle_stream_closed(/*is_clean=*/true);
  }
}

}  // namespace slotkv
