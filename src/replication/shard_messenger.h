#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "replication/local_log.h"
#include "replication/messages.h"
#include "util/peer_sender.h"

namespace slotkv {

// The sender or recipient of a message.
struct ShardPeer {
  NodeId id;
  Endpoint endpoint;
  IncarnationId incarnation;  // Zero if unknown.
};

// Encodes and sends this node's messages, under the identity and the term that `log` holds.
class ShardMessenger {
 public:
  ShardMessenger(const LocalLog& log, PeerSender& peers, NodeAddress address,
                 IncarnationId incarnation)
      : log_(log), peers_(peers), address_(std::move(address)), incarnation_(incarnation) {}

  IncarnationId get_incarnation() const { return incarnation_; }
  void set_incarnation(IncarnationId incarnation) { incarnation_ = incarnation; }
  // The epoch under which this process votes, or is about to. Without one it only probes, under the
  // latest epoch of its address.
  void set_held_epoch(std::optional<AddressEpoch> epoch) { held_epoch_ = epoch; }
  bool holds_epoch() const { return held_epoch_.has_value(); }
  // Whether another process of this member has claimed a later epoch.
  bool is_displaced() const { return held_epoch_ && *held_epoch_ != log_.get_address_epoch(); }
  ExchangeId allocate_exchange_id() { return ++last_exchange_id_; }
  // The version of the messages for `peer`: the shard's, or a later one that both nodes read.
  FormatVersion get_message_version(const Endpoint& peer) const;
  bool is_link_shared(const ShardPeer& peer) const { return peers_.is_link_shared(peer.endpoint); }

  void send_message(const ShardPeer& recipient, const ReplicationBody& body,
                    std::string_view chunk_data = {});
  // Sends `body` followed by the entries in (`previous`, `last`].
  void send_entries(const ShardPeer& recipient, const ReplicationBody& body, LogIndex previous,
                    LogIndex last);

 private:
  AddressEpoch get_address_epoch() const;
  std::string_view encode_message(const ShardPeer& recipient, const ReplicationBody& body);
  void send_parts(const ShardPeer& recipient, const ReplicationBody& body);

  const LocalLog& log_;
  PeerSender& peers_;
  NodeAddress address_;
  IncarnationId incarnation_;
  std::optional<AddressEpoch> held_epoch_;
  ExchangeId last_exchange_id_;
  ByteBuffer encoded_message_;
  std::vector<std::string_view> message_parts_;
};

}  // namespace slotkv
