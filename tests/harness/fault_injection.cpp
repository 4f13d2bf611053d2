// An LD_PRELOAD library that injects faults into an unmodified `slotkv-server --config D/PORT/...`.
//
// - Outgoing connections go to the proxies of network.py, at 127.1.(PORT / 256).(PORT % 256).
// - While D/PORT/disk_full exists, writes to files under D/PORT/data fail with ENOSPC.
// - While D/PORT/disk_low exists, statvfs reports one free block for D/PORT and the paths under it.
// - While D/PORT/disk_stalled exists, those writes and all syncs block.
// - While D/PORT/disk_slow exists, each of those writes takes 400 ms.
// - While D/PORT/sync_stalled exists, only syncs block.
// - While D/PORT/stderr_stalled exists, a thread that logs a message blocks.
// - While D/PORT/accept_stalled exists, a new connection blocks the event loop.
// - While the directory D/PORT/write_journal exists, it records the writes, name changes and syncs
//   of src/wal/posix_file_system.cpp. See write_journal.h.
//
// In a shared server, these files are in its --server-dir and apply to its write-ahead log, and
// connections are direct. Its journal also covers its nodes' files. Other processes are not
// affected.

#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdarg>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string_view>

#include "write_journal.h"

namespace {

using slotkv::harness::read_monotonic_ns;
using slotkv::harness::WriteJournal;
using PathBuffer = std::array<char, PATH_MAX>;

constexpr uint32_t kProxyNetwork = 0x7F010000;  // 127.1.0.0
constexpr useconds_t kPollIntervalMicroseconds = 2000;
constexpr useconds_t kSlowWriteMicroseconds = 400'000;

std::array<char, size_t{2} * PATH_MAX> command_line;
std::string_view node_directory;  // Points into command_line. Empty if the process is not a server.
uint16_t node_port = 0;

__attribute__((constructor)) void parse_command_line() {
  const int descriptor = open("/proc/self/cmdline", O_RDONLY | O_CLOEXEC);
  if (read(descriptor, command_line.data(), PATH_MAX) <= 0) {
    std::abort();
  }
  close(descriptor);
  const std::string_view program = command_line.data();
  const std::string_view flag = program.end() + 1;
  if (flag == "--nodes-dir") {
    const std::string_view server_flag = std::string_view(flag.end() + 1).end() + 1;
    node_directory = server_flag.end() + 1;
  }
  if (program.ends_with("slotkv-agent") || flag != "--config") {
    return;
  }
  const std::string_view config_path = flag.end() + 1;
  node_directory = {config_path.data(), config_path.rfind('/')};
  const char* port_text = node_directory.data() + node_directory.rfind('/') + 1;
  node_port = static_cast<uint16_t>(std::strtoul(port_text, nullptr, 10));
}

PathBuffer make_node_path(const char* name) {
  PathBuffer path;
  std::snprintf(path.data(), path.size(), "%.*s/%s", static_cast<int>(node_directory.size()),
                node_directory.data(), name);
  return path;
}

bool is_fault_active(const char* name) {
  return !node_directory.empty() && access(make_node_path(name).data(), F_OK) == 0;
}

bool is_data_file(int descriptor) {
  PathBuffer link_path;
  std::snprintf(link_path.data(), link_path.size(), "/proc/self/fd/%d", descriptor);
  PathBuffer file_path;
  const ssize_t size = readlink(link_path.data(), file_path.data(), file_path.size());
  return size > 0 && std::string_view(file_path.data(), size)
                         .starts_with(make_node_path(node_port != 0 ? "data" : "wal").data());
}

void wait_until_cleared(const char* fault_name,
                        useconds_t poll_interval = kPollIntervalMicroseconds) {
  while (is_fault_active(fault_name)) {
    usleep(poll_interval);
  }
}

// Returns false, with errno set, if a write to `descriptor` must fail.
bool admit_write(int descriptor) {
  if (is_fault_active("disk_slow") && is_data_file(descriptor)) {
    usleep(kSlowWriteMicroseconds);
  }
  if ((!is_fault_active("disk_stalled") && !is_fault_active("disk_full")) ||
      !is_data_file(descriptor)) {
    return true;
  }
  wait_until_cleared("disk_stalled");
  if (is_fault_active("disk_full")) {
    errno = ENOSPC;
    return false;
  }
  return true;
}

void wait_until_sync_allowed() {
  wait_until_cleared("disk_stalled");
  wait_until_cleared("sync_stalled");
}

// Returns nullptr unless the journal is enabled.
const WriteJournal* find_write_journal() {
  if (!is_fault_active("write_journal")) {
    return nullptr;
  }
  static const WriteJournal journal(make_node_path("write_journal").data());
  return &journal;
}

void record_name_change(int directory, std::initializer_list<const char*> names) {
  if (const WriteJournal* journal = find_write_journal(); journal && directory != AT_FDCWD) {
    journal->record_name_change(directory, names);
  }
}

int run_sync(int descriptor, int (*sync_function)(int)) {
  const int64_t start_time_ns = read_monotonic_ns();
  wait_until_sync_allowed();
  const int result = sync_function(descriptor);
  if (const WriteJournal* journal = result == 0 ? find_write_journal() : nullptr) {
    journal->record_sync(descriptor, start_time_ns);
  }
  return result;
}

// Returns the definition of `name` that the interposed function `Function` hides.
template <auto Function>
auto find_original(const char* name) {
  static const auto original = reinterpret_cast<decltype(Function)>(dlsym(RTLD_NEXT, name));
  return original;
}

}  // namespace

