#include "config/settings_table.h"

#include <algorithm>
#include <vector>

#include "pubsub/event_settings.h"
#include "storage/table/entry.h"

namespace slotkv {
namespace {

// Each codec converts one kind of value to and from text.

struct PathCodec {
  static constexpr std::string_view kValueName = "PATH";
  static std::string format_value(const std::string& path) { return path; }
  static Result<std::string> parse_value(std::string_view text) { return std::string(text); }
};

struct HostCodec {
  static constexpr std::string_view kValueName = "HOST";
  static std::string format_value(const std::string& host) { return host; }
  static Result<std::string> parse_value(std::string_view text) {
    constexpr size_t kMaxHostBytes = 253;
    std::string host = to_lower_case(text);
    if (host.empty() || host.size() > kMaxHostBytes ||
        host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.:-_") != std::string::npos) {
      return make_error("'{}' is not a host name or an IP address", sanitize_text(text));
    }
    return host;
  }
};

struct LocationCodec {
  static constexpr std::string_view kValueName = "NAME";
  static std::string format_value(const std::string& name) { return name; }
  static Result<std::string> parse_value(std::string_view text) {
    if (!is_valid_location_name(text)) {
      return make_error("'{}' has a control character or more than {} bytes", sanitize_text(text),
                        kMaxLocationNameBytes);
    }
    return std::string(text);
  }
};

template <typename Integer, int64_t kMinimum, int64_t kMaximum>
struct IntegerCodec {
  static constexpr std::string_view kValueName = "INTEGER";
  static std::string format_value(Integer value) { return std::to_string(value); }
  static Result<Integer> parse_value(std::string_view text) {
    const std::optional<int64_t> value = parse_int64(text);
    if (!value || *value < kMinimum || *value > kMaximum) {
      return make_error("'{}' is not an integer from {} to {}", sanitize_text(text), kMinimum,
                        kMaximum);
    }
    return static_cast<Integer>(*value);
  }
};
using PortCodec = IntegerCodec<uint16_t, 1, UINT16_MAX>;
using MillisecondCodec = IntegerCodec<int64_t, 1, 24h / 1ms>;
using CountCodec = IntegerCodec<size_t, 1, INT32_MAX>;

// An address as CLUSTER NODES shows it, or the empty text.
struct SeedCodec {
  static constexpr std::string_view kValueName = "HOST:PORT[@PEER_PORT]";
  static std::string format_value(const std::optional<NodeAddress>& address) {
    return address ? format_text("{}@{}", format_endpoint(address->get_client_endpoint()),
                                 address->peer_port)
                   : "";
  }
  static Result<std::optional<NodeAddress>> parse_value(std::string_view text) {
    if (text.empty()) {
      return std::optional<NodeAddress>();
    }
    const size_t separator = text.find('@');
    SLOTKV_ASSIGN_OR_RETURN(const Endpoint endpoint, parse_endpoint(text.substr(0, separator)));
    SLOTKV_ASSIGN_OR_RETURN(const std::string host, HostCodec::parse_value(endpoint.host));
    const std::string port_text = separator == std::string_view::npos
                                      ? std::to_string(endpoint.port + kDefaultPeerPortOffset)
                                      : std::string(text.substr(separator + 1));
    SLOTKV_ASSIGN_OR_RETURN(const uint16_t peer_port, PortCodec::parse_value(port_text));
    return std::optional(NodeAddress{host, endpoint.port, peer_port});
  }
};

struct DurationCodec {
  static constexpr std::string_view kValueName = "MS";
  static std::string format_value(Duration value) { return std::to_string(value / 1ms); }
  static Result<Duration> parse_value(std::string_view text) {
    SLOTKV_ASSIGN_OR_RETURN(const int64_t count, MillisecondCodec::parse_value(text));
    return Duration(Milliseconds(count));
  }
};

struct MicrosecondCodec {
  static constexpr std::string_view kValueName = "US";
  static std::string format_value(Duration value) { return std::to_string(value / 1us); }
  static Result<Duration> parse_value(std::string_view text) {
    using RangeCodec = IntegerCodec<int64_t, 0, 100ms / 1us>;
    SLOTKV_ASSIGN_OR_RETURN(const int64_t count, RangeCodec::parse_value(text));
    return Duration(count);
  }
};

template <uint64_t kMinimum = kKiB, uint64_t kMaximum = INT64_MAX / 4>
struct SizeCodec {
  static constexpr std::string_view kValueName = "SIZE";
  static std::string format_value(uint64_t byte_count) { return std::to_string(byte_count); }
  static Result<uint64_t> parse_value(std::string_view text) {
    Result<uint64_t> byte_count = parse_byte_size(text);
    if (byte_count && *byte_count < kMinimum) {
      return make_error("'{}' is below the minimum of {} bytes", text, kMinimum);
    }
    if (byte_count && *byte_count > kMaximum) {
      return make_error("'{}' is above the maximum of {} bytes", text, kMaximum);
    }
    return byte_count;
  }
};
// For data that one log entry or peer message must be able to hold.
using MessageSizeCodec = SizeCodec<kKiB, 256 * kMiB>;

template <typename Codec, typename Value>
Result<Value> parse_choice(std::string_view text, Value first, Value second) {
  for (const Value value : {first, second}) {
    if (equals_ignoring_case(text, Codec::format_value(value))) {
      return value;
    }
  }
  return make_error("'{}' is neither '{}' nor '{}'", sanitize_text(text),
                    Codec::format_value(first), Codec::format_value(second));
}

struct BooleanCodec {
  static constexpr std::string_view kValueName = "yes|no";
  static std::string format_value(bool value) { return value ? "yes" : "no"; }
  static Result<bool> parse_value(std::string_view text) {
    return parse_choice<BooleanCodec>(text, true, false);
  }
};

struct DurabilityCodec {
  static constexpr std::string_view kValueName = "fsync|replicated";
  static std::string format_value(Durability durability) {
    return durability == Durability::kFsync ? "fsync" : "replicated";
  }
  static Result<Durability> parse_value(std::string_view text) {
    return parse_choice<DurabilityCodec>(text, Durability::kFsync, Durability::kReplicated);
  }
};

struct EventFlagsCodec {
  static constexpr std::string_view kValueName = "FLAGS";
  static std::string format_value(KeyEventFlags flags) { return format_event_flags(flags); }
  static Result<KeyEventFlags> parse_value(std::string_view text) {
    return parse_event_flags(text);
  }
};

struct SlotSetCodec {
  static constexpr std::string_view kValueName = "SLOTS";
  static std::string format_value(const SlotSet& slots) { return format_slot_set(slots); }
  static Result<SlotSet> parse_value(std::string_view text) {
    return text.empty() ? SlotSet{} : parse_slot_set(text);
  }
};

// `get_field` returns a reference into a const or mutable NodeSettings. `update_dependents` runs
// after each assignment.
template <typename Codec, typename FieldGetter>
SettingSpec define_setting(std::string_view name, Mutability mutability, FieldGetter get_field,
                           std::string_view description,
                           void (*update_dependents)(NodeSettings&) = nullptr) {
  return {name,
          description,
          mutability,
          Codec::kValueName,
          [=](const NodeSettings& settings) { return Codec::format_value(get_field(settings)); },
          [=](NodeSettings& settings, std::string_view text) -> Status {
            const auto value = Codec::parse_value(text);
            SLOTKV_RETURN_IF_ERROR(value);
            get_field(settings) = *value;
            if (update_dependents != nullptr) {
              update_dependents(settings);
            }
            return {};
          }};
}

void derive_import_budget(NodeSettings& settings) {
  if (!settings.has_explicit_import_budget) {
    settings.memory.import_budget_bytes = settings.memory.max_memory_bytes / 4;
  }
}

void mark_import_budget_explicit(NodeSettings& settings) {
  settings.has_explicit_import_budget = true;
}

void derive_election_timeout(NodeSettings& settings) {
  const ReplicationConfig defaults;
  if (!settings.has_explicit_election_timeout) {
    const Duration interval =
        std::max(settings.replication.heartbeat_interval, defaults.heartbeat_interval);
    settings.replication.election_timeout =
        defaults.election_timeout + 3 * (interval - defaults.heartbeat_interval);
  }
}

void mark_election_timeout_explicit(NodeSettings& settings) {
  settings.has_explicit_election_timeout = true;
}

#define FIELD(path) ([](auto& settings) -> auto& { return settings.path; })

std::vector<SettingSpec> build_settings_table() {
  using enum Mutability;
  // clang-format off
  return {
      define_setting<PortCodec>("port", kStartup, FIELD(address.client_port),
          "TCP port for clients (required)"),
      define_setting<PathCodec>("data-dir", kStartup, FIELD(data_directory),
          "Directory for the log and checkpoints, created if missing (required)"),
      define_setting<PortCodec>("peer-port", kStartup, FIELD(address.peer_port),
          "TCP port for other nodes (default: port + 10000)"),
      define_setting<HostCodec>("bind", kStartup, FIELD(bind_host),
          "Address to listen on; beyond loopback it requires a password and a cluster secret"),
      define_setting<HostCodec>("announce-host", kStartup, FIELD(address.host),
          "Address at which clients and other nodes reach this node (default: bind)"),
      define_setting<LocationCodec>("availability-zone", kNodeRuntime, FIELD(profile.zone),
          "Zone of this node's machine, for placement and for clients (default: none)"),
      define_setting<LocationCodec>("host-id", kNodeRuntime, FIELD(profile.host_id),
          "Name of this node's machine, for placement, drain and restart (default: announce-host)"),
      define_setting<PathCodec>("password-file", kStartup, FIELD(password_file),
          "File with the password of the user 'default', who may run every command"),
      define_setting<PathCodec>("users-file", kStartup, FIELD(users_file),
          "File of 'name = role password' lines; roles: admin, application, read-only, monitor"),
      define_setting<PathCodec>("cluster-secret-file", kStartup, FIELD(cluster_secret_file),
          "File with the secret that all nodes of the cluster share"),
      define_setting<PathCodec>("tls-cert-file", kStartup, FIELD(tls.certificate_file),
          "PEM certificate chain, valid for announce-host; enables TLS for clients and peers"),
      define_setting<PathCodec>("tls-key-file", kStartup, FIELD(tls.key_file),
          "Unencrypted PEM private key of tls-cert-file"),
      define_setting<PathCodec>("tls-ca-cert-file", kStartup, FIELD(tls.ca_file),
          "PEM authorities that verify peers and clients (default for peers: the system's)"),
      define_setting<BooleanCodec>("tls-auth-clients", kStartup, FIELD(requires_client_certificate),
          "Require clients to present a certificate signed by tls-ca-cert-file"),
      define_setting<BooleanCodec>("tls-system-groups", kStartup, FIELD(uses_system_tls_groups),
          "Use the key exchange groups of openssl.cnf instead of preferring X25519 and P-256"),
      define_setting<BooleanCodec>("ignore-cluster-settings", kStartup,
          FIELD(ignores_cluster_settings),
          "Keep this node's flags and file in effect despite `slotkv config set`"),
      define_setting<PathCodec>("pid-file", kStartup, FIELD(pid_file),
          "File that holds the process ID while the server runs"),
      define_setting<PathCodec>("marker-dir", kStartup, FIELD(marker_directory),
          "Directory on tmpfs for the marker that tells a process restart from an old disk"),
      define_setting<PathCodec>("agent-dir", kStartup, FIELD(agent_directory),
          "Directory of this host's agent (default: none)"),
      define_setting<IntegerCodec<uint16_t, 0, UINT16_MAX>>("agent-port", kStartup,
          FIELD(agent_port), "Has no effect"),
      define_setting<IntegerCodec<uint16_t, 0, UINT16_MAX>>("agent-proxy-port", kStartup,
          FIELD(agent_proxy_port), "Has no effect"),
      define_setting<DurabilityCodec>("durability", kStartup, FIELD(durability),
          "Acknowledge a write once two nodes have synced it, or have it in the page cache"),
      define_setting<MicrosecondCodec>("batch-interval-us", kRuntime, FIELD(batch_interval),
          "Time between request batches, while waiting does not lower throughput; 0 disables it"),

      define_setting<IntegerCodec<uint16_t, 0, UINT16_MAX>>("metrics-port", kStartup,
          FIELD(metrics_port), "HTTP port for /metrics, /healthz and /readyz; 0 disables it"),
      define_setting<HostCodec>("metrics-bind", kStartup, FIELD(metrics_bind_host),
          "Address of metrics-port, which has neither TLS nor authentication"),
      define_setting<IntegerCodec<int64_t, -1, INT64_MAX>>("slowlog-log-slower-than", kRuntime,
          FIELD(slow_log_threshold_us),
          "Execution time in microseconds from which a request enters the slow log; -1 for never"),
      define_setting<IntegerCodec<size_t, 0, 10'000>>("slowlog-max-len", kRuntime,
          FIELD(max_slow_log_entry_count), "Limit on the entries of the slow log"),

      define_setting<SizeCodec<kMiB>>("maxmemory", kRuntime, FIELD(memory.max_memory_bytes),
          "Memory for keys and transfers; at this less import-budget, writes that grow memory are refused",
          derive_import_budget),
      define_setting<SizeCodec<>>("import-budget", kRuntime, FIELD(memory.import_budget_bytes),
          "Part of maxmemory set aside for imports and migrations (default: a quarter)",
          mark_import_budget_explicit),
      define_setting<DurationCodec>("import-grace-ms", kRuntime, FIELD(transfer.import_grace),
          "An open import rolls back this long after its last source has left"),
      define_setting<DurationCodec>("import-idle-timeout-ms", kRuntime,
          FIELD(transfer.import_idle_timeout),
          "An open import rolls back after this long without a newly applied command"),
      define_setting<DurationCodec>("migration-timeout-ms", kRuntime,
          FIELD(transfer.migration_timeout),
          "A migration that can still roll back does so after this long without a message"),
      define_setting<DurationCodec>("migration-freeze-timeout-ms", kRuntime,
          FIELD(transfer.freeze_timeout),
          "A source resumes writes, and tries again later, unless its target prepares in this time"),
      define_setting<SlotSetCodec>("debug-paused-handoff-slots", kNodeRuntime,
          FIELD(transfer.paused_handoff_slots),
          "For tests only: a migration with one of these slots stays frozen before its handoff"),
      define_setting<SizeCodec<kKiB, 32 * kMiB>>("migration-window-size", kRuntime,
          FIELD(transfer.max_window_bytes),
          "Limit on the migration data that one target has not acknowledged"),
      define_setting<SizeCodec<kMiB, 1024 * kGiB>>("host-transfer-rate", kRuntime,
          FIELD(transfer.host_bytes_per_second),
          "Bytes per second for all transfers of a busy server with several nodes"),
      define_setting<MessageSizeCodec>("transfer-batch-size", kRuntime,
          FIELD(transfer.max_bytes_per_iteration),
          "Migration and import data that one event loop iteration processes"),

      define_setting<DurationCodec>("slot-move-timeout-ms", kRuntime, FIELD(slot_move_timeout),
          "How long a request waits for a moving slot before it is redirected; on a primary in a handoff, at least unavailable-timeout-ms"),
      define_setting<DurationCodec>("unavailable-timeout-ms", kRuntime, FIELD(unavailable_timeout),
          "How long a request waits for a primary, a barrier or a handoff before it is refused"),
      define_setting<DurationCodec>("unknown-outcome-timeout-ms", kRuntime,
          FIELD(unknown_outcome_timeout),
          "How long a deposed primary waits for the outcome of a write before it answers UNKNOWN"),

      define_setting<CountCodec>("maxclients", kRuntime, FIELD(clients.max_client_count),
          "Limit on client connections"),
      define_setting<CountCodec>("max-unauthenticated-clients", kRuntime,
          FIELD(clients.max_unauthenticated_count),
          "Limit on client connections that have yet to authenticate"),
      define_setting<DurationCodec>("auth-timeout-ms", kRuntime,
          FIELD(clients.authentication_timeout),
          "A client that must authenticate is disconnected unless it does so in this time"),
      define_setting<IntegerCodec<size_t, 0, INT32_MAX>>("timeout", kRuntime,
          FIELD(clients.idle_timeout_seconds),
          "Seconds after which an idle client is disconnected, unless it is blocked or has subscriptions; 0 disables this"),
      define_setting<DurationCodec>("shed-delay-ms", kRuntime, FIELD(clients.shed_delay),
          "Queueing delay from which plain reads get OVERLOADED; plain writes get it from 1.5 times that"),
      define_setting<BooleanCodec>("shed-all-clients", kRuntime, FIELD(clients.sheds_all_clients),
          "Also shed the requests of clients that have not sent CLIENT CAPA overload"),
      define_setting<SizeCodec<>>("max-input-memory", kRuntime, FIELD(clients.max_input_bytes),
          "Limit on the unprocessed requests of all clients together"),
      define_setting<MessageSizeCodec>("max-transaction-memory", kRuntime,
          FIELD(clients.max_queued_transaction_bytes),
          "Limit on the queued commands and watched keys of all clients together"),
      define_setting<SizeCodec<>>("max-output-memory", kRuntime, FIELD(clients.max_output_bytes),
          "Limit on the held and unsent replies of all clients together"),
      define_setting<SizeCodec<kKiB, kMaxValueBytes>>("proto-max-bulk-len", kRuntime,
          FIELD(requests.max_argument_bytes), "Limit on the size of one argument"),
      define_setting<MessageSizeCodec>("max-request-size", kRuntime,
          FIELD(requests.max_request_bytes), "Limit on the size of one request"),
      define_setting<MessageSizeCodec>("max-inline-size", kRuntime,
          FIELD(requests.max_inline_bytes), "Limit on the size of one inline request"),
      define_setting<IntegerCodec<size_t, 16, INT32_MAX>>("max-argument-count", kRuntime,
          FIELD(requests.max_argument_count), "Limit on the arguments of one request"),

      define_setting<BooleanCodec>("read-only", kClusterOnly, FIELD(is_read_only),
          "Refuse all writes except those of slotkv mirror"),
      define_setting<LocationCodec>("mirror-owner", kClusterOnly, FIELD(mirror_owner),
          "The ID of the mirror that has claimed this standby"),
      define_setting<BooleanCodec>("mirror-incomplete", kClusterOnly, FIELD(is_mirror_incomplete),
          "Refuse reads and copies of this standby, which has only part of a mirror's position"),
      define_setting<EventFlagsCodec>("notify-keyspace-events", kRuntime,
          FIELD(keyspace_event_flags),
          "The keyspace events that this node publishes, such as Ex for expiries (default: none)"),
      define_setting<SizeCodec<>>("max-subscriber-output", kRuntime,
          FIELD(clients.max_subscriber_output_bytes),
          "A subscriber is disconnected if its unsent messages would exceed this"),
      define_setting<SizeCodec<>>("max-subscription-memory", kRuntime,
          FIELD(clients.max_subscription_bytes),
          "Limit on the subscriptions of all clients together"),
      define_setting<SizeCodec<>>("max-tracking-memory", kRuntime,
          FIELD(clients.max_tracking_bytes),
          "Limit on the keys and prefixes of CLIENT TRACKING; the oldest keys are invalidated"),
      define_setting<IntegerCodec<size_t, 0, INT64_MAX>>("tracking-table-max-keys", kRuntime,
          FIELD(clients.max_tracked_key_count), "Limit on the number of those keys; 0 for none"),
      define_setting<SizeCodec<>>("max-message-history", kRuntime,
          FIELD(clients.max_feed_history_bytes),
          "Committed messages and events that a member keeps for nodes and proxies that are behind"),

      define_setting<DurationCodec>("execution-timeout-ms", kRuntime, FIELD(execution_timeout),
          "A transaction, pattern search or set operation is rolled back after running this long"),
      define_setting<IntegerCodec<size_t, 1024, kMaxCollectedElementCount>>("max-command-elements",
          kRuntime, FIELD(max_command_element_count),
          "Limit on the elements that one sort, set operation, search or sample collects"),
      define_setting<DurationCodec>("script-timeout-ms", kRuntime, FIELD(scripts.timeout),
          "A script rolls back after this time, or after execution-timeout-ms if that is less"),
      define_setting<SizeCodec<kMiB, 256 * kMiB>>("max-script-memory", kRuntime,
          FIELD(scripts.max_memory_bytes), "A script rolls back if it allocates more than this"),
      define_setting<SizeCodec<>>("script-cache-size", kRuntime, FIELD(scripts.max_cache_bytes),
          "Limit on the sources of cached scripts"),

      define_setting<BooleanCodec>("evict-slow-hosts", kRuntime, FIELD(health.evicts_slow_hosts),
          "Move primaries away from a slow host, and withdraw its replicas from clients"),
      define_setting<DurationCodec>("slow-host-threshold-ms", kRuntime,
          FIELD(health.slow_threshold),
          "The least round trip, sync time or scheduling delay that can make a host slow"),
      define_setting<DurationCodec>("slow-host-hold-off-ms", kRuntime, FIELD(health.slow_hold_off),
          "A host stays slow this long after its recovery; each relapse doubles it"),
      define_setting<BooleanCodec>("balance-primaries", kRuntime, FIELD(health.balances_primaries),
          "Move primaries until all hosts have equally many"),
      define_setting<LocationCodec>("primary-zone", kClusterOnly, FIELD(primary_zone),
          "The zone to which balance-primaries moves the primaries (default: none)"),
      define_setting<DurationCodec>("primary-balance-delay-ms", kRuntime,
          FIELD(health.balance_delay),
          "No primary moves for balance this soon after its election or its successor's outage"),
      define_setting<IntegerCodec<size_t, 0, 100>>("saturation-percent", kRuntime,
          FIELD(health.saturation_percent),
          "The CPU usage of an event loop from which its hot slots and nodes move"),
      define_setting<BooleanCodec>("spread-hot-slots", kRuntime, FIELD(health.spreads_hot_slots),
          "Migrate hot slots that together saturate an event loop to separate shards"),
      define_setting<BooleanCodec>("spread-spanned-slots", kRuntime,
          FIELD(health.spreads_spanned_slots),
          "Also migrate a hot slot that requests have used together with other slots"),
      define_setting<DurationCodec>("hot-slot-hold-off-ms", kRuntime,
          FIELD(health.hot_slot_hold_off),
          "A shard neither gives nor takes a hot slot this soon after any of its migrations"),
      define_setting<DurationCodec>("heartbeat-interval-ms", kStartup,
          FIELD(replication.heartbeat_interval), "Time between the messages of an idle primary",
          derive_election_timeout),
      define_setting<DurationCodec>("election-timeout-ms", kStartup,
          FIELD(replication.election_timeout),
          "Minimum silence that starts an election; slow round trips raise it, and "
          "heartbeat-interval-ms its default", mark_election_timeout_explicit),
      define_setting<MicrosecondCodec>("replica-coalescing-us", kStartup,
          FIELD(replication.coalescing_interval),
          "Minimum time between messages to a replica outside the fastest quorum; 0 disables it"),
      define_setting<DurationCodec>("replica-read-timeout-ms", kStartup,
          FIELD(replication.replica_read_timeout),
          "A replica stops serving reads after this long without contact with a primary"),
      define_setting<BooleanCodec>("auto-repair", kRuntime, FIELD(repair.is_enabled),
          "Whether a primary replaces a voter that is down with a spare"),
      define_setting<BooleanCodec>("require-suspension-witness", kRuntime,
          FIELD(repair.needs_suspension_witness),
          "Whether a primary suspends a silent voter only if a node on a fourth host answers"),
      define_setting<DurationCodec>("repair-delay-ms", kRuntime, FIELD(repair.delay),
          "A voter is replaced once it has been down for this long, and at least 1 s"),
      define_setting<IntegerCodec<size_t, 0, 100>>("repair-max-down-percent", kRuntime,
          FIELD(repair.max_down_percent),
          "No repair starts while more than this share of the hosts, and more than one, is down"),
      define_setting<SizeCodec<kMiB, 1024 * kGiB>>("host-repair-rate", kRuntime,
          FIELD(repair.host_bytes_per_second),
          "Bytes per second for all copies to new members that one host sends or receives"),
      define_setting<SeedCodec>("rejoin-seed", kNodeRuntime, FIELD(rejoin_seed),
          "A node at which moved members meet. Asserts that none runs at its former address"),
      define_setting<DurationCodec>("busy-timeout-ms", kStartup, FIELD(busy_timeout),
          "A node that computes this long for one command or transaction counts as silent"),
      define_setting<DurationCodec>("disk-stall-timeout-ms", kStartup,
          FIELD(replication.disk_stall_timeout),
          "A log write that takes this long marks the disk unhealthy"),
      define_setting<SizeCodec<0, 1024 * 1024 * kGiB>>("min-free-disk-space", kRuntime,
          FIELD(min_free_disk_bytes),
          "Writes that add data get OOM unless a quorum of the shard has this much free disk space"),
      define_setting<MessageSizeCodec>("max-uncommitted-size", kStartup,
          FIELD(replication.max_uncommitted_bytes),
          "Uncommitted log at which a primary pauses writers"),
      define_setting<SizeCodec<>>("repl-backlog-size", kStartup,
          FIELD(replication.max_backlog_bytes),
          "Log kept in memory for members that are behind; beyond it they receive a snapshot"),
      define_setting<SizeCodec<>>("checkpoint-log-size", kStartup,
          FIELD(replication.checkpoint_log_bytes),
          "A checkpoint starts once the log exceeds this size and that of the last checkpoint"),
      define_setting<MessageSizeCodec>("snapshot-chunk-size", kStartup,
          FIELD(replication.snapshot_chunk_bytes),
          "Checkpoint or snapshot data that one event loop iteration encodes"),
  };
  // clang-format on
}

#undef FIELD

}  // namespace

