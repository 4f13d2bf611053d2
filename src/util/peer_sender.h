#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "util/byte_size.h"
#include "util/endpoint.h"
#include "util/format_version.h"

namespace slotkv {

inline constexpr size_t kMaxPeerMessageBytes = kGiB;

// Selects the receiving state machine. Each channel has its own connection, so bulk data does not
// delay log replication.
enum class PeerChannel : uint8_t { kReplication, kSnapshot, kGossip, kTransfer, kPubSub };
inline constexpr size_t kPeerChannelCount = 5;

// Sends messages to other nodes. A message arrives whole or not at all, and may be delayed, lost,
// duplicated or reordered. Sending never blocks and never calls back into the sender.
class PeerSender {
 public:
  virtual ~PeerSender() = default;

  // Sends the concatenation of `parts`, which are copied, as one message.
  virtual void send_parts(const Endpoint& recipient, PeerChannel channel,
                          std::span<const std::string_view> parts) = 0;

  // The latest version that both this node and `peer` read. Unknown while they have no link.
  virtual std::optional<FormatVersion> find_peer_version(const Endpoint& /*peer*/) const {
    return kLatestFormatVersion;
  }

  // Whether replication messages to `peer` share packets with those of other nodes.
  virtual bool is_link_shared(const Endpoint& /*peer*/) const { return false; }

  void send_message(const Endpoint& recipient, PeerChannel channel, std::string_view message) {
    send_parts(recipient, channel, {&message, 1});
  }
};

}  // namespace slotkv
