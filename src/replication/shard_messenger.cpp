#include "replication/shard_messenger.h"

#include <algorithm>

namespace slotkv {

FormatVersion ShardMessenger::get_message_version(const Endpoint& peer) const {
  const FormatVersion shard_version =
      std::max(log_.get_latest_membership().format_version, kMinPeerFormatVersion);
  return shard_version == kLatestFormatVersion
             ? shard_version
             : std::max(shard_version, peers_.find_peer_version(peer).value_or(shard_version));
}

void ShardMessenger::send_message(const ShardPeer& recipient, const ReplicationBody& body,
                                  std::string_view chunk_data) {
  message_parts_.resize(1);
  if (!chunk_data.empty()) {
    message_parts_.push_back(chunk_data);
  }
  send_parts(recipient, body);
}

void ShardMessenger::send_entries(const ShardPeer& recipient, const ReplicationBody& body,
                                  LogIndex previous, LogIndex last) {
  message_parts_.resize(1);
  for (LogIndex index = previous + 1; index <= last; ++index) {
    message_parts_.push_back(log_.get_entries().get_entry(index).get_encoded());
  }
  send_parts(recipient, body);
}

// An epoch belongs to one address, so no process may send another's.
AddressEpoch ShardMessenger::get_address_epoch() const {
  if (held_epoch_) [[likely]] {
    return *held_epoch_;
  }
  const MemberAddress* moved = log_.get_addresses().find_member(log_.get_node_id());
  return moved != nullptr && moved->address == address_ ? moved->epoch : AddressEpoch{};
}

std::string_view ShardMessenger::encode_message(const ShardPeer& recipient,
                                                const ReplicationBody& body) {
  const ReplicationHeader header{
      .shard_id = log_.get_hard_state().shard_id,
      .sender_id = log_.get_node_id(),
      .recipient_id = recipient.id,
      .sender_incarnation = incarnation_,
      .recipient_incarnation = recipient.incarnation,
      .term = log_.find_term_before_unstored_epoch().value_or(log_.get_term())};
  encoded_message_.clear();
  encode_replication_message(header, body, get_message_version(recipient.endpoint),
                             encoded_message_, get_address_epoch());
  return encoded_message_.get_view();
}

void ShardMessenger::send_parts(const ShardPeer& recipient, const ReplicationBody& body) {
  // These two say nothing about this node's term or log, and keep its reports of the others
  // current.
  if (log_.find_term_before_unstored_epoch() && !std::holds_alternative<ProbeRequest>(body) &&
      !std::holds_alternative<AddressNotice>(body)) [[unlikely]] {
    return;
  }
  message_parts_.front() = encode_message(recipient, body);
  const bool is_snapshot =
      std::holds_alternative<SnapshotChunk>(body) || std::holds_alternative<SnapshotReply>(body);
  peers_.send_parts(recipient.endpoint,
                    is_snapshot ? PeerChannel::kSnapshot : PeerChannel::kReplication,
                    message_parts_);
}

}  // namespace slotkv
