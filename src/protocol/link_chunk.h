#pragma once

// A proxy's links to the nodes of one server share a TCP connection, on which their bytes travel in
// *chunks*. To a node, each link is a client connection. docs/internals/formats.md has details.

#include "protocol/link_frame.h"

namespace slotkv {

// As the argument of CLIENT LINK, it turns the connection into one that carries chunks.
inline constexpr int64_t kMultiplexedLinkVersion = 3;
inline constexpr size_t kMaxChunkPayloadBytes = 512 * kKiB;

enum class ChunkKind : uint8_t {
  kData,      // Bytes of a link.
  kOpen,      // From a proxy: a MultiplexerGreeting::node_number. Link numbers must increase.
  kClose,     // It gets no answer. Later chunks of that link are ignored.
  kGreeting,  // From a server, as its first chunk: a MultiplexerGreeting.
  kSchedule,  // From a server: a ScheduleAnnouncement.
};

struct ChunkHeader {
  ChunkKind kind : 8 = ChunkKind::kData;
  uint32_t payload_bytes : 24 = 0;
  uint32_t link_number = 0;
};
static_assert(sizeof(ChunkHeader) == 8);

using Chunk = BasicFrame<ChunkHeader>;

struct MultiplexerGreeting {
  uint64_t server_id = 0;    // Random for each process.
  uint64_t node_number = 0;  // Of the node that the proxy has dialed. Never reused in a process.
};

// Accompanies each send while the server reads its clients only at ticks, and the first one after.
struct ScheduleAnnouncement {
  uint32_t interval_us = 0;
  uint32_t next_tick_delay_us = 0;
};

}  // namespace slotkv
