#pragma once

#include <deque>
#include <string>

#include "proxy/node_link.h"
#include "pubsub/batch_dependencies.h"
#include "pubsub/feed_batch.h"
#include "pubsub/filter_advertiser.h"

namespace slotkv {

// One circuit that has sent PUBSUB FEED to a node. It queues the batches that arrive.
//
// A version of the filter is *promised* once a subscription that needs it is confirmed. A node that
// has an older one may omit messages. Its batches then cover no entries, and its replies say
// whether it has omitted an unlogged message since the promise.
class NodeFeed final : private CircuitReceiver {
 public:
  static constexpr LogPosition kNoStartPosition{Term{UINT64_MAX}, LogIndex{}};

  struct QueuedBatch {
    MessageOrigin origin;
    std::string effects;  // Empty if the batch only reports the node's position.
    MonotonicTime receive_time;
    LogPosition start_position;  // The feed has no gap between it and this batch.
    SharedDependencies dependencies;
  };

  // `has_input` is set whenever something arrives.
  NodeFeed(const ProxySettings& settings, const MonotonicTime& now, bool& has_input)
      : settings_(settings), now_(now), has_input_(has_input) {}
  NodeFeed(const NodeFeed&) = delete;
  NodeFeed& operator=(const NodeFeed&) = delete;
  ~NodeFeed() { close_feed(); }

  // Opens the circuit if necessary, and sends `filter` unless the node has it.
  void update_filter(NodeLink& link, const CountingFilter& filter);
  // The queued batches remain.
  void close_feed();
  // Zero unless the node sends the messages of that version of the filter.
  uint64_t get_confirmed_version() const { return confirmed_version_; }
  // Also counts a filter that was sent long ago to a node whose backlog delays the reply.
  uint64_t get_presumed_version() const;
  // The next update_filter sends that version, even if earlier requests are unanswered.
  void record_promise(uint64_t filter_version);
  // Makes the next update_filter ask for the node's position.
  void request_position() { needs_position_ = true; }
  // For how long the node has left a request unanswered.
  Duration get_reply_delay() const {
    return requests_.empty() ? Duration{}
                             : now_ - std::max(requests_.front().send_time, last_batch_time_);
  }
  // Whether, since the last call, unlogged messages may have been lost on a working link: they
  // came too late, or the node has closed the feed.
  bool take_loss_flag() { return std::exchange(has_lost_messages_, false); }
  // The first version of the filter that, since the last call, may have come too late for one.
  std::optional<uint64_t> take_first_late_version() {
    return std::exchange(first_late_version_, {});
  }
  bool is_version2() const { return confirmed_version_ != 0 && !is_version3_; }
  // Whether the node has sent all messages of its removed shard, and their batches were popped.
  bool has_ended() const { return has_received_end_ && batches_.empty(); }
  bool is_receiving() const {
    return confirmed_version_ != 0 && now_ - last_batch_time_ < kFilterConfirmationTimeout;
  }
  bool is_reply_overdue() const {
    return !requests_.empty() && now_ - requests_.front().send_time >= kFilterConfirmationTimeout;
  }
  // The latest logged batch or reply.
  const MessageOrigin& get_last_origin() const { return last_origin_; }
  // The queued and future batches have the messages of all entries after it.
  LogPosition get_start_position() const {
    const ShardId shard_id = (batches_.empty() ? last_origin_ : batches_.front().origin).shard_id;
    // Another shard may have reused the node's address.
    return std::max(
        batches_.empty() ? start_position_ : batches_.front().start_position,
        discarded_origin_.shard_id == shard_id ? discarded_origin_.position : LogPosition{});
  }
  // Whether the batches that the node sent through the entry at `position` have all been popped.
  bool has_passed(LogPosition position) const {
    if (batches_.empty()) {
      return position <= last_origin_.position;
    }
    const MessageOrigin& origin = batches_.front().origin;
    return origin.is_logged ? position < origin.position : position <= origin.position;
  }
  bool has_unlogged_batch_before(LogPosition position) const;
  // Unlogged messages that this node published before the entry at `position` would now be late.
  void mark_overtaken(LogPosition position) {
    overtaken_position_ = std::max(overtaken_position_, position);
  }
  // Whether the subscribers of `expired` need a lower rate. The next update_filter tells the node.
  bool is_behind() const { return is_behind_; }
  void set_behind(bool is_behind) { is_behind_ = is_behind && is_version3_; }
  MonotonicTime get_last_batch_time() const { return last_batch_time_; }

  const QueuedBatch* find_first_batch() const {
    return batches_.empty() ? nullptr : &batches_.front();
  }
  void pop_batch();
  // Removes a logged batch that has not been delivered.
  void discard_batch();
  size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct SentRequest {
    uint64_t filter_version = 0;
    MonotonicTime send_time;
    size_t credential_index = 0;
  };

  struct Promise {
    uint64_t filter_version = 0;
    MonotonicTime time;
  };

  bool is_pipelined_request_due() const;
  void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                           ReadPosition position) override;
  void handle_circuit_closed(bool is_clean) override;
  // Returns the size of the reply or batch at the start of `input`, or zero if it is incomplete.
  Result<size_t> receive_frame(std::string_view input);
  // Returns false once the node has refused every credential.
  bool receive_refusal();
  void receive_reply(std::string_view reply);
  void queue_batch(const FeedBatch& batch);
  bool is_overtaken() const { return last_origin_.position < overtaken_position_; }
  size_t count_credentials() const {
    return std::max<size_t>(settings_.common.credentials.size(), 1);
  }

  const ProxySettings& settings_;
  const MonotonicTime& now_;
  bool& has_input_;
  LinkCircuit* circuit_ = nullptr;
  size_t credential_index_ = 0;  // It advances until the node permits the command.
  size_t refusal_count_ = 0;     // Of credentials, since the last reply.
  // Of the last reply.
  LinkId link_id_;
  uint64_t unlogged_count_ = 0;
  bool has_lost_messages_ = false;
  std::optional<uint64_t> first_late_version_;
  LinkId opened_link_id_;
  MonotonicTime retry_time_;  // For another circuit on that link.
  uint64_t promised_version_ = 0;
  std::deque<Promise> promises_;  // Made while the circuit was open, and not confirmed by the node.
  uint64_t sent_version_ = 0;
  uint64_t confirmed_version_ = 0;
  bool needs_position_ = false;
  std::deque<SentRequest> requests_;  // Unanswered.
  bool is_version3_ = false;
  bool is_behind_ = false;
  bool was_behind_ = false;  // At the last request.
  MonotonicTime request_time_;
  LogPosition start_position_ = kNoStartPosition;  // Of the batches that arrive from now on.
  MessageOrigin discarded_origin_;
  LogPosition overtaken_position_;
  MessageOrigin last_origin_;
  SharedDependencies dependencies_;  // The last that the circuit has carried.
  bool has_received_end_ = false;
  ByteBuffer input_;
  MonotonicTime last_batch_time_;
  std::deque<QueuedBatch> batches_;
  size_t queued_bytes_ = 0;
};

}  // namespace slotkv