// The system headers declare these functions with reserved parameter names.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int connect(int descriptor, const sockaddr* address, socklen_t size) {
  sockaddr_in proxy_address{};
  if (node_port != 0 && address->sa_family == AF_INET) {
    proxy_address = *reinterpret_cast<const sockaddr_in*>(address);
    proxy_address.sin_addr.s_addr = htonl(kProxyNetwork | node_port);
    address = reinterpret_cast<const sockaddr*>(&proxy_address);
  }
  return find_original<connect>("connect")(descriptor, address, size);
}

ssize_t write(int descriptor, const void* data, size_t size) {
  return admit_write(descriptor) ? find_original<write>("write")(descriptor, data, size) : -1;
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return admit_write(descriptor) ? find_original<pwrite>("pwrite")(descriptor, data, size, offset)
                                 : -1;
}

ssize_t pwritev2(int descriptor, const iovec* buffers, int count, off_t offset, int flags) {
  if (!admit_write(descriptor)) {
    return -1;
  }
  const WriteJournal* journal = find_write_journal();
  if (journal) {
    size_t byte_count = 0;
    for (const iovec& buffer : std::span(buffers, count)) {
      byte_count += buffer.iov_len;
    }
    journal->record_write(descriptor, offset, byte_count);
  }
  const ssize_t result =
      find_original<pwritev2>("pwritev2")(descriptor, buffers, count, offset, flags);
  if (result >= 0 && (flags & RWF_DSYNC) != 0) {
    wait_until_sync_allowed();
    if (journal) {
      journal->record_range_sync(descriptor, read_monotonic_ns(), offset, result);
    }
  }
  return result;
}

int openat(int directory, const char* name, int flags, ...) {
  mode_t mode = 0;
  if ((flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE) {
    va_list arguments;
    va_start(arguments, flags);
    mode = va_arg(arguments, mode_t);
    va_end(arguments);
  }
  if ((flags & O_CREAT) != 0) {
    record_name_change(directory, {name});
  }
  return find_original<openat>("openat")(directory, name, flags, mode);
}

int renameat(int directory, const char* name, int new_directory, const char* new_name) {
  if (directory == new_directory) {
    record_name_change(directory, {name, new_name});
  }
  return find_original<renameat>("renameat")(directory, name, new_directory, new_name);
}

int unlinkat(int directory, const char* name, int flags) {
  if ((flags & AT_REMOVEDIR) == 0) {
    record_name_change(directory, {name});
  }
  return find_original<unlinkat>("unlinkat")(directory, name, flags);
}

int accept4(int descriptor, sockaddr* address, socklen_t* size, int flags) {
  if (gettid() == getpid()) {
    // Frequent polls would use so much CPU time that the server's watchdog sees a computing thread.
    constexpr useconds_t kBlockedPollIntervalMicroseconds = 50'000;
    wait_until_cleared("accept_stalled", kBlockedPollIntervalMicroseconds);
  }
  return find_original<accept4>("accept4")(descriptor, address, size, flags);
}

size_t fwrite(const void* data, size_t size, size_t count, FILE* file) {
  if (file == stderr) {
    wait_until_cleared("stderr_stalled");
  }
  return find_original<fwrite>("fwrite")(data, size, count, file);
}

int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  return admit_write(descriptor)
             ? find_original<fallocate>("fallocate")(descriptor, mode, offset, size)
             : -1;
}

int statvfs(const char* path, struct statvfs* status) {
  const int result = find_original<statvfs>("statvfs")(path, status);
  if (is_fault_active("disk_low") && std::string_view(path).starts_with(node_directory)) {
    status->f_bavail = 1;
  }
  return result;
}

int fdatasync(int descriptor) {
  return run_sync(descriptor, find_original<fdatasync>("fdatasync"));
}

int fsync(int descriptor) { return run_sync(descriptor, find_original<fsync>("fsync")); }

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
