#include "server/memory_defaults.h"

#include <algorithm>
#include <array>

namespace slotkv {

// The data gets 60% and the buffers 30%. The rest is for fragmentation, code and sockets.
NodeSettings fit_defaults_to_memory(uint64_t available_bytes) {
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
  return settings;
}

}  // namespace slotkv
