#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "util/clock.h"
#include "util/format_version.h"
#include "util/identifiers.h"
#include "util/memory_limits.h"
#include "util/result.h"

namespace slotkv {

class TransferScheduler;

// While this control record exists, the shard is leaving the cluster and accepts no slots.
inline constexpr std::string_view kRetiredRecordName = "topology/retired";
// While this one exists, the shard is being drained: it takes slots only for imports that are open.
inline constexpr std::string_view kRetiringRecordName = "topology/retiring";

// The node's situation during one batch.
struct TransferEnvironment {
  MonotonicTime now;
  UnixTime shard_time;
  ShardId shard_id;
  NodeId node_id;
  uint64_t primary_term = 0;  // Zero unless this node serves as the primary.
  bool has_proposal_capacity = false;
  bool has_lagging_member = false;    // See ReplicatedLog.
  bool needs_recovery_plan = false;   // The RecoveryState is not kCurrent.
  MemoryLimits memory_limits;         // The smallest member's.
  uint64_t source_buffer_bytes = 0;   // Input buffered for the connections of import sources.
  uint64_t client_request_count = 0;  // See TransferPacer::measure_load.
  FormatVersion format_version = kLatestFormatVersion;  // Of this shard.
  TransferScheduler* scheduler = nullptr;               // The server's. Null without an event loop.
  uint64_t next_log_index = 0;                          // Of the entry with the open effects.
  uint64_t commit_index = 0;
  std::string outdated_member_address;  // See ShardRegistrar.
  // Returns whether the members' disks accept a batch of that size now. Fails if they never will.
  std::function<Result<bool>(uint64_t)> request_log_space = [](uint64_t) { return true; };
};

}  // namespace slotkv
