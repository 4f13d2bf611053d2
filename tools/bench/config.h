#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/operation.h"
#include "client/credentials.h"
#include "util/clock.h"
#include "util/endpoint.h"
#include "util/slot_set.h"

// The settings of `slotkv-bench onsale`. command_line.cpp describes each of them.
namespace slotkv::bench {

enum class ServerKind : uint8_t { kSlotkv, kValkey, kRedis };
enum class ClientProfile : uint8_t { kMultiplexed, kPooled };

// What follows a batch of writes: nothing, WAIT, WAITAOF, or both. A replica of Valkey or Redis
// reports its offsets once a second and when a client starts to wait, which is before it has synced
// that client's batch. So WAITAOF alone can take a second unless other connections are writing.
enum class WaitMode : uint8_t { kNone, kReplica, kAppendOnlyFile, kBoth };

// Relative frequencies, indexed by OperationKind.
using OperationMix = std::array<double, kMixNames.size()>;

struct WorkloadConfig {
  // Three reads for each write, and one checkout in 30 operations.
  OperationMix mix = {80, 60, 45, 30, 10, 0, 38, 3, 1, 15, 8, 10};
  ServerKind server_kind = ServerKind::kSlotkv;
  bool is_same_slot = false;
  bool is_cross_shard = false;
  uint32_t hot_key_count = 0;
  uint64_t random_seed = 1;
  SlotSet slots = {{{make_slot(0), make_slot(kSlotCount - 1)}}};
  uint64_t catalog_key_count = 0;
  uint32_t cart_count = 65536;
  uint32_t min_value_bytes = 16;
  uint32_t max_value_bytes = 256;
  double zipf_exponent = 0.9;
  Duration hot_spot_period = 2s;
  SlotSet hot_slots;
  double hot_slot_share = 0.8;
  uint32_t seats_per_hot_slot = 50'000;
  bool has_claims = false;  // Of those seats. Only the excess of an overload has them.
  double seat_map_share = 0;
  double replica_read_share = 0.7;
  double replica_write_share = 0;
  double scan_share = 0.05;
  double contention_share = 0.1;
  double short_hold_share = 0.1;
  Duration hold_lifetime = 10min;
  Duration short_hold_lifetime = 500ms;
  Duration renewal_margin = 20ms;
  Duration expiry_tolerance = 50ms;

  uint32_t run_id = 0;  // Part of every key name, so that runs on one cluster are independent.
  uint32_t process_index = 0;
  uint32_t process_count = 1;
  uint32_t thread_count = 2;
  // Consecutive processes form a partition, which sends all traffic for one part of `slots`.
  uint32_t partition_count = 1;

  uint32_t count_processes_per_partition() const { return process_count / partition_count; }
  uint32_t get_partition_index() const { return process_index / count_processes_per_partition(); }
};

struct ClientConfig {
  client::Credentials credentials;
  std::optional<Endpoint> proxy;  // Receives all operations instead of the nodes.
  std::string script;             // Loaded on each connection to a primary unless it is empty.
  bool may_span_shards =
      false;  // One connection may reach several shards, as that to a proxy does.
  WaitMode wait_mode = WaitMode::kNone;
  size_t connections_per_node = 0;
  bool is_pool_lifo = false;
  bool accepts_shedding = false;
  // Lets a packet-limited network carry more load, but delays requests, so it is off. Use it to
  // model clients without TCP_NODELAY. See journal/congestion.md.
  bool uses_nagle = false;
  size_t max_pipeline_depth = 4096;
  Duration tick_interval{};
  Duration suspect_timeout = 50ms;
  Duration reply_timeout = 5s;
  Duration operation_timeout = 30s;
};

struct LoadConfig {
  double operations_per_second = 0;  // Of all processes together. Zero selects the closed loop.
  double burst_factor = 1.5;
  Duration ramp_duration{};
  double overload_factor = 1;
  Duration overload_start = 5s;  // After the warm-up.
  Duration overload_duration = 60s;
  size_t concurrency = 0;
  Duration warmup = 1s;
  Duration duration = 10s;
  Duration report_interval = 1s;
};

// kRepeat moves the same slots, with all keys imported so far, in each short job. kSweep proceeds
// to the next slots after each round trip, and imports at a constant rate.
enum class TransferPattern : uint8_t { kRepeat, kSweep };

struct TransferConfig {
  size_t moving_slot_count = 0;
  Duration migration_pause = 200ms;
  uint64_t import_bytes = 0;
  uint64_t import_job_bytes = 0;
  uint32_t import_value_bytes = 1024;
  size_t import_connection_count = 0;
  double import_flap_share = 0.2;
  double import_abort_share = 0.2;
  double import_abandon_share = 0;
  TransferPattern pattern = TransferPattern::kRepeat;
};

// Counts and intervals that are zero above get defaults that depend on the profile and the cluster.
struct OnsaleConfig {
  std::vector<Endpoint> seeds;
  ClientProfile profile = ClientProfile::kMultiplexed;
  std::optional<UnixTime> start_time;
  bool skips_preload = false;
  bool is_preload_only = false;
  bool skips_server_cpu = false;
  bool is_quiet = false;
  bool is_opening_minute = false;
  WorkloadConfig workload;
  ClientConfig client;
  LoadConfig load;
  TransferConfig transfers;
};

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace slotkv::bench
