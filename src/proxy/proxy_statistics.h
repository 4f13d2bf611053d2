#pragma once

#include <cstdint>

namespace slotkv {

// A transaction counts as one request.
struct ProxyStatistics {
  uint64_t primary_request_count = 0;
  uint64_t replica_request_count = 0;
  uint64_t retried_request_count = 0;
  uint64_t hedged_request_count = 0;
  uint64_t timed_out_request_count = 0;
  uint64_t unknown_outcome_count = 0;
  uint64_t recovered_reply_count = 0;
  uint64_t overtaken_request_count = 0;
  uint64_t link_send_count = 0;
  uint64_t link_failure_count = 0;
  uint64_t map_update_count = 0;
};

}  // namespace slotkv
