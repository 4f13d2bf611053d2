#pragma once

// Nodes that receive, log and answer fixed-size requests, without parsing or storing anything.

#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "runtime/poller.h"
#include "util/byte_size.h"
#include "wal/file_system.h"

namespace slotkv {

inline constexpr size_t kMessageBytes =
    80;  // Of a request and of its reply. Half as much is logged.
inline constexpr size_t kBufferBytes = kMiB;
inline constexpr Duration kRunDuration = 2s;

struct NullNode {
  // Returns their size.
  size_t receive_requests();
  void send_replies();
  Status prepare_log(FileSystem& file_system, bool is_durable);
  void write_log(size_t byte_count);

  Poller poller = *Poller::create();
  std::vector<FileDescriptor> clients;
  std::vector<FileDescriptor> peers;
  std::unique_ptr<File> log;
  uint64_t log_offset = 0;
  bool should_sync = false;
  std::string buffer = std::string(kBufferBytes, 'x');
  std::vector<std::pair<size_t, size_t>> inputs;  // Client index and byte count.
  size_t answered_bytes = 0;
};

// Gives each node one blocking end of a loopback connection.
void connect_peers(NullNode& first, NullNode& second);
void connect_clients(NullNode& generator, NullNode& node, size_t connection_count);
// Distributes `rate` requests per second as the on-sale does. `generator` has the same number of
// connections to each of a shard's three nodes, the primary first.
void generate_load(NullNode& generator, int64_t rate, const std::stop_token& stop_token);
void print_result(size_t answered_bytes, Duration cpu_time);
// Prints an error, and returns the exit status.
int report_status(const Status& status);

}  // namespace slotkv
