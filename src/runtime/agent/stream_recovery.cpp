#include "runtime/agent/stream_recovery.h"

#include <poll.h>

#include <filesystem>
#include <thread>

#include "runtime/agent/agent_socket.h"
#include "runtime/shared_memory.h"
#include "util/serialization.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

constexpr Milliseconds kTimeout = 30s;
constexpr Milliseconds kAnswerTimeout = 1s;
constexpr Duration kRetryInterval = 20ms;

using RecoveredStream = Result<std::optional<SharedStream>>;

RecoveredStream request_stream(const FileDescriptor& socket, SharedStreamId id) {
  SLOTKV_RETURN_IF_ERROR(send_packet(socket, encode_value(AgentRequest{id})));
  pollfd interest{.fd = socket.get(), .events = POLLIN};
  ::poll(&interest, 1, kAnswerTimeout.count());
  const Packet packet = receive_packet(socket).value_or(Packet{});
  const std::optional<SharedStreamState> state = decode_value<SharedStreamState>(packet.bytes);
  if (!state || packet.files.size() != 1) {
    return make_error("the agent does not answer");
  }
  if (*state == SharedStreamState::kMissing) {
    return {std::nullopt};
  }
  SLOTKV_ASSIGN_OR_RETURN(const MemoryMapping memory, map_shared_memory(packet.files.front()));
  SharedStream stream{.is_verified = *state == SharedStreamState::kVerified};
  stream.bytes.append(
      {static_cast<const char*>(memory.get()), memory.get_deleter().byte_count - 1});
  return {std::move(stream)};
}

// The files have every entry that the stream's process saw completed. An agent that runs meanwhile
// can overwrite them, but not without having advanced the marker for an earlier batch.
RecoveredStream read_stream(const std::string& agent_directory, const std::string& marker_directory,
                            SharedStreamId id, bool has_agent) {
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<FileSystem> file_system,
                          has_agent ? open_posix_file_system_unlocked(agent_directory)
                                    : open_posix_file_system(agent_directory));
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<MarkerStore> marker_store,
                          open_shared_log_marker(marker_directory, agent_directory));
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<Marker> old_marker, marker_store->read_marker());
  SLOTKV_ASSIGN_OR_RETURN(const SharedLogContents contents,
                          load_shared_log(*file_system, *marker_store));
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<Marker> new_marker, marker_store->read_marker());
  if (new_marker != old_marker) {
    return make_error("the agent writes its log, but does not answer");
  }
  return copy_stream(contents.streams.find_stream(id));
}

}  // namespace

// An agent has no fixed address, so its directory identifies it.
Result<std::unique_ptr<MarkerStore>> open_shared_log_marker(const std::string& marker_directory,
                                                            const std::string& agent_directory) {
  std::error_code error;  // open_marker_store reports it.
  return open_marker_store(marker_directory, agent_directory,
                           {.host = std::filesystem::canonical(agent_directory, error)});
}

RecoveredStream recover_shared_stream(const std::string& agent_directory,
                                      const std::string& marker_directory, SharedStreamId id) {
  if (agent_directory.empty()) {
    return {std::nullopt};
  }
  // An agent may be starting or exiting, and other nodes may hold the directory's lock.
  for (const MonotonicTime deadline = read_monotonic_clock() + kTimeout;;
       std::this_thread::sleep_for(kRetryInterval)) {
    const Result<FileDescriptor> socket = connect_in_directory(agent_directory);
    RecoveredStream stream = socket ? request_stream(*socket, id) : socket.get_error();
    if (!stream) {
      stream = read_stream(agent_directory, marker_directory, id, static_cast<bool>(socket));
    }
    if (stream) {
      return stream;
    }
    if (read_monotonic_clock() >= deadline) {
      return make_error("its latest entries are in the shared log of {}: {}", agent_directory,
                        stream.get_error().message);
    }
  }
}

}  // namespace slotkv
