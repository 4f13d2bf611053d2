#include "runtime/agent/partition_recovery.h"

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

using RecoveredPartition = Result<std::optional<SharedPartition>>;

RecoveredPartition request_partition(const FileDescriptor& socket, SharedPartitionId id) {
  SLOTKV_RETURN_IF_ERROR(send_packet(socket, encode_value(AgentRequest{id})));
  pollfd interest{.fd = socket.get(), .events = POLLIN};
  ::poll(&interest, 1, kAnswerTimeout.count());
  const Packet packet = receive_packet(socket).value_or(Packet{});
  const std::optional<SharedPartitionState> state =
      decode_value<SharedPartitionState>(packet.bytes);
  if (!state || packet.files.size() != 1) {
    return make_error("the agent does not answer");
  }
  if (*state == SharedPartitionState::kMissing) {
    return {std::nullopt};
  }
  SLOTKV_ASSIGN_OR_RETURN(const MemoryMapping memory, map_shared_memory(packet.files.front()));
  SharedPartition partition{.is_verified = *state == SharedPartitionState::kVerified};
  partition.bytes.append(
      {static_cast<const char*>(memory.get()), memory.get_deleter().byte_count - 1});
  return {std::move(partition)};
}

// The files have every entry that the partition's process saw completed. An agent that runs
// meanwhile can overwrite them, but not without having advanced the marker for an earlier batch.
RecoveredPartition read_partition(const std::string& agent_directory,
                                  const std::string& marker_directory, SharedPartitionId id,
                                  bool has_agent) {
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
  return copy_partition(contents.partitions.find_partition(id));
}

}  // namespace

// An agent has no fixed address, so its directory identifies it.
Result<std::unique_ptr<MarkerStore>> open_shared_log_marker(const std::string& marker_directory,
                                                            const std::string& agent_directory) {
  std::error_code error;  // open_marker_store reports it.
  return open_marker_store(marker_directory, agent_directory,
                           {.host = std::filesystem::canonical(agent_directory, error)});
}

RecoveredPartition recover_shared_partition(const std::string& agent_directory,
                                            const std::string& marker_directory,
                                            SharedPartitionId id) {
  if (agent_directory.empty()) {
    return {std::nullopt};
  }
  // An agent may be starting or exiting, and other nodes may hold the directory's lock.
  for (const MonotonicTime deadline = read_monotonic_clock() + kTimeout;;
       std::this_thread::sleep_for(kRetryInterval)) {
    const Result<FileDescriptor> socket = connect_in_directory(agent_directory);
    RecoveredPartition partition = socket ? request_partition(*socket, id) : socket.get_error();
    if (!partition) {
      partition = read_partition(agent_directory, marker_directory, id, static_cast<bool>(socket));
    }
    if (partition) {
      return partition;
    }
    if (read_monotonic_clock() >= deadline) {
      return make_error("its latest entries are in the shared log of {}: {}", agent_directory,
                        partition.get_error().message);
    }
  }
}

}  // namespace slotkv
