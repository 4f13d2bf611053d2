#pragma once

// A *link* is a proxy's connection to a node. It carries many *circuits*, each of which the node
// serves as a client connection of its own. docs/internals/formats.md describes the protocol.

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "util/byte_buffer.h"
#include "util/byte_size.h"

namespace slotkv {

inline constexpr int64_t kLinkVersion = 2;
// The start of the reply to CLIENT LINK with an unknown version.
inline constexpr std::string_view kLinkVersionError = "ERR this node supports only link version";

// The bytes that either end may send on a circuit before the other returns credit.
inline constexpr size_t kCircuitWindowBytes = 256 * kKiB;
inline constexpr size_t kMinCreditBytes = kCircuitWindowBytes / 4;
inline constexpr size_t kMaxCircuitCount = size_t{1} << 16;
inline constexpr size_t kMaxLinkUserCount = size_t{1} << 13;

// Replaces the '-' of an error which says that the request has not run and belongs on another node.
// No command can write it. The node then closes the circuit, so no later request overtakes this
// one.
inline constexpr char kRefusalMarker = '?';

// A node answers a circuit's blocking command that finds nothing with a push, the *blocked notice*.
// It has the timeout in milliseconds, and the index and value of each argument to replace. Once a
// key is ready, kReadyNotice follows, and the proxy sends the command again.
inline constexpr char kNoticeMarker = '>';
inline constexpr std::string_view kReadyNotice = ">0\r\n";
// From a proxy, this kCredit says that the client of a blocking command has hung up. The node
// closes the circuit if the command waits, and otherwise answers it. A node of 0.3.0 ignores it.
inline constexpr uint64_t kHangupCredit = 0;

// Replaces the ReadPosition of a script that may run before an earlier write of its client, or on
// another shard than the client's messages. If it publishes, the node refuses it with this error.
inline constexpr uint64_t kUnorderedScriptValue = UINT64_MAX - 1;
inline constexpr std::string_view kUnorderedScriptError =
    "TRYAGAIN The script publishes, so it must follow the earlier requests";

enum class FrameKind : uint8_t {
  kData,    // RESP bytes of a circuit. `value` is a ReadPosition.
  kCredit,  // The circuit may send `value` more bytes.
  // Each end sends one, after which the index is free. From a node, a `value` of one says that no
  // unanswered request has run.
  kClose,
  kPing,       // The node returns it.
  kUser,       // From a proxy: the LinkUser with the next index.
  kSubscribe,  // From a proxy: a `value` of one requests all changes of the map, zero ends that.
  kMap,        // From a node: a MapUpdate.
  kToken,      // From a proxy of 0.3.0. It is ignored.
  kSchedule,   // From a node of 0.3.0. It is ignored.
  kIdentity = 11,  // From a proxy, as its first frame: a LinkIdentity.
  kView,           // From a proxy: the ProxyView of the following kData frames.
  kDepartures,     // From a node: a vector of all SlotDepartures of its shard.
  // From a node, after a kUser and after a change: `value` is one if `user_index` may read.
  kUserAccess,
  kEndpoint,  // From a node, after a kIdentity: its announced client Endpoint.
  // From a proxy, after its kIdentity: requests logged replies. From a node: it logs those of all
  // later data, and `value` is a ReadPosition. The node repeats it after each kPing and each SCRIPT
  // FLUSH. Its payload is the encoded sequence of the last flush, and is empty from release 0.4.0.
  kLogReplies,
};

struct FrameHeader {
  FrameKind kind : 8 = FrameKind::kData;
  uint32_t payload_bytes : 24 = 0;
  uint16_t circuit_index = 0;
  // The state of the client, in a proxy's kData. It applies to all unanswered requests of the
  // circuit.
  uint16_t user_index : 13 = 0;
  bool is_resp3 : 1 = false;
  bool allows_replica_reads : 1 = false;
  bool is_in_lockstep : 1 = false;  // See LockstepDetector.
  uint64_t value = 0;
};
static_assert(sizeof(FrameHeader) == 16);

template <typename Header>
struct BasicFrame {
  Header header;
  std::string_view payload;
};
using Frame = BasicFrame<FrameHeader>;

// The node decides what a credential permits. Only a node without credentials adopts `role_name`.
struct LinkUser {
  std::string user_name;
  std::string password;
  std::string role_name;
};

template <typename Header = FrameHeader>
void append_frame(ByteBuffer& output, Header header, std::string_view payload = {}) {
  header.payload_bytes = payload.size();
  char* cursor = output.prepare_append(sizeof(header) + payload.size());
  std::memcpy(cursor, &header, sizeof(header));
  std::copy_n(payload.data(), payload.size(), cursor + sizeof(header));
  output.commit_append(sizeof(header) + payload.size());
}

// Removes the first frame from `input`, unless it is incomplete.
template <typename Header = FrameHeader>
std::optional<BasicFrame<Header>> take_frame(std::string_view& input) {
  BasicFrame<Header> frame;
  if (input.size() < sizeof(Header)) {
    return std::nullopt;
  }
  std::memcpy(&frame.header, input.data(), sizeof(Header));
  if (input.size() - sizeof(Header) < frame.header.payload_bytes) {
    return std::nullopt;
  }
  frame.payload = {input.data() + sizeof(Header), frame.header.payload_bytes};
  input.remove_prefix(sizeof(Header) + frame.payload.size());
  return frame;
}

}  // namespace slotkv
