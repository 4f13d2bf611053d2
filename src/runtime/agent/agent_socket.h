#pragma once

// The Unix socket in an agent's directory. A node sends one AgentRequest, and the agent answers
// with one packet and descriptors, or closes the connection. An attachment lasts as long as its
// connection.

#include <span>
#include <string>
#include <vector>

#include "util/file_descriptor.h"
#include "wal/disk_request.h"

namespace slotkv {

struct AgentRequest {
  // If set, the reply is an encoded SharedPartitionState, with a file that holds the partition's
  // bytes and one more. Otherwise it is the agent's encoded endpoint, with the descriptors of
  // AttachmentFile.
  SharedPartitionId recovered_partition_id;
  uint32_t layout_version = 0;
  uint16_t peer_port = 0;
  Durability durability = Durability::kFsync;
};

enum class SharedPartitionState : uint8_t { kMissing, kUnverified, kVerified };

enum AttachmentFile : uint8_t {
  kHostMemoryFile,
  kNodeMemoryFile,
  kAgentEventFile,
  kNodeEventFile,
  kAttachmentFileCount
};

struct Packet {
  std::string bytes;  // Empty if the connection has ended.
  std::vector<FileDescriptor> files;
};

// Both return non-blocking sockets. Only the owner of the listener may connect.
Result<FileDescriptor> listen_in_directory(const std::string& directory);
Result<FileDescriptor> connect_in_directory(const std::string& directory);

Status send_packet(const FileDescriptor& socket, std::string_view bytes,
                   std::span<const int> files = {});
// Returns nullopt if nothing has arrived.
std::optional<Packet> receive_packet(const FileDescriptor& socket);

}  // namespace slotkv
