#pragma once

// A *segment* is a part of a proxy's link that travels through the node's agent, together with
// those of the host's other nodes. The agent may lose it. See LinkChannel.

#include <cstring>
#include <optional>
#include <string_view>

#include "util/byte_size.h"
#include "util/clock.h"
#include "util/identifiers.h"

namespace slotkv {

inline constexpr size_t kMaxSegmentPayloadBytes = 32 * kKiB;

struct SegmentHeader {
  uint16_t payload_bytes = 0;
  uint16_t node_port = 0;  // The node's peer port. The agent returns a segment that has zero.
  uint32_t sequence = 0;
  uint32_t acknowledged_sequence = 0;  // The next one that the sender expects.
  uint32_t socket_offset = 0;          // The bytes that the sender has sent directly before it.
  uint64_t token = 0;                  // A secret that identifies the link.
};
static_assert(sizeof(SegmentHeader) == 24);

struct Segment {
  SegmentHeader header;
  std::string_view bytes;  // With the header.

  std::string_view get_payload() const { return bytes.substr(sizeof(SegmentHeader)); }
};

// Removes the first segment from `input`, unless it is incomplete.
inline std::optional<Segment> take_segment(std::string_view& input) {
  Segment segment;
  if (input.size() < sizeof(SegmentHeader)) {
    return std::nullopt;
  }
  std::memcpy(&segment.header, input.data(), sizeof(SegmentHeader));
  if (input.size() - sizeof(SegmentHeader) < segment.header.payload_bytes) {
    return std::nullopt;
  }
  segment.bytes = input.substr(0, sizeof(SegmentHeader) + segment.header.payload_bytes);
  input.remove_prefix(segment.bytes.size());
  return segment;
}

// When a node reads its clients.
struct TickSchedule {
  Duration interval{};  // Zero if it reads them at once.
  Duration next_tick_delay{};
  uint16_t relay_port = 0;  // Of its agent. Zero if that accepts no proxies.
};

// A node's way to its proxies through its agent.
class SegmentRelay {
 public:
  virtual TickSchedule get_tick_schedule(MonotonicTime now) const = 0;
  // `connection_id` came with a segment. Returns false if it has sent nothing.
  virtual bool send_segment(ClientId connection_id, std::string_view segment) = 0;

 protected:
  ~SegmentRelay() = default;
};

}  // namespace slotkv
