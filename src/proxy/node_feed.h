#pragma once

#include <deque>
#include <string>

#include "proxy/node_link.h"
#include "pubsub/feed_batch.h"

namespace slotkv {

// One stream that has sent PUBSUB FEED to a node. It queues the batches that arrive.
class NodeFeed final : private StreamReceiver {
 public:
  struct QueuedBatch {
    MessageOrigin origin;
    std::string effects;
    MonotonicTime receive_time;
  };

  // `has_input` is set whenever something arrives.
  NodeFeed(const ProxySettings& settings, const MonotonicTime& now, bool& has_input)
      : settings_(settings), now_(now), has_input_(has_input) {}
  NodeFeed(const NodeFeed&) = delete;
  NodeFeed& operator=(const NodeFeed&) = delete;
  ~NodeFeed() { close_feed(); }

  // Opens the stream if necessary, and sends `filter` unless the node has it or has yet to answer.
  void update_filter(NodeLink& link, const CountingFilter& filter);
  // Zero unless the node sends the messages of that version of the filter.
  uint64_t get_confirmed_version() const { return confirmed_version_; }
  bool is_reading() const { return stream_ == nullptr || stream_->is_reading; }
  void set_reading(bool is_enabled);
  MonotonicTime get_last_batch_time() const { return last_batch_time_; }

  const QueuedBatch* find_first_batch() const {
    return batches_.empty() ? nullptr : &batches_.front();
  }
  void pop_batch();
  size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  void handle_stream_data(LinkStream& stream, std::string_view bytes,
                          ReadPosition position) override;
  void handle_stream_closed(bool is_clean) override;
  // Returns the size of the reply or batch at the start of `input`, or zero if it is incomplete.
  Result<size_t> receive_frame(std::string_view input);
  void close_feed();

  const ProxySettings& settings_;
  const MonotonicTime& now_;
  bool& has_input_;
  LinkStream* stream_ = nullptr;
  size_t credential_index_ = 0;  // It advances until the node permits the command.
  MonotonicTime retry_time_;
  uint64_t sent_version_ = 0;
  uint64_t confirmed_version_ = 0;
  ByteBuffer input_;
  MonotonicTime last_batch_time_;
  std::deque<QueuedBatch> batches_;
  size_t queued_bytes_ = 0;
};

}  // namespace slotkv
