#include "runtime/agent/agent_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace slotkv {
namespace {

constexpr size_t kMaxPacketBytes = 512;

struct ControlBuffer {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kAttachmentFileCount * sizeof(int))> bytes{};
};

// Calls `use_address(socket, address)`, which returns whether it succeeded. The address goes
// through a descriptor of the directory, because it holds only 107 bytes.
Result<FileDescriptor> open_socket(const std::string& directory, const auto& use_address) {
  const FileDescriptor handle(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  FileDescriptor socket(handle ? ::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)
                               : -1);
  sockaddr_un address{.sun_family = AF_UNIX};
  format_text("/proc/self/fd/{}/agent.sock", handle.get())
      .copy(address.sun_path, sizeof(address.sun_path) - 1);
  if (!socket || !use_address(socket.get(), address)) {
    return make_system_error(directory + "/agent.sock");
  }
  return socket;
}

}  // namespace

Result<FileDescriptor> listen_in_directory(const std::string& directory) {
  return open_socket(directory, [](int socket, const sockaddr_un& address) {
    ::unlink(address.sun_path);
    return ::bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
           ::chmod(address.sun_path, 0600) == 0 && ::listen(socket, SOMAXCONN) == 0;
  });
}

Result<FileDescriptor> connect_in_directory(const std::string& directory) {
  return open_socket(directory, [](int socket, const sockaddr_un& address) {
    return ::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  });
}

Status send_packet(const FileDescriptor& socket, std::string_view bytes,
                   std::span<const int> files) {
  SLOTKV_CHECK(files.size() <= kAttachmentFileCount);
  iovec part{const_cast<char*>(bytes.data()), bytes.size()};
  ControlBuffer control;
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  if (!files.empty()) {
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(files.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {.cmsg_len = CMSG_LEN(files.size_bytes()),
               .cmsg_level = SOL_SOCKET,
               .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), files.data(), files.size_bytes());
  }
  if (::sendmsg(socket.get(), &message, MSG_NOSIGNAL) < 0) {
    return make_system_error("sendmsg");
  }
  return {};
}

std::optional<Packet> receive_packet(const FileDescriptor& socket) {
  Packet packet{std::string(kMaxPacketBytes, '\0')};
  iovec part{packet.bytes.data(), packet.bytes.size()};
  ControlBuffer control;
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.bytes.data(),
                 .msg_controllen = control.bytes.size()};
  const ssize_t byte_count = ::recvmsg(socket.get(), &message, MSG_CMSG_CLOEXEC);
  if (byte_count < 0) {
    return errno == EAGAIN ? std::nullopt : std::optional(Packet{});
  }
  packet.bytes.resize(byte_count);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    for (size_t offset = 0; offset < header->cmsg_len - CMSG_LEN(0); offset += sizeof(int)) {
      packet.files.emplace_back(
          load_fixed<int>(reinterpret_cast<const char*>(CMSG_DATA(header)) + offset));
    }
  }
  return packet;
}

}  // namespace slotkv
