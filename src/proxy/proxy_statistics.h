#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "util/duration_histogram.h"

namespace slotkv {

// A transaction counts as one request.
struct ProxyStatistics {
  uint64_t primary_request_count = 0;
  uint64_t replica_request_count = 0;
  uint64_t shared_read_count = 0;
  uint64_t retried_request_count = 0;
  uint64_t hedged_request_count = 0;
  uint64_t timed_out_request_count = 0;
  uint64_t unknown_outcome_count = 0;
  uint64_t recovered_reply_count = 0;
  uint64_t overtaken_request_count = 0;
  uint64_t cross_shard_request_count = 0;
  uint64_t cross_shard_retry_count = 0;
  uint64_t link_send_count = 0;
  uint64_t link_failure_count = 0;
  uint64_t map_update_count = 0;
  DurationHistogram request_durations;
  DurationHistogram node_durations;
};

// A field of INFO and a metric.
struct ProxyCounter {
  std::string_view name;
  uint64_t ProxyStatistics::* member;
  std::string_view help;
};

inline constexpr auto kProxyCounters = std::to_array<ProxyCounter>({
    {"primary_requests", &ProxyStatistics::primary_request_count, "Requests sent to primaries."},
    {"replica_requests", &ProxyStatistics::replica_request_count, "Requests sent to replicas."},
    {"shared_reads", &ProxyStatistics::shared_read_count,
     "Reads that joined an identical request."},
    {"retried_requests", &ProxyStatistics::retried_request_count, "Requests that were sent again."},
    {"overtaken_requests", &ProxyStatistics::overtaken_request_count,
     "TRYAGAIN replies that kept the order."},
    {"hedged_requests", &ProxyStatistics::hedged_request_count, "Reads moved from a late replica."},
    {"timed_out_requests", &ProxyStatistics::timed_out_request_count,
     "Requests that no node accepted in time."},
    {"unknown_outcomes", &ProxyStatistics::unknown_outcome_count, "Writes that got UNKNOWN."},
    {"recovered_replies", &ProxyStatistics::recovered_reply_count,
     "Lost replies that a log returned."},
    {"cross_shard_requests", &ProxyStatistics::cross_shard_request_count,
     "Requests with keys on several shards."},
    {"cross_shard_retries", &ProxyStatistics::cross_shard_retry_count,
     "Attempts of those that were repeated."},
    {"link_sends", &ProxyStatistics::link_send_count, "Sends to servers."},
    {"link_failures", &ProxyStatistics::link_failure_count,
     "Failed links and attempts to connect."},
    {"map_updates", &ProxyStatistics::map_update_count, "Updates of the cluster map."},
});

}  // namespace slotkv
