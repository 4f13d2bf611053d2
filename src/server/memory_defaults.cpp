#include "server/memory_defaults.h"

#include <algorithm>
#include <array>

namespace slotkv {

// The data gets 60%, the buffers 30%, one command 5% and what the buffers leave, and one script 2%.
// A server runs one command or script at a time, which gets the parts of all its nodes.
// The rest is for fragmentation, code and sockets.
NodeSettings fit_defaults_to_memory(uint64_t available_bytes, size_t server_node_count) {
  NodeSettings settings;
  MemoryLimits& memory = settings.memory;
  memory.max_memory_bytes = std::clamp(available_bytes / 10 * 6, kMiB, memory.max_memory_bytes);
  memory.import_budget_bytes = memory.max_memory_bytes / 4;

  ClientLimits& clients = settings.clients;
  const std::array buffer_limits{&clients.max_input_bytes,
                                 &clients.max_queued_transaction_bytes,
                                 &clients.max_output_bytes,
                                 &clients.max_subscription_bytes,
                                 &clients.max_feed_history_bytes,
                                 &clients.max_tracking_bytes,
                                 &clients.max_reply_history_bytes,
                                 &settings.replication.max_backlog_bytes,
                                 &settings.replication.max_uncommitted_bytes};
  uint64_t total_mebibytes = 0;
  for (const size_t* limit : buffer_limits) {
    total_mebibytes += *limit / kMiB;
  }
  const uint64_t bytes_per_mebibyte =
      std::clamp(available_bytes / 10 * 3 / total_mebibytes, kKiB, kMiB);
  for (size_t* limit : buffer_limits) {
    *limit = *limit / kMiB * bytes_per_mebibyte;
  }

  constexpr uint64_t kMaxBytesPerElement = 100;
  constexpr uint64_t kMinElementCount = 1024;
  const uint64_t command_bytes =
      subtract_saturating(available_bytes / 100 * 35, total_mebibytes * bytes_per_mebibyte);
  settings.max_command_element_count =
      std::clamp<uint64_t>(command_bytes / kMaxBytesPerElement * server_node_count,
                           kMinElementCount, settings.max_command_element_count);
  settings.scripts.max_memory_bytes = std::clamp<uint64_t>(available_bytes / 50 * server_node_count,
                                                           kMiB, settings.scripts.max_memory_bytes);
  return settings;
}

// They may take a quarter, which is most of the buffers' part.
size_t count_fitting_tls_clients(uint64_t available_bytes) {
  constexpr uint64_t kBytesPerTlsClient = 20 * kKiB;
  constexpr uint64_t kMinClientCount = 128;
  return std::clamp<uint64_t>(available_bytes / 4 / kBytesPerTlsClient, kMinClientCount,
                              ClientLimits().max_client_count);
}

}  // namespace slotkv
