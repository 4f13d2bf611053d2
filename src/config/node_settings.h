#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "config/users.h"
#include "health/health_policy.h"
#include "protocol/request_parser.h"
#include "replication/replication_config.h"
#include "storage/key_event.h"
#include "transfer/transfer_config.h"
#include "util/endpoint.h"
#include "util/memory_limits.h"
#include "util/node_profile.h"
#include "util/tls_files.h"
#include "wal/disk_request.h"

namespace slotkv {

// Limits on the memory of client connections. The byte limits are for all connections together.
struct ClientLimits {
  size_t max_client_count = 20'000;
  // Their partial requests, of 32 KiB at most, stay below half of max_input_bytes.
  size_t max_unauthenticated_count = 4000;
  Duration authentication_timeout = 10s;
  size_t idle_timeout_seconds = 0;  // Zero keeps idle connections.
  Duration shed_delay = 10ms;
  // Keeps transactions fast under overload for clients that cannot send CLIENT CAPA. It is off
  // because several deep pipelines look like overload, and their programs may not expect errors.
  // Turn it on where all clients handle OVERLOADED (journal/load-shedding.md).
  bool sheds_all_clients = false;
  size_t max_input_bytes = 256 * kMiB;
  size_t max_queued_transaction_bytes = 128 * kMiB;  // Queued commands and watched keys.
  size_t max_output_bytes = 256 * kMiB;              // Held and unsent replies.
  size_t max_subscription_bytes = 128 * kMiB;
  size_t max_tracking_bytes = 64 * kMiB;
  size_t max_tracked_key_count = 1'000'000;  // Zero is no limit.
  size_t max_feed_history_bytes = 32 * kMiB;
  size_t max_reply_history_bytes = 40 * kMiB;      // It has no setting.
  size_t max_subscriber_output_bytes = 32 * kMiB;  // For each connection.
};

struct ScriptLimits {
  Duration timeout = 5s;                // For all scripts of one request together.
  size_t max_memory_bytes = 32 * kMiB;  // That one script adds to the Lua heap.
  size_t max_cache_bytes = 8 * kMiB;
};

struct RepairSettings {
  // Turning this off lets a shard on three hosts survive a reboot beside a dead host. It is on
  // because such a shard then cannot continue with the returning voter if one of the other two
  // dies. Turn it off where resets are likelier than that (journal/second-faults.md).
  bool needs_suspension_witness = true;
  bool is_enabled = true;
  Duration delay = 300s;
  size_t max_down_percent = 25;                 // Of the hosts.
  uint64_t host_bytes_per_second = 300 * kMiB;  // For all copies to learners from or to one host.
};

struct NodeSettings {
  NodeAddress address;  // As announced to clients and peers.
  NodeProfile profile;
  std::string bind_host = "127.0.0.1";
  std::string data_directory;
  std::string marker_directory = "/dev/shm";
  std::string agent_directory;    // Empty without an agent.
  uint16_t agent_port = 0;        // Zero lets the kernel choose.
  uint16_t agent_proxy_port = 0;  // Likewise.
  std::string pid_file;
  std::string password_file;
  std::string users_file;
  std::string cluster_secret_file;
  // The contents of those three files, which the server reads at startup and at SIGHUP.
  std::vector<UserCredential> credentials;  // Empty if clients need none.
  std::string cluster_secret;
  std::string accepted_secret;  // See PeerCredentials.
  TlsFiles tls;                 // With a certificate, both ports use TLS.
  bool requires_client_certificate = false;
  // Off, because a client that offers P-384 first then costs four times as much CPU time. Turn it
  // on where a cryptographic policy prescribes the groups (journal/tls-handshake.md).
  bool uses_system_tls_groups = false;
  Durability durability = Durability::kFsync;
  uint64_t min_free_disk_bytes = 64 * kMiB;
  Duration batch_interval = 1ms;  // See BatchPacer.

  uint16_t metrics_port = 0;  // Zero disables the HTTP endpoint.
  std::string metrics_bind_host = "127.0.0.1";
  int64_t slow_log_threshold_us = 10'000;  // A negative value disables the slow log.
  size_t max_slow_log_entry_count = 128;

  // How long a request waits for a moving slot before it is redirected.
  Duration slot_move_timeout = 100ms;
  // How long a request waits for a primary or a barrier before it is refused.
  Duration unavailable_timeout = 1s;
  // How long a deposed primary waits to learn the outcome of a write before it answers UNKNOWN.
  Duration unknown_outcome_timeout = 2s;
  // How long a command or transaction may run before it is rolled back.
  Duration execution_timeout = 5s;
  // How long one loop iteration may compute before the other members treat this node as silent.
  Duration busy_timeout = 60s;

  KeyEventFlags keyspace_event_flags = 0;
  bool is_read_only = false;  // See util/mirror_names.h for these three.
  bool is_mirror_incomplete = false;
  std::string mirror_owner;

  size_t max_command_element_count = kMaxCollectedElementCount;
  MemoryLimits memory;
  // While false, the import budget is a quarter of max_memory_bytes.
  bool has_explicit_import_budget = false;
  RequestLimits requests;
  ClientLimits clients;
  ScriptLimits scripts;
  ReplicationConfig replication;
  // While false, the election timeout grows with a heartbeat interval above the default.
  bool has_explicit_election_timeout = false;
  HealthPolicy health;
  std::string primary_zone;  // Empty without a preference.
  TransferConfig transfer;
  RepairSettings repair;
  std::optional<NodeAddress> rejoin_seed;  // See MemberLocator.
  // Off, because the node then differs from its cluster. Turn it on to unset a cluster setting that
  // keeps clients from connecting (journal/cluster-settings.md).
  bool ignores_cluster_settings = false;
};

}  // namespace slotkv