std::span<const SettingSpec> get_settings_table() {
  static const std::vector<SettingSpec> table = build_settings_table();
  return table;
}

const SettingSpec* find_setting(std::string_view name) {
  const std::span<const SettingSpec> table = get_settings_table();
  const auto setting = std::ranges::find_if(
      table, [&](const SettingSpec& spec) { return equals_ignoring_case(spec.name, name); });
  return setting == table.end() ? nullptr : &*setting;
}

Status check_node_may_assign(const SettingSpec& setting) {
  if (setting.mutability == Mutability::kClusterOnly) {
    return make_error("{} must be equal on all nodes; use `slotkv config set`", setting.name);
  }
  return {};
}

void copy_setting(const SettingSpec& setting, const NodeSettings& source, NodeSettings& target) {
  std::ignore = setting.assign_value(target, setting.format_value(source));
  if (setting.name == "import-budget") {
    target.has_explicit_import_budget = source.has_explicit_import_budget;
    derive_import_budget(target);
  }
}

void derive_default_address(NodeSettings& settings) {
  NodeAddress& address = settings.address;
  if (address.host.empty()) {
    address.host = settings.bind_host;
  }
  if (address.peer_port == 0 && address.client_port + kDefaultPeerPortOffset <= UINT16_MAX) {
    address.peer_port = static_cast<uint16_t>(address.client_port + kDefaultPeerPortOffset);
  }
}

