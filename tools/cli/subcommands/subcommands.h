#pragma once

// One function for each subcommand, each in the file of the same name. All are idempotent: after an
// interruption, running one again finishes its work. Those that operate on an existing cluster
// expect that `cluster` has fetched the seed's map.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/backup/backup_options.h"
#include "cli/cluster/cluster_client.h"
#include "cli/cluster/placement.h"
#include "cli/cluster/slot_plan.h"
#include "cli/import/import_options.h"
#include "cli/import/source_node.h"
#include "cli/local/simulated_hosts.h"
#include "cli/mirror/mirror_options.h"
#include "cli/rebalance/slot_usage.h"

namespace slotkv::cli {

inline constexpr size_t kDefaultLocalShardCount = 3;

struct LocalStartOptions {
  std::filesystem::path directory;
  // If given for an existing directory, these three must match it.
  std::optional<size_t> shard_count;
  std::optional<uint16_t> base_port;
  std::optional<size_t> server_count;  // For each host.
  std::optional<size_t> host_count;
  size_t zone_count = 0;  // Zero leaves the zones as they are.
  client::CredentialOptions credential_options;
  std::vector<std::string> server_flags;
  Duration timeout{};
};

Status run_local_start(LocalStartOptions options);
Status run_local_stop(const std::filesystem::path& directory);

Status run_create(ClusterClient& cluster, const std::vector<Endpoint>& endpoints,
                  const SlotSet& reserved_slots, PlacementPolicy policy);
Status run_status(ClusterClient& cluster, bool is_json, bool is_verbose);
Status run_check(ClusterClient& cluster, PlacementPolicy policy, bool is_verbose);
Status run_add_shard(ClusterClient& cluster, const std::vector<Endpoint>& endpoints,
                     PlacementPolicy policy);

struct TopOptions {
  double interval_seconds = 2;
  std::optional<size_t> report_count;  // Selects plain output, as `is_json` does.
  bool is_json = false;
  bool shows_nodes = false;

  Duration get_interval() const {
    return std::chrono::duration_cast<Duration>(interval_seconds * 1s);
  }
};

Status run_top(ClusterClient& cluster, const TopOptions& options);

struct ReplaceNodeOptions {
  std::string old_selector;
  std::string shard_selector;  // Instead of old_selector, for a shard that is missing a voter.
  Endpoint new_endpoint;
  PlacementPolicy policy = PlacementPolicy::kSafe;
};

Status run_replace_node(ClusterClient& cluster, const ReplaceNodeOptions& options);

Status run_add_spare(ClusterClient& cluster, std::span<const Endpoint> endpoints);
Status run_list_spares(ClusterClient& cluster);
Status run_remove_spare(ClusterClient& cluster, std::span<const Endpoint> endpoints);
Status run_fix_placement(ClusterClient& cluster, std::span<const Endpoint> endpoints,
                         bool is_dry_run);

enum class FailoverDirection : uint8_t { kToNode, kFromNode };

Status run_failover(ClusterClient& cluster, std::string_view selector, FailoverDirection direction);

struct RecoverOptions {
  bool is_fenced = false;  // The operator's confirmation that no unreachable member runs.
  bool drops_retained = false;
  SlotPlanOptions plan;
};

Status run_cluster_recover(ClusterClient& cluster, const RecoverOptions& options);
// Forces only the quorum of the shard of `endpoint`, and adds no spare.
Status run_shard_recover(ClusterClient& cluster, const Endpoint& endpoint,
                         const RecoverOptions& options);
struct BrokenTransactionSummary {
  size_t entry_count = 0;
  bool is_complete = true;  // Every shard has answered, and awaits no earlier outcome.
};
// Waits until `shards` have exchanged their outcomes, and prints their entries.
Result<BrokenTransactionSummary> print_broken_transactions(ClusterClient& cluster,
                                                           ShardStates& shards,
                                                           bool clears_lists = false);
Status run_broken_transactions(ClusterClient& cluster, bool clears_lists);
Status run_recreate(ClusterClient& cluster, std::string_view shard_selector,
                    const std::vector<Endpoint>& endpoints, const SlotSet& reserved_slots,
                    bool is_fenced);

struct MaintenanceOptions {
  std::string host;  // Empty for a restart of all hosts.
  int64_t client_timeout_seconds = 5;
  bool restarts_all = false;  // Also the nodes that an interrupted run has restarted.

  Duration get_client_timeout() const { return client_timeout_seconds * 1s; }
};

Status run_drain(ClusterClient& cluster, const MaintenanceOptions& options);
Status run_undrain(ClusterClient& cluster, const MaintenanceOptions& options);  // In drain.cpp.
Status run_restart(ClusterClient& cluster, const MaintenanceOptions& options);

struct RebalanceOptions {
  BalanceMetric metric = BalanceMetric::kSlots;
  std::vector<SlotSet> groups;
  std::optional<double> tolerance_percent;
  Duration sample_duration = 5s;
  bool is_dry_run = false;
};

// A nonzero `drained_shard_id` gives up all its slots.
Status run_rebalance(ClusterClient& cluster, const RebalanceOptions& options,
                     ShardId drained_shard_id = {});
Status run_remove_shard(ClusterClient& cluster, std::string_view selector,
                        const RebalanceOptions& options, bool is_fenced);
Status run_cancel_removal(ClusterClient& cluster, std::string_view selector);

// See plan_gathering for `preferred_owner`.
Status run_group_add(ClusterClient& cluster, const SlotGroup& group, ShardId preferred_owner = {});
Status run_group_list(ClusterClient& cluster, bool is_json);
Status run_group_remove(ClusterClient& cluster, const std::string& name);

Status run_config_get(ClusterClient& cluster, const std::vector<std::string>& patterns);
Status run_config_set(ClusterClient& cluster, const std::vector<std::string>& names_and_values);
Status run_config_unset(ClusterClient& cluster, const std::vector<std::string>& names);

Status run_import(ClusterClient& cluster, const ImportOptions& options);
// Lets every node of the source at `url` accept writes again after `import --follow`.
Status run_unfence(const std::string& url, const client::CredentialOptions& credential_options);
// For a promotion. Omits the standalone servers that only a Sentinel lists.
Status unfence_source(const SourceNode& seed);

Status run_mirror(ClusterClient& source, const MirrorOptions& options);
Status run_promote(const MirrorOptions& options,
                   const client::CredentialOptions& source_credentials, Duration timeout);

Status run_backup(ClusterClient& cluster, const BackupOptions& options);
Status run_backup_status(const std::string& directory, bool verifies_checksums, bool is_json);

}  // namespace slotkv::cli
