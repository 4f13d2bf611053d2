#include "transfer/shard_messenger.h"

#include <set>

#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kMaxQueuedBytes = 32 * kMiB;

}  // namespace

void ShardMessenger::send_to_primary(ShardId shard_id, TransferMessageBody body) {
  if (const auto primary = primaries_.find(shard_id); primary != primaries_.end()) {
    peers_.send_message(primary->second.endpoint, PeerChannel::kTransfer,
                        encode_message(shard_id, std::move(body)));
  }
}

void ShardMessenger::send_to_members(ShardId shard_id, TransferMessageBody body) {
  std::set<Endpoint> recipients;
  if (const auto primary = primaries_.find(shard_id); primary != primaries_.end()) {
    recipients.insert(primary->second.endpoint);
  }
  if (const ShardRecord* shard = cluster_map_.find_shard(shard_id)) {
    for (const NodeRecord& node : shard->nodes) {
      recipients.insert(node.address.get_peer_endpoint());
    }
  }
  const std::string_view message = encode_message(shard_id, std::move(body));
  for (const Endpoint& recipient : recipients) {
    peers_.send_message(recipient, PeerChannel::kTransfer, message);
  }
}

void ShardMessenger::enqueue_message(const Endpoint& sender, std::string_view bytes) {
  if (queued_bytes_ < kMaxQueuedBytes) {
    queue_.push_back({sender, std::string(bytes)});
    queued_bytes_ += sizeof(QueuedMessage) + bytes.size();
  }
}

std::optional<TransferMessage> ShardMessenger::dequeue_message() {
  dequeued_ = std::move(queue_.front());
  queue_.pop_front();
  queued_bytes_ -= sizeof(QueuedMessage) + dequeued_->bytes.size();

  std::optional<TransferMessage> message = decode_value<TransferMessage>(dequeued_->bytes);
  if (!message || message->recipient_shard_id != environment_.shard_id) {
    return std::nullopt;
  }
  KnownPrimary& primary = primaries_[message->sender.shard_id];
  if (message->sender.term >= primary.term) {
    primary = {message->sender.term, dequeued_->sender};
  }
  return message;
}

void ShardMessenger::release_buffers() {
  queue_.clear();
  queued_bytes_ = 0;
  dequeued_.reset();
  encoded_ = {};
}

std::string_view ShardMessenger::encode_message(ShardId shard_id, TransferMessageBody body) {
  const TransferSender sender{environment_.shard_id, environment_.primary_term,
                              environment_.shard_time};
  encoded_.clear();
  const TransferMessage message{sender, shard_id, std::move(body)};
  append_versioned_value(encoded_, message, select_format_version(message, kLatestFormatVersion));
  return encoded_.get_view();
}

}  // namespace slotkv