Status validate_settings(const NodeSettings& settings) {
  const NodeAddress& address = settings.address;
  if (address.client_port != 0 && address.peer_port == 0) {
    return make_error("port={} requires peer-port, since port + {} exceeds 65535",
                      address.client_port, kDefaultPeerPortOffset);
  }
  if (address.client_port != 0 && address.peer_port == address.client_port) {
    return make_error("port and peer-port are both {}", address.client_port);
  }
  if (settings.metrics_port != 0 && (settings.metrics_port == address.client_port ||
                                     settings.metrics_port == address.peer_port)) {
    return make_error("metrics-port={} must differ from port and peer-port", settings.metrics_port);
  }
  if (address.host == "0.0.0.0" || address.host == "::") {
    return make_error("clients cannot be redirected to {}: set announce-host", address.host);
  }
  if (settings.tls.certificate_file.empty() && settings.tls != TlsFiles{}) {
    return make_error("tls-key-file and tls-ca-cert-file require tls-cert-file");
  }
  if (settings.requires_client_certificate && settings.tls.ca_file.empty()) {
    return make_error("tls-auth-clients=yes requires tls-ca-cert-file");
  }
  if (settings.memory.import_budget_bytes >= settings.memory.max_memory_bytes) {
    return make_error("import-budget={} must be less than maxmemory={}, which includes it",
                      settings.memory.import_budget_bytes, settings.memory.max_memory_bytes);
  }
  if (settings.replication.election_timeout < 2 * settings.replication.heartbeat_interval) {
    return make_error("election-timeout-ms={} must be at least twice heartbeat-interval-ms={}",
                      settings.replication.election_timeout / 1ms,
                      settings.replication.heartbeat_interval / 1ms);
  }
  return {};
}

}  // namespace slotkv
