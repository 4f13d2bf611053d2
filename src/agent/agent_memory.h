#pragma once

// What an agent and its nodes share. All of it starts as zeros.
//
// Either side sets its `is_sleeping` flag and then looks for input once more, while the other
// publishes the input and then reads the flag. All four accesses are sequentially consistent, so no
// wake-up is lost.

#include <bitset>

#include "agent/message_ring.h"
#include "util/clock.h"

namespace slotkv {

// Changes with any type of this file. An agent and a node of different layouts work separately.
inline constexpr uint32_t kAgentLayoutVersion = 3;

// A larger log write or peer message gains nothing from sharing, and would delay the others.
inline constexpr size_t kMaxSharedMessageBytes = 128 * kKiB;

using CoreSet = std::bitset<1024>;

// The first byte of a message from a node.
enum class NodeRequest : uint8_t {
  kLogRecord,  // An encoded PartitionRecord.
  // The sized bytes of the recipient agent's encoded endpoint, then a routed message.
  kSend,
  kSendAfterSync,  // The same, to be sent once the node's earlier log records are durable.
};
// A routed message is the u16 peer port of its recipient, followed by what the recipient's ring
// gets.

// Every node can write this, so it holds only hints. Wrong ones delay work by less than a tick.
struct HostMemory {
  std::atomic<int32_t> running_node_count;  // Woken by the agent, and not yet finished.
  std::atomic<uint32_t> is_gathering;       // Only the last of them wakes the agent.
  std::atomic<uint32_t> is_agent_sleeping;
  std::atomic<uint32_t> has_log_failed;    // Until a write of the shared log succeeds.
  std::atomic<uint32_t> has_proxy_output;  // A node has written to its `to_proxies`.
};

struct NodeFlags {
  uint32_t is_sleeping : 1 = 0;
  uint32_t is_primary : 1 = 0;
  uint32_t is_ticked : 1 = 0;  // It reads its clients only at ticks.
  uint32_t wakes_on_message : 1 = 0;
  uint32_t wakes_on_sync : 1 = 0;
  uint32_t padding : 27 = 0;
};

struct NodeMemory {
  // Written by the agent.
  alignas(kCacheLineBytes) std::atomic<uint64_t> tick_number;  // Zero while it does not tick.
  std::atomic<uint32_t> is_probing;           // Clients are read without waiting for a tick.
  std::atomic<uint32_t> host_transfer_count;  // The sum of all nodes' `transfer_count`.
  std::atomic<Duration> tick_duration;
  std::atomic<uint64_t> durable_record_count;  // Of the node's kOpen and kAppend records.
  std::atomic<uint64_t> refused_partition_id;  // Set before its kOpen record counts as durable.
  std::atomic<uint32_t> core_number;      // One plus the index of the node's core, or zero for any.
  std::atomic<Duration> agent_user_time;  // This node's share of the agent's CPU time.
  std::atomic<Duration> agent_system_time;
  std::atomic<Duration> tick_interval;  // Zero while proxies should send at once.
  std::atomic<MonotonicTime> next_tick_time;
  std::atomic<uint32_t> relay_port;

  // Written by both.
  std::atomic<uint32_t> is_counted_as_running;

  // Written by the node.
  alignas(kCacheLineBytes) std::atomic<NodeFlags> flags;
  std::atomic<uint64_t> seen_record_count;  // The last durable_record_count that it has read.
  std::atomic<uint64_t> seen_tick_number;
  std::atomic<uint64_t> request_count;  // Stands still while the node is too busy to share.
  std::atomic<uint64_t> commit_count;   // These two are its running CommitTotals.
  std::atomic<uint64_t> commit_duration_us;
  std::atomic<uint32_t> load_per_mille;  // Of a core. Zero unless the node shares.
  std::atomic<uint32_t> transfer_count;  // See HostSharing. Zero unless the node shares.

  RingMemory to_agent;
  RingMemory from_agent;
  RingMemory to_proxies;  // See ProxyRelay.
  RingMemory from_proxies;
};

static_assert(std::atomic<NodeFlags>::is_always_lock_free &&
              std::atomic<Duration>::is_always_lock_free);

}  // namespace slotkv
