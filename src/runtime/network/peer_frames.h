#pragma once

// The frames of a shared link, which carries the messages of all nodes of two servers. See
// docs/internals/formats.md. Nothing here performs I/O.

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "util/byte_buffer.h"
#include "util/peer_sender.h"

namespace slotkv {

// Identifies a node within one run of its server.
using PeerIndex = uint16_t;
inline constexpr PeerIndex kPeerIndexCount = UINT16_MAX;

// A larger message is fragmented, so that frames of other nodes can be sent between its parts.
inline constexpr size_t kMaxUnfragmentedBytes = kMiB + 64 * kKiB;
inline constexpr size_t kFragmentBytes = 256 * kKiB;

struct PeerPair {
  PeerIndex sender = 0;
  PeerIndex recipient = 0;

  friend auto operator<=>(const PeerPair&, const PeerPair&) = default;
};

struct AnnouncedNode {
  PeerIndex index = 0;
  Endpoint endpoint;

  bool is_valid() const { return index < kPeerIndexCount && !endpoint.host.empty(); }
};

// The first frame after the handshake.
struct ServerGreeting {
  uint64_t server_id = 0;   // Random for each run.
  uint64_t link_clock = 0;  // A Lamport clock, which orders the links between two servers.
  std::vector<AnnouncedNode> nodes;
};

struct NodeRemoval {
  PeerIndex index = 0;
};

using LinkControl = std::variant<ServerGreeting, AnnouncedNode, NodeRemoval>;

// Each of these is followed by a payload in the same frame.
std::array<char, 4> encode_message_header(PeerPair pair);
std::array<char, 16> encode_fragment_header(PeerPair pair, size_t message_bytes, size_t offset);
std::string encode_control_frame(const LinkControl& control);

// Receives the contents of a shared link's frames.
class SharedLinkHandler {
 public:
  virtual ~SharedLinkHandler() = default;

  // Precedes all other calls. Each of the greeting's nodes then gets handle_node_addition.
  virtual void handle_greeting(const ServerGreeting& greeting) = 0;
  virtual void handle_node_addition(const AnnouncedNode& node) = 0;
  virtual void handle_node_removal(const Endpoint& endpoint) = 0;
  virtual void handle_message(const Endpoint& sender, PeerIndex recipient,
                              std::string_view message) = 0;
  // A part of a message has arrived.
  virtual void handle_progress(const Endpoint& sender, PeerIndex recipient) = 0;
};

// Decodes the frames that arrive on one shared link, and tracks the nodes of the remote server.
class SharedLinkReader {
 public:
  // `frame` excludes its size, and is not empty. After an error the link must be closed.
  Status read_frame(std::string_view frame, SharedLinkHandler& handler);
  // Reports progress if `prefix`, the start of an incomplete frame, names a pair of nodes.
  void report_partial_frame(std::string_view prefix, SharedLinkHandler& handler) const;

  std::optional<PeerIndex> find_node_index(const Endpoint& endpoint) const;
  // Frees the incomplete messages for a node that has left this server.
  void discard_fragments(PeerIndex recipient);

 private:
  struct PartialMessage {
    size_t message_bytes = 0;
    ByteBuffer bytes;
  };

  Status read_control(std::string_view encoded, SharedLinkHandler& handler);
  Status read_fragment(std::string_view fragment, SharedLinkHandler& handler);
  Status add_node(const AnnouncedNode& node, SharedLinkHandler& handler);
  Result<const Endpoint*> get_sender(PeerIndex index) const;

  bool has_greeting_ = false;
  boost::unordered_flat_map<PeerIndex, Endpoint> nodes_;
  std::map<PeerPair, PartialMessage> partial_messages_;
};

}  // namespace slotkv
