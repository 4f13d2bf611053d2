#include "runtime/network/peer_frames.h"

#include "util/serialization.h"

namespace slotkv {
namespace {

// Frames other than whole messages have this in place of a sender, and their kind in place of a
// recipient.
constexpr PeerIndex kNoSender = kPeerIndexCount;
constexpr PeerIndex kControlKind = 0;
constexpr PeerIndex kFragmentKind = 1;

PeerPair read_pair(ByteReader& reader) {
  return {reader.read_fixed<PeerIndex>(), reader.read_fixed<PeerIndex>()};
}

void store_pair(char* destination, PeerPair pair) {
  store_fixed(destination, pair.sender);
  store_fixed(destination + sizeof(PeerIndex), pair.recipient);
}

}  // namespace

std::array<char, 4> encode_message_header(PeerPair pair) {
  std::array<char, 4> header{};
  store_pair(header.data(), pair);
  return header;
}

std::array<char, 16> encode_fragment_header(PeerPair pair, size_t message_bytes, size_t offset) {
  std::array<char, 16> header{};
  store_pair(header.data(), {kNoSender, kFragmentKind});
  store_pair(&header[4], pair);
  store_fixed(&header[8], static_cast<uint32_t>(message_bytes));
  store_fixed(&header[12], static_cast<uint32_t>(offset));
  return header;
}

std::string encode_control_frame(const LinkControl& control) {
  const std::array<char, 4> header = encode_message_header({kNoSender, kControlKind});
  return std::string(header.data(), header.size()) + encode_value(control);
}

Status SharedLinkReader::read_frame(std::string_view frame, SharedLinkHandler& handler) {
  ByteReader reader(frame);
  const PeerPair pair = read_pair(reader);
  if (reader.has_failed()) [[unlikely]] {
    return make_error("frame_bytes={} is less than a frame header", frame.size());
  }
  if (pair.sender != kNoSender) [[likely]] {
    SLOTKV_ASSIGN_OR_RETURN(const Endpoint* sender, get_sender(pair.sender));
    handler.handle_message(*sender, pair.recipient, reader.get_remaining());
    return {};
  }
  switch (pair.recipient) {
    case kControlKind:
      return read_control(reader.get_remaining(), handler);
    case kFragmentKind:
      return read_fragment(reader.get_remaining(), handler);
    default:
      return make_error("frame_kind={} is unknown", pair.recipient);
  }
}

void SharedLinkReader::report_partial_frame(std::string_view prefix,
                                            SharedLinkHandler& handler) const {
  ByteReader reader(prefix);
  PeerPair pair = read_pair(reader);
  if (pair == PeerPair{kNoSender, kFragmentKind}) {
    pair = read_pair(reader);
  }
  if (const auto sender = nodes_.find(pair.sender);
      !reader.has_failed() && sender != nodes_.end()) {
    handler.handle_progress(sender->second, pair.recipient);
  }
}

std::optional<PeerIndex> SharedLinkReader::find_node_index(const Endpoint& endpoint) const {
  const auto node =
      std::ranges::find_if(nodes_, [&](const auto& entry) { return entry.second == endpoint; });
  return node == nodes_.end() ? std::nullopt : std::optional(node->first);
}

void SharedLinkReader::discard_fragments(PeerIndex recipient) {
  std::erase_if(partial_messages_,
                [&](const auto& entry) { return entry.first.recipient == recipient; });
}

Status SharedLinkReader::read_control(std::string_view encoded, SharedLinkHandler& handler) {
  const std::optional<LinkControl> control = decode_value<LinkControl>(encoded);
  if (!control) {
    return make_error("a control frame with payload_bytes={} is invalid", encoded.size());
  }
  const auto* greeting = std::get_if<ServerGreeting>(&*control);
  if (std::exchange(has_greeting_, true) == (greeting != nullptr)) {
    return make_error("the first frame, and no other, must be a greeting");
  }
  if (greeting != nullptr) {
    handler.handle_greeting(*greeting);
    for (const AnnouncedNode& node : greeting->nodes) {
      SLOTKV_RETURN_IF_ERROR(add_node(node, handler));
    }
    return {};
  }
  if (const auto* node = std::get_if<AnnouncedNode>(&*control)) {
    return add_node(*node, handler);
  }
  const PeerIndex index = std::get<NodeRemoval>(*control).index;
  SLOTKV_ASSIGN_OR_RETURN(const Endpoint* endpoint, get_sender(index));
  handler.handle_node_removal(*endpoint);
  nodes_.erase(index);
  std::erase_if(partial_messages_, [&](const auto& entry) { return entry.first.sender == index; });
  return {};
}

Status SharedLinkReader::read_fragment(std::string_view fragment, SharedLinkHandler& handler) {
  ByteReader reader(fragment);
  const PeerPair pair = read_pair(reader);
  const size_t message_bytes = reader.read_fixed<uint32_t>();
  const size_t offset = reader.read_fixed<uint32_t>();
  const std::string_view payload = reader.get_remaining();
  if (reader.has_failed() || message_bytes > kMaxPeerMessageBytes ||
      offset + payload.size() > message_bytes) {
    return make_error("a fragment with offset={} payload_bytes={} message_bytes={} is invalid",
                      offset, payload.size(), message_bytes);
  }
  SLOTKV_ASSIGN_OR_RETURN(const Endpoint* sender, get_sender(pair.sender));
  if (offset == 0) {  // The sender has abandoned any earlier message.
    partial_messages_[pair] = {.message_bytes = message_bytes};
  }
  const auto entry = partial_messages_.find(pair);
  if (entry == partial_messages_.end()) {
    return {};  // discard_fragments has freed its start.
  }
  PartialMessage& partial = entry->second;
  if (offset != partial.bytes.size() || message_bytes != partial.message_bytes) {
    return make_error("a fragment has offset={} message_bytes={}, expected {} and {}", offset,
                      message_bytes, partial.bytes.size(), partial.message_bytes);
  }
  // Only a full fragment reserves the whole message, so a few bytes cannot allocate a gigabyte.
  if (payload.size() >= kFragmentBytes) {
    partial.bytes.prepare_append(message_bytes - offset);
  }
  partial.bytes.append(payload);
  if (partial.bytes.size() < message_bytes) {
    handler.handle_progress(*sender, pair.recipient);
  } else {
    const auto complete = partial_messages_.extract(entry);
    handler.handle_message(*sender, pair.recipient, complete.mapped().bytes.get_view());
  }
  return {};
}

Status SharedLinkReader::add_node(const AnnouncedNode& node, SharedLinkHandler& handler) {
  if (!nodes_.emplace(node.index, node.endpoint).second) {
    return make_error("node_index={} is already announced", node.index);
  }
  handler.handle_node_addition(node);
  return {};
}

Result<const Endpoint*> SharedLinkReader::get_sender(PeerIndex index) const {
  const auto node = nodes_.find(index);
  if (node == nodes_.end()) [[unlikely]] {
    return make_error("node_index={} is not announced", index);
  }
  return &node->second;
}

}  // namespace slotkv
