// The command line of `slotkv`. This is the only file that includes CLI11, which compiles slowly.

#include <CLI/CLI.hpp>

#include "cli/backup/restore_time.h"
#include "cli/cluster/selector.h"
#include "cli/import/source_replicas.h"
#include "cli/import/source_url.h"
#include "cli/subcommands/subcommands.h"
#include "client/credential_flags.h"
#include "util/command_line.h"

namespace slotkv::cli {
namespace {

constexpr int64_t kMaxSeconds = 86'400;

template <typename Value>
Value require_valid(const std::string& option_name, Result<Value> result) {
  if (!result) {
    throw CLI::ValidationError(option_name, result.get_error().message);
  }
  return *std::move(result);
}

template <typename Target, typename Value>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Target& value,
                               Result<Value> (*parse)(std::string_view), const std::string& help) {
  return command.add_option_function<std::string>(
      name, [=, &value](const std::string& text) { value = require_valid(name, parse(text)); },
      help);
}

template <typename Value>
CLI::Option* add_parsed_list(CLI::App& command, const std::string& name, std::vector<Value>& values,
                             Result<Value> (*parse)(std::string_view), const std::string& help) {
  const auto parse_all = [=, &values](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      values.push_back(require_valid(name, parse(text)));
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, parse_all, help);
}

void add_endpoint_option(CLI::App& command, const std::string& name, Endpoint& endpoint,
                         const std::string& help) {
  add_parsed_option(command, name, endpoint, parse_endpoint, help)
      ->type_name("HOST:PORT")
      ->required();
}

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& help) {
  CLI::App& command = *parent.add_subcommand(name, help);
  command.set_version_flag("--version", parent.version());
  return command;
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name, const std::string& help) {
  return *add_command(parent, name, help).require_subcommand(1);
}

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", "slotkv " SLOTKV_VERSION);
    app_.require_subcommand(1);

    CLI::App& local = add_command_group(app_, "local", "Run a whole cluster on this machine");
    define_local_start(local);
    define_local_stop(local);
    CLI::App& cluster = add_command_group(app_, "cluster", "Create, inspect and change a cluster");
    define_create(cluster);
    define_status(cluster);
    define_check(cluster);
    define_add_shard(cluster);
    define_remove_shard(cluster);
    define_replace_node(cluster);
    define_cluster_recover(cluster);
    define_broken_transactions(cluster);
    define_spare_commands(cluster);
    define_rebalance(cluster);
    define_failover(cluster);
    define_fix_placement(cluster);
    define_maintenance_commands(cluster);
    define_group_commands(add_command_group(
        cluster, "group", "Keep the slots of multi-slot transactions on one shard"));
    CLI::App& shard = add_command_group(app_, "shard", "Repair a shard that has lost its quorum");
    define_shard_recover(shard);
    define_recreate(shard);
    define_config_commands(
        add_command_group(app_, "config", "Show and change the settings of all nodes"));
    define_import();
    define_unfence();
    define_backup();
    define_backup_status();
    define_mirror();
    define_promote();
    define_top();
    app_.footer(
        "Example: slotkv local start --dir /tmp/slotkv && slotkv cluster status --seed "
        "127.0.0.1:7000");
  }

  int run_program(int argument_count, char** arguments) {
    if (const auto exit_status = parse_main_arguments(app_, argument_count, arguments)) {
      return *exit_status;
    }
    if (!status_) {
      std::fprintf(stderr, "slotkv: %s\n", status_.get_error().message.c_str());
    }
    return status_ ? EXIT_SUCCESS : EXIT_FAILURE;
  }

 private:
  using Operation = std::function<Status(ClusterClient&)>;

  // Adds the options of every command that connects to nodes. `action` receives the timeout.
  CLI::App& add_connecting_command(CLI::App& parent, const std::string& name,
                                   const std::string& help, Duration default_timeout,
                                   const std::function<Status(Duration)>& action) {
    CLI::App& command = add_command(parent, name, help);
    client::add_credential_flags(command, credential_options_);
    add_timeout_option(command, default_timeout);
    return *command.callback([=, this] { status_ = action(get_timeout(default_timeout)); });
  }

  void add_timeout_option(CLI::App& command, Duration default_timeout) {
    command.add_option("--timeout", timeout_seconds_, "Longest wait without progress")
        ->transform(normalize_decimal)
        ->check(CLI::Range(int64_t{0}, kMaxSeconds).description(""))
        ->type_name("SECONDS")
        ->default_str(std::to_string(default_timeout / 1s));
  }

  Duration get_timeout(Duration default_timeout) const {
    return timeout_seconds_ ? *timeout_seconds_ * 1s : default_timeout;
  }

  CLI::App& add_node_command(CLI::App& parent, const std::string& name, const std::string& help,
                             Duration default_timeout, const Operation& operation) {
    const auto action = [=, this](Duration timeout) -> Status {
      SLOTKV_ASSIGN_OR_RETURN(const client::Credentials credentials,
                              client::load_credentials(credential_options_));
      ClusterClient cluster(credentials, timeout);
      return operation(cluster);
    };
    return add_connecting_command(parent, name, help, default_timeout, action);
  }

  // For an `operation` that must run while no node serves, and so with a map of any age.
  CLI::App& add_stale_map_command(CLI::App& parent, const std::string& name,
                                  const std::string& help, Duration default_timeout,
                                  const Operation& operation,
                                  const std::string& seed_flag = "--seed") {
    CLI::App& command = add_node_command(parent, name, help, default_timeout,
                                         [=, this](ClusterClient& cluster) -> Status {
                                           SLOTKV_RETURN_IF_ERROR(cluster.wait_for_seed(endpoint_));
                                           return operation(cluster);
                                         });
    add_endpoint_option(command, seed_flag, endpoint_, "Any node or proxy of the cluster");
    return command;
  }

  CLI::App& add_seeded_command(CLI::App& parent, const std::string& name, const std::string& help,
                               Duration default_timeout, const Operation& operation,
                               const std::string& seed_flag = "--seed") {
    const auto run_with_current_map = [=](ClusterClient& cluster) -> Status {
      SLOTKV_RETURN_IF_ERROR(wait_for_current_map(cluster));
      return operation(cluster);
    };
    return add_stale_map_command(parent, name, help, default_timeout, run_with_current_map,
                                 seed_flag);
  }

  void add_directory_option(CLI::App& command) {
    command.add_option("--dir", directory_, "Directory with one subdirectory for each node")
        ->type_name("DIRECTORY")
        ->required();
  }

  void add_new_nodes_option(
      CLI::App& command, const std::string& help =
                             "Running servers with empty data directories, three for each shard") {
    add_parsed_list(command, "nodes", new_endpoints_, parse_endpoint, help)
        ->type_name("HOST:PORT")
        ->required();
  }

  void add_reserve_option(CLI::App& command) {
    add_parsed_option(command, "--reserve", reserved_slots_, parse_slot_set,
                      "Slots that serve nothing until an import commits, such as 0-299")
        ->type_name("SLOTS");
  }

  void add_unsafe_placement_flag(CLI::App& command) {
    command.add_flag_callback(
        std::string(kAllowUnsafeFlag),
        [this] { replacement_.policy = placement_policy_ = PlacementPolicy::kAllowUnsafe; },
        "Accept shards that stop when one zone or host fails");
  }

  void add_verbose_flag(CLI::App& command) {
    command.add_flag("--verbose", is_verbose_, "Do not shorten the lists of a large cluster");
  }

  void add_fenced_flag(CLI::App& command) {
    command.add_flag("--fenced", is_fenced_,
                     "Confirm that the process of every member that does not answer has ended");
  }

  void add_planning_options(CLI::App& command) {
    add_parsed_list(command, "--keep-together", rebalance_.groups, parse_slot_set,
                    "Slots that must share a shard, such as 0-99,512. May be repeated")
        ->type_name("SLOTS");
    command.add_flag("--dry-run", rebalance_.is_dry_run, "Print the plan and change nothing");
  }

  void define_local_start(CLI::App& parent) {
    const auto action = [this](Duration timeout) {
      local_.credential_options = credential_options_;
      local_.directory = directory_;
      local_.timeout = timeout;
      return run_local_start(local_);
    };
    CLI::App& command = add_connecting_command(
        parent, "start", "Create or reopen a cluster, and wait until it serves", 120s, action);
    add_directory_option(command);
    command.add_option("--shards", local_.shard_count, "Number of shards, each with three nodes")
        ->transform(normalize_decimal)
        ->check(CLI::Range(size_t{1}, kSlotCount))
        ->default_str(std::to_string(kDefaultLocalShardCount));
    command.add_option("--base-port", local_.base_port, "First of the nodes' consecutive ports")
        ->transform(normalize_decimal)
        ->check(CLI::Range(1, UINT16_MAX))
        ->default_str(std::to_string(kDefaultBasePort));
    command
        .add_option("--hosts", local_.host_count,
                    "Number of simulated hosts, each with one agent; 0 runs no agents")
        ->transform(normalize_decimal)
        ->check(CLI::Range(0, UINT16_MAX))
        ->default_str(std::to_string(kDefaultLocalHostCount));
    command
        .add_option("--servers", local_.server_count,
                    "Number of server processes on each host. Default: that of slotkv-agent")
        ->transform(normalize_decimal)
        ->check(CLI::Range(1, UINT16_MAX));
    command
        .add_option("--zones", local_.zone_count,
                    "Number of zones, to which the hosts are assigned in turn. Default: none")
        ->transform(normalize_decimal)
        ->check(CLI::Range(kNodesPerShard, size_t{UINT16_MAX}));
    command.add_option("server-flags", local_.server_flags,
                       "Flags for every slotkv-server, after --, such as: -- --maxmemory 8gb");
  }

  void define_local_stop(CLI::App& parent) {
    CLI::App& command = add_command(parent, "stop", "Stop the nodes and keep their data");
    add_directory_option(command);
    command.callback([this] { status_ = run_local_stop(directory_); });
  }

  void define_create(CLI::App& parent) {
    CLI::App& command = add_node_command(
        parent, "create", "Form a cluster, with each shard's nodes in different zones and hosts",
        120s, [this](auto& cluster) {
          return run_create(cluster, new_endpoints_, reserved_slots_, placement_policy_);
        });
    add_unsafe_placement_flag(command);
    add_new_nodes_option(command);
    add_reserve_option(command);
  }

  void define_status(CLI::App& parent) {
    CLI::App& command = add_stale_map_command(
        parent, "status", "Show the zones, hosts, shards and problems", 0s,
        [this](auto& cluster) { return run_status(cluster, is_json_, is_verbose_); });
    add_verbose_flag(command);
    command.remove_option(command.get_option("--timeout"));
    command.add_flag("--json", is_json_, "Print JSON");
  }

  void define_top() {
    CLI::App& command =
        add_stale_map_command(app_, "top", "Show a live view of shards, hot slots and transfers",
                              0s, [this](auto& cluster) { return run_top(cluster, top_); });
    command.remove_option(command.get_option("--timeout"));
    command.add_option("--interval", top_.interval_seconds, "Time between refreshes")
        ->check(CLI::Range(0.1, double{kMaxSeconds}).description(""))
        ->type_name("SECONDS")
        ->capture_default_str();
    command.add_option("--count", top_.report_count, "Print this many reports instead, and exit")
        ->transform(normalize_decimal)
        ->check(CLI::Range(1, INT32_MAX).description(""));
    command.add_flag("--json", top_.is_json, "Print each report as one line of JSON");
    command.add_flag("--nodes", top_.shows_nodes, "Show a row for each node");
  }

  void define_check(CLI::App& parent) {
    CLI::App& command = add_stale_map_command(
        parent, "check", "Fail unless all nodes serve, agree on the map and are placed safely", 2s,
        [this](auto& cluster) { return run_check(cluster, placement_policy_, is_verbose_); });
    add_unsafe_placement_flag(command);
    add_verbose_flag(command);
  }

  void define_add_shard(CLI::App& parent) {
    CLI::App& command = add_stale_map_command(
        parent, "add-shard", "Add shards that own no slots yet", 60s, [this](auto& cluster) {
          return run_add_shard(cluster, new_endpoints_, placement_policy_);
        });
    add_new_nodes_option(command);
    add_unsafe_placement_flag(command);
  }

  void define_remove_shard(CLI::App& parent) {
    CLI::App& command = add_seeded_command(
        parent, "remove-shard", "Move a shard's slots to the others, then remove it", 120s,
        [this](auto& cluster) {
          return cancels_removal_ ? run_cancel_removal(cluster, selector_)
                                  : run_remove_shard(cluster, selector_, rebalance_, is_fenced_);
        });
    add_fenced_flag(command);
    command.add_option("shard,--shard", selector_, "The shard, or any of its nodes")
        ->type_name("ID|HOST:PORT")
        ->required();
    add_planning_options(command);
    command
        .add_flag("--cancel", cancels_removal_,
                  "Let the shard of an interrupted removal take slots again")
        ->excludes("--dry-run");
  }

  void define_replace_node(CLI::App& parent) {
    CLI::App& command = add_seeded_command(
        parent, "replace-node", "Replace a dead or running node with a new one", 1800s,
        [this](auto& cluster) { return run_replace_node(cluster, replacement_); });
    add_unsafe_placement_flag(command);
    add_endpoint_option(command, "--new", replacement_.new_endpoint,
                        "A running server with an empty data directory");
    CLI::App& choice = *command.add_option_group("Target", "What to replace")->require_option(1);
    choice.add_option("--old", replacement_.old_selector, "The node to remove")
        ->type_name("ID|HOST:PORT");
    choice
        .add_option("--shard", replacement_.shard_selector,
                    "A shard that 'shard recover' left with too few nodes")
        ->type_name("ID|HOST:PORT");
  }

  void define_spare_commands(CLI::App& parent) {
    add_new_nodes_option(
        add_stale_map_command(
            parent, "add-spare", "Add nodes that replace dead ones automatically", 60s,
            [this](auto& cluster) { return run_add_spare(cluster, new_endpoints_); }),
        "Running servers with empty data directories");
    add_stale_map_command(parent, "list-spares", "List the spares and their state", 10s,
                          run_list_spares);
    add_new_nodes_option(
        add_seeded_command(
            parent, "remove-spare", "Remove running or dead spares", 60s,
            [this](auto& cluster) { return run_remove_spare(cluster, new_endpoints_); }),
        "The spares");
  }

  void define_rebalance(CLI::App& parent) {
    const std::map<std::string, BalanceMetric> metrics{{"slots", BalanceMetric::kSlots},
                                                       {"memory", BalanceMetric::kMemory},
                                                       {"load", BalanceMetric::kLoad}};
    CLI::App& command =
        add_seeded_command(parent, "rebalance", "Move slots until the shards are even", 120s,
                           [this, metrics](auto& cluster) {
                             rebalance_.metric = metrics.at(metric_name_);
                             rebalance_.sample_duration = sample_seconds_ * 1s;
                             return run_rebalance(cluster, rebalance_);
                           });
    command.add_option("--by", metric_name_, "The quantity to balance")
        ->check(CLI::IsMember(metrics))
        ->capture_default_str();
    command
        .add_option("--tolerance", rebalance_.tolerance_percent,
                    "Accepted deviation from the mean. Default: 0 for slots, otherwise 5")
        ->check(CLI::Range(0.0, 100.0).description(""))
        ->type_name("PERCENT");
    command.add_option("--sample-seconds", sample_seconds_, "How long --by load measures")
        ->transform(normalize_decimal)
        ->check(CLI::Range(int64_t{1}, kMaxSeconds).description(""))
        ->capture_default_str();
    add_planning_options(command);
  }

  void define_group_commands(CLI::App& parent) {
    CLI::App& add = add_seeded_command(
        parent, "add", "Move slots to one shard, and from then on only together", 120s,
        [this](auto& cluster) { return run_group_add(cluster, slot_group_); });
    CLI::App& choice = *add.add_option_group("Slots", "The slots of the group")->require_option(1);
    add_parsed_option(choice, "--tags", slot_group_.slots, parse_tag_slots,
                      "Hash tags, such as tour7,carts")
        ->type_name("TAGS");
    add_parsed_option(choice, "--slots", slot_group_.slots, parse_slot_set,
                      "Slots, such as 100-199,512")
        ->type_name("SLOTS");
    add_seeded_command(parent, "list", "Show each group's slots and shard", 10s,
                       [this](auto& cluster) { return run_group_list(cluster, is_json_); })
        .add_flag("--json", is_json_, "Print JSON");
    CLI::App& remove = add_seeded_command(
        parent, "remove", "Let a group's slots move separately again", 30s,
        [this](auto& cluster) { return run_group_remove(cluster, slot_group_.name); });
    for (CLI::App* command : {&add, &remove}) {
      command->add_option("name", slot_group_.name, "The name of the group")->required();
    }
  }

  void define_config_commands(CLI::App& parent) {
    add_seeded_command(parent, "get", "Show the cluster settings, and those that differ", 10s,
                       [this](auto& cluster) { return run_config_get(cluster, config_arguments_); })
        .add_option("patterns", config_arguments_, "Show the settings that match these instead")
        ->type_name("PATTERN");
    add_seeded_command(parent, "set", "Store settings for all present and future nodes", 30s,
                       [this](auto& cluster) { return run_config_set(cluster, config_arguments_); })
        .add_option("settings", config_arguments_, "Pairs such as: maxmemory 8gb")
        ->type_name("NAME VALUE")
        ->required();
    add_seeded_command(
        parent, "unset", "Return settings to each node's flag, file or default", 30s,
        [this](auto& cluster) { return run_config_unset(cluster, config_arguments_); })
        .add_option("names", config_arguments_, "The settings")
        ->type_name("NAME")
        ->required();
  }

  void define_failover(CLI::App& parent) {
    CLI::App& command = add_seeded_command(
        parent, "failover", "Transfer a shard's leadership without losing a write", 30s,
        [this](auto& cluster) { return run_failover(cluster, selector_, failover_direction_); });
    CLI::App& choice = *command.add_option_group("Node", "The node that gains or loses leadership")
                            ->require_option(1);
    choice.add_option("--to,--node", selector_, "Make this node the primary of its shard")
        ->type_name("ID|HOST:PORT");
    choice.add_option("--from", selector_, "Make another node of its shard the primary")
        ->type_name("ID|HOST:PORT")
        ->each([this](const std::string&) { failover_direction_ = FailoverDirection::kFromNode; });
  }

  void define_fix_placement(CLI::App& parent) {
    CLI::App& command = add_seeded_command(
        parent, "fix-placement", "Exchange members until no shard has two in one zone or host",
        1800s, [this](auto& cluster) {
          return run_fix_placement(cluster, new_endpoints_, rebalance_.is_dry_run);
        });
    add_parsed_list(command, "nodes", new_endpoints_, parse_endpoint,
                    "Running servers, empty or replaced, to use besides the spares")
        ->type_name("HOST:PORT");
    command.add_flag("--dry-run", rebalance_.is_dry_run, "Print the plan and change nothing");
  }

  void define_maintenance_commands(CLI::App& parent) {
    CLI::App& drain = add_seeded_command(
        parent, "drain", "Move all primaries and reads away from a host, so that it can stop", 60s,
        [this](auto& cluster) { return run_drain(cluster, maintenance_); });
    CLI::App& undrain =
        add_seeded_command(parent, "undrain", "Let a drained host serve again", 600s,
                           [this](auto& cluster) { return run_undrain(cluster, maintenance_); });
    CLI::App& restart = add_seeded_command(
        parent, "restart", "Restart the agents and nodes, one host at a time", 600s,
        [this](auto& cluster) { return run_restart(cluster, maintenance_); });
    for (CLI::App* command : {&drain, &undrain, &restart}) {
      command->add_option("--host", maintenance_.host, "The host, or any of its nodes")
          ->type_name("HOST[:PORT]")
          ->check([](const std::string& host) { return host.empty() ? "the host is empty" : ""; })
          ->required(command != &restart);
    }
    for (CLI::App* command : {&drain, &restart}) {
      command
          ->add_option("--client-timeout", maintenance_.client_timeout_seconds,
                       "Longest wait for clients to stop sending requests to a drained host")
          ->transform(normalize_decimal)
          ->check(CLI::Range(int64_t{0}, kMaxSeconds).description(""))
          ->type_name("SECONDS")
          ->capture_default_str();
    }
    restart.add_flag("--all", maintenance_.restarts_all,
                     "Also restart the nodes that an interrupted run has restarted");
  }

  void add_recovery_flags(CLI::App& command) {
    add_fenced_flag(command);
    command.add_flag("--skip-other-shards", recovery_.plan.skips_other_shards,
                     "Serve although other shards do not answer. Confirms that no slot has "
                     "migrated to them unknown to the recovered members");
  }

  void define_cluster_recover(CLI::App& parent) {
    CLI::App& command = add_stale_map_command(
        parent, "recover", "Restart all shards that have lost their quorum. This can lose writes",
        120s, [this](auto& cluster) {
          recovery_.is_fenced = is_fenced_;
          return run_cluster_recover(cluster, recovery_);
        });
    add_recovery_flags(command);
    command.add_flag("--accept-data-loss", recovery_.plan.accepts_data_loss,
                     "Serve the slots empty of which no shard has a copy");
    command.add_flag("--drop-retained", recovery_.drops_retained,
                     "Delete the copies of slots that other shards serve");
    command.add_flag("--dry-run", recovery_.plan.is_dry_run, "Print the plan and change nothing");
  }

  void define_broken_transactions(CLI::App& parent) {
    add_seeded_command(
        parent, "broken-transactions",
        "List the cross-shard transactions that a recovery could not keep whole", 30s,
        [this](auto& cluster) { return run_broken_transactions(cluster, clears_lists_); })
        .add_flag("--clear", clears_lists_, "Delete the entries that are printed");
  }

  void define_shard_recover(CLI::App& parent) {
    CLI::App& command = add_node_command(
        parent, "recover", "Restart a shard from its reachable members. This can lose writes", 120s,
        [this](auto& cluster) {
          recovery_.is_fenced = is_fenced_;
          return run_shard_recover(cluster, endpoint_, recovery_);
        });
    add_endpoint_option(command, "--node", endpoint_, "A member that still has its data");
    add_recovery_flags(command);
  }

  void define_recreate(CLI::App& parent) {
    CLI::App& command = add_stale_map_command(
        parent, "recreate", "Replace a shard that has lost all its disks with an empty one", 60s,
        [this](auto& cluster) {
          return run_recreate(cluster, selector_, new_endpoints_, reserved_slots_, is_fenced_);
        });
    command.add_option("--shard", selector_, "The lost shard")->type_name("ID")->required();
    command.add_flag("--accept-data-loss")
        ->description("Confirm that all of its keys are given up")
        ->disable_flag_override()
        ->required();
    add_fenced_flag(command);
    add_new_nodes_option(command);
    add_reserve_option(command);
  }

  void define_import() {
    CLI::App& command = add_seeded_command(
        app_, "import", "Copy keys from Redis or Valkey, from their files or from a backup", 120s,
        [this](auto& cluster) -> Status {
          SLOTKV_RETURN_IF_ERROR(select_url_database(import_));
          return run_import(cluster, import_);
        },
        "--to");
    command
        .add_option(
            "--from", import_.sources,
            "HOST:PORT or redis[s]://[[USER]:PASSWORD@]HOST:PORT[/DATABASE] of any source "
            "node, or RDB files, append-only files, their directories, or backup directories")
        ->transform(expand_source_address)
        ->type_name("SOURCE")
        ->required();
    add_parsed_option(command, "--slots", import_.slots, parse_slot_set,
                      "Import only these slots, such as 0-299")
        ->type_name("SLOTS");
    command
        .add_option("--database", import_.keys.database_index,
                    "Import only this database of the source")
        ->transform(normalize_decimal)
        ->check(CLI::Range(0, INT32_MAX).description(""))
        ->type_name("INDEX");
    command
        .add_option("--match", import_.keys.patterns,
                    "Import only the keys that match one of these glob patterns")
        ->type_name("PATTERN");
    command
        .add_option("--to-shard", import_.target_shard_selector,
                    "Also move the slots to this shard")
        ->type_name("ID|HOST:PORT");
    command.add_flag("--replace", import_.replaces_keys, "Overwrite keys that the target has");
    command.add_flag("--merge", import_.merges_imports,
                     "Keep keys that the target has. With --follow, also confirms that none is an "
                     "earlier copy of this source");
    command.add_flag("--skip-unsupported", import_.skips_unsupported,
                     "List and omit data that slotkv cannot store, instead of stopping");
    command.add_flag("--allow-incomplete", import_.allows_incomplete_files,
                     "Accept a source that may lack writes, such as a truncated append-only file "
                     "or an unreachable replica");
    command.add_flag("--stable-slots", import_.has_stable_slots,
                     "Confirm that no slot was moving while the files of several nodes were saved");
    command.add_flag("--dry-run", import_.is_dry_run,
                     "Only report the size, the fit on each shard and all unsupported data");
    CLI::Option* restart =
        command.add_flag("--restart", import_.restarts_run,
                         "Import all selected slots, although an earlier run has records in them");
    command
        .add_flag("--resume", import_.resumes_run,
                  "Skip the slots that an earlier run has finished")
        ->excludes(restart);
    command
        .add_option("--spool-dir", import_.spool_directory,
                    "Holds a temporary, uncompressed copy of the source")
        ->type_name("DIRECTORY")
        ->capture_default_str();
    CLI::Option* follow =
        command.add_flag("--follow", import_.follows_source,
                         "Also copy live writes, then fence the source and cut over");
    command
        .add_option("--cutover-file", import_.cutover_file, "Keep following until this file exists")
        ->type_name("FILE")
        ->needs(follow);
    command
        .add_option("--pause-seconds", import_.pause_seconds,
                    "With --no-fence, how long the source's writers wait after the cut-over")
        ->transform(normalize_decimal)
        ->check(CLI::Range(int64_t{1}, kMaxSeconds).description(""))
        ->capture_default_str()
        ->needs(follow);
    add_parsed_option(command, "--source-replicas", import_.source_replicas, parse_replica_list,
                      "All servers that have replicated a standalone source without Sentinel")
        ->type_name("HOST:PORT,...|none")
        ->needs(follow);
    command.add_flag(
        "--confirm-primary", import_.is_primary_confirmed,
        "Confirm that no former or unreachable replica of a standalone source takes writes");
    command
        .add_flag("--allow-volatile-fence", import_.allows_volatile_fence,
                  "Accept a fence that a restart of a source node would end")
        ->needs(follow);
    command
        .add_flag("--no-fence", import_.skips_fence,
                  "Let the source accept writes again when its pause ends")
        ->needs(follow);
    command.add_flag("--scan", import_.uses_scan, "Use SCAN and DUMP, which is not a snapshot")
        ->excludes(follow);
    CLI::Option* until =
        add_parsed_option(command, "--until", import_.until_time, parse_restore_time,
                          "Restore a continuous backup or an append-only file as of this time")
            ->type_name("UNIX_SECONDS");
    add_parsed_option(command, "--before", import_.event_time, parse_restore_time,
                      "Restore a continuous backup as of just before this event of `backup-status`")
        ->type_name("UNIX_SECONDS")
        ->excludes(until);
    add_source_credential_flags(command);
  }

  void define_unfence() {
    CLI::App& command =
        add_command(app_, "unfence", "Let the source of import --follow accept writes again");
    command.add_option("--from", import_.sources, "HOST:PORT or the URL of any node of the source")
        ->transform(expand_source_address)
        ->type_name("SOURCE")
        ->expected(1)
        ->required();
    add_source_credential_flags(command);
    command.callback(
        [this] { status_ = run_unfence(import_.sources.front(), import_.source_credentials); });
  }

  void add_source_credential_flags(CLI::App& command) {
    client::add_credential_flags(command, import_.source_credentials, "--from-",
                                 "Authentication and TLS of the source");
  }

  void define_backup() {
    CLI::App& command =
        add_seeded_command(app_, "backup", "Write all shards, as of one instant, to RDB files",
                           120s, [this](auto& cluster) { return run_backup(cluster, backup_); });
    command.add_option("--dir", backup_.output_directory, "The output directory")
        ->type_name("DIRECTORY")
        ->required();
    command
        .add_option("--parallel", backup_.parallel_shard_count,
                    "Number of shards that are copied at once")
        ->transform(normalize_decimal)
        ->check(CLI::Range(1, 256))
        ->capture_default_str();
    command
        .add_option("--max-pause-ms", backup_.max_pause_ms,
                    "Longest pause of writes, if 15 ms is too short to reach all primaries")
        ->transform(normalize_decimal)
        ->check(CLI::Range(1, 1000))
        ->capture_default_str();
    CLI::Option* follow =
        command
            .add_flag("--follow", backup_.follows_writes,
                      "Record all writes until stopped, for a restore to any time")
            ->excludes("--max-pause-ms");
    command
        .add_option("--retention", backup_.retention_seconds,
                    "How far back a restore can go (default: as in the earlier run, or one day)")
        ->transform(normalize_decimal)
        ->check(CLI::Range(int64_t{1}, 366 * kMaxSeconds).description(""))
        ->type_name("SECONDS")
        ->needs(follow);
  }

  void define_backup_status() {
    CLI::App& command = add_command(
        app_, "backup-status", "List the restorable times and the events of a continuous backup");
    command.add_option("--dir", directory_, "The directory of `backup --follow`")
        ->type_name("DIRECTORY")
        ->required();
    command.add_flag("--verify", verifies_checksums_, "Also verify the checksums of all files");
    command.add_flag("--json", is_json_, "Print JSON");
    command.callback(
        [this] { status_ = run_backup_status(directory_, verifies_checksums_, is_json_); });
  }

  void add_mirror_options(CLI::App& command) {
    command.add_option("--to", mirror_.target_url, "HOST:PORT or the URL of a node of the target")
        ->transform(expand_source_address)
        ->type_name("TARGET")
        ->required();
    command.add_option("--dir", mirror_.directory, "The mirror's directory, at the target's site")
        ->type_name("DIRECTORY")
        ->required();
    client::add_credential_flags(command, mirror_.target_credentials, "--to-",
                                 "Authentication and TLS of the target");
  }

  void define_mirror() {
    CLI::App& command =
        add_seeded_command(app_, "mirror", "Keep a standby cluster, or Redis or Valkey, current",
                           30s, [this](auto& cluster) { return run_mirror(cluster, mirror_); });
    add_mirror_options(command);
    command.add_flag(
        "--replace", mirror_.replaces_keys,
        "Overwrite the target's keys and libraries, and delete those that the source lacks");
  }

  void define_promote() {
    CLI::App& command =
        add_command(app_, "promote", "End a mirror, and let its target accept writes");
    add_mirror_options(command);
    CLI::Option* const source_fenced = command.add_flag(
        "--source-fenced", mirror_.is_source_fenced,
        "Confirm that the source is lost and accepts no writes. Loses recent writes");
    command
        .add_flag("--skip-refused", mirror_.skips_refused,
                  "Omit the keys and libraries that the target refuses, and list them")
        ->needs(source_fenced);
    command.add_flag("--confirm-primary", mirror_.is_primary_confirmed,
                     "Confirm that no former replica of a standalone Redis target was promoted");
    command.add_flag("--replace", mirror_.replaces_keys,
                     "Overwrite the target's libraries, and delete those that the source lacks");
    client::add_credential_flags(command, credential_options_);
    add_timeout_option(command, kPromotionTimeout);
    command.callback([this] {
      status_ = run_promote(mirror_, credential_options_, get_timeout(kPromotionTimeout));
    });
  }

  static constexpr Duration kPromotionTimeout = 60s;

  CLI::App app_{"Operates slotkv clusters. An interrupted command finishes when it is run again.",
                "slotkv"};
  Status status_;

  // The values of the options. Only one subcommand runs, so subcommands share them.
  client::CredentialOptions credential_options_;
  std::optional<int64_t> timeout_seconds_;
  Endpoint endpoint_;
  std::vector<Endpoint> new_endpoints_;
  std::vector<std::string> config_arguments_;
  std::string selector_;
  std::string directory_;
  LocalStartOptions local_;
  ImportOptions import_;
  BackupOptions backup_;
  MirrorOptions mirror_;
  TopOptions top_;
  ReplaceNodeOptions replacement_;
  MaintenanceOptions maintenance_;
  PlacementPolicy placement_policy_ = PlacementPolicy::kSafe;
  SlotSet reserved_slots_;
  SlotGroup slot_group_;
  bool is_json_ = false;
  bool is_verbose_ = false;
  bool verifies_checksums_ = false;
  bool is_fenced_ = false;
  bool clears_lists_ = false;
  bool cancels_removal_ = false;
  RecoverOptions recovery_;
  RebalanceOptions rebalance_;
  std::string metric_name_ = "slots";
  int64_t sample_seconds_ = rebalance_.sample_duration / 1s;
  FailoverDirection failover_direction_ = FailoverDirection::kToNode;
};

}  // namespace
}  // namespace slotkv::cli

int main(int argc, char** argv) { return slotkv::cli::CommandLine().run_program(argc, argv); }
