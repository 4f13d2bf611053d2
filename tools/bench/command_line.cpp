#include "bench/command_line.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>

#include "bench/key_name.h"
#include "bench/option_group.h"
#include "bench/workload/checkout_script.h"
#include "client/credential_flags.h"
#include "util/byte_size.h"
#include "util/command_line.h"

namespace slotkv::bench {
namespace {

constexpr size_t kMaxValueBytes = 16 * kMiB;

Result<std::vector<Endpoint>> parse_seeds(const std::string& text) {
  std::vector<Endpoint> seeds;
  for (const std::string& item : CLI::detail::split(text, ',')) {
    const Result<Endpoint> seed = parse_endpoint(item);
    SLOTKV_RETURN_IF_ERROR(seed);
    seeds.push_back(*seed);
  }
  return seeds;
}

Result<UnixTime> parse_start_time(const std::string& text) {
  const Result<double> seconds = parse_number(text, 0.0, 1e10);
  SLOTKV_RETURN_IF_ERROR(seconds);
  return make_unix_time(std::llround(*seconds * 1000));
}

// Parses "name=weight,...". Kinds that are not named keep their default weights.
Result<OperationMix> parse_mix(const std::string& text) {
  OperationMix mix = WorkloadConfig().mix;
  for (const std::string& item : CLI::detail::split(text, ',')) {
    const size_t separator = item.find('=');
    const auto* name = std::ranges::find(kMixNames, item.substr(0, separator));
    if (name == kMixNames.end() || separator == std::string::npos) {
      return make_error("'{}' is not NAME=WEIGHT with a name listed by --help",
                        sanitize_text(item));
    }
    const Result<double> weight = parse_number(item.substr(separator + 1), 0.0, 1e9);
    SLOTKV_RETURN_IF_ERROR(weight);
    mix[name - kMixNames.begin()] = *weight;
  }
  if (std::ranges::max(mix) == 0) {
    return Error{"all weights are 0"};
  }
  return mix;
}

std::string format_mix(const OperationMix& mix) {
  std::string text;
  for (size_t index = 0; index < mix.size(); ++index) {
    text += format_text("{}{}={}", index % 4 == 0 ? "\n" : ", ", kMixNames[index], mix[index]);
  }
  return text;
}

void add_cluster_options(CLI::App& command, OnsaleConfig& config) {
  OptionGroup group(command, "Cluster");
  group
      .add_parsed("--seed", "HOST:PORT,...", config.seeds, parse_seeds, "Any nodes of the cluster")
      ->required();
  group.add_parsed("--proxy", "HOST:PORT", config.client.proxy, parse_endpoint,
                   "Send the load through this slotkv-proxy. The preload,\n"
                   "transfers and the audit still go to the nodes");
  group.add_choice(
      "--peer", config.workload.server_kind,
      {{"valkey", ServerKind::kValkey}, {"redis", ServerKind::kRedis}},
      "Run against Valkey 9 or Redis 8.4 and later;\na checkout is a same-slot script");
  group.add_choice("--wait", config.client.wait_mode,
                   {{"none", WaitMode::kNone},
                    {"replica", WaitMode::kReplica},
                    {"aof", WaitMode::kAppendOnlyFile},
                    {"both", WaitMode::kBoth}},
                   "End each batch of writes with WAIT, WAITAOF or both\n(default: replica with "
                   "--peer, else none)");
}

void add_load_options(CLI::App& command, OnsaleConfig& config) {
  OptionGroup group(command, "Load");
  LoadConfig& load = config.load;
  group.add_number(
      "--rate", load.operations_per_second, 0, 1e9,
      "Open loop: mean operations/s of all processes.\n0 runs a closed loop at full speed");
  group.add_duration("--duration", load.duration, 1s, 0s, "Length of the measurement");
  group.add_duration("--warmup", load.warmup, 1s, 0s, "Checked but unmeasured load before it");
  group.add_number("--burst-factor", load.burst_factor, 1, 1000,
                   "Rate during 100 ms of each second, relative to the rest");
  group.add_number("--threads", config.workload.thread_count, 1, 1024, "Generator threads");
  group.add_number("--concurrency", load.concurrency, 1, size_t{1} << 24,
                   "Most operations in progress per thread (default in a\n"
                   "closed loop: 64 per multiplexed, 1 per pooled connection)");
  group.add_duration("--interval-ms", load.report_interval, 1ms, 10ms,
                     "Resolution of the progress lines and the timeline");
  group.add_flag("--quiet", config.is_quiet, "Print no progress");
}

void add_client_options(CLI::App& command, OnsaleConfig& config) {
  OptionGroup group(command, "Client");
  ClientConfig& client = config.client;
  group.add_choice(
      "--profile", config.profile,
      {{"multiplexed", ClientProfile::kMultiplexed}, {"pooled", ClientProfile::kPooled}},
      "Few pipelined connections (default), or hundreds\nwith one request each");
  group.add_number("--connections", client.connections_per_node, 1, 30'000,
                   "Per node and thread (default: 1 if multiplexed;\n"
                   "256 per node over all threads if pooled)");
  group.add_flag("--lifo", client.is_pool_lifo,
                 "Reuse the pooled connection that became idle last,\ninstead of all in turn");
  group.add_flag("--nagle", client.uses_nagle,
                 "Enable Nagle's algorithm on the load's connections");
  group.add_duration("--batch-interval-us", client.tick_interval, 1us, 10us,
                     "Open loop: how often due operations are sent\n"
                     "(default: 500 if multiplexed, 100 if pooled)");
  group.add_duration("--suspect-timeout-ms", client.suspect_timeout, 1ms, 1ms,
                     "Least silence before the client probes for a new primary");
  group.add_duration("--reply-timeout-ms", client.reply_timeout, 1ms, 1ms,
                     "Silence before the client closes a connection");
  group.add_duration("--operation-timeout-ms", client.operation_timeout, 1ms, 1ms,
                     "How long an operation is retried");
}

void add_workload_options(CLI::App& command, OnsaleConfig& config) {
  OptionGroup group(command, "Workload");
  WorkloadConfig& workload = config.workload;
  group.add_number("--random-seed", workload.random_seed, 0, UINT64_MAX, "Seed of the traffic");
  group.add_parsed("--mix", "NAME=WEIGHT,...", workload.mix, parse_mix,
                   "Changes some of these weights:" + format_mix(workload.mix));
  group.add_parsed("--slots", "RANGES", workload.slots, parse_slot_set,
                   "Slots that get traffic, such as 0-299,512 (default: all)");
  group.add_flag("--same-slot", workload.is_same_slot,
                 "Keep each transaction in one slot, as --peer does");
  group.add_flag("--cross-shard", workload.is_cross_shard,
                 "Put the order, the seats and the counter of a checkout\n"
                 "on three shards. Needs --proxy");
  group.add_number("--hot-keys", workload.hot_key_count, 0, 2,
                   "With --cross-shard: counters that all checkouts share");
  group.add_number("--keys", workload.catalog_key_count, 1, UINT32_MAX,
                   "Preloaded keys (default: 500000 per shard)");
  group.add_flag("--skip-preload", config.skips_preload,
                 "Use the keys of an earlier run with the same --keys,\n"
                 "--slots, --process-count, --partitions and value sizes");
  group.add_flag("--preload-only", config.is_preload_only, "Exit after the preload");
  group.add_number("--carts", workload.cart_count, 1, 100'000'000, "Carts per thread");
  group.add_number("--min-value-bytes", workload.min_value_bytes, kNumberDigits, kMaxValueBytes,
                   "Lower end of the log-uniform value sizes");
  group.add_number("--max-value-bytes", workload.max_value_bytes, kNumberDigits, kMaxValueBytes,
                   "Upper end of the value sizes");
  group.add_number("--zipf", workload.zipf_exponent, 0, 5, "Skew over slots; 0 is uniform");
  group.add_duration("--hot-spot-period-ms", workload.hot_spot_period, 1ms, 1ms,
                     "How often other slots become the busiest");
  group.add_share("--replica-read-share", workload.replica_read_share, "Reads sent to replicas");
  group.add_share("--replica-write-share", workload.replica_write_share,
                  "Writes sent to a replica first, which must redirect");
  group.add_share("--scan-share", workload.scan_share, "Checkouts with RANDOMKEY or SCAN");
}

void add_hold_options(CLI::App& command, WorkloadConfig& workload) {
  OptionGroup group(command, "Holds");
  group.add_share("--contention-share", workload.contention_share,
                  "Buyers who compete for a seat with all other threads");
  group.add_duration("--hold-ms", workload.hold_lifetime, 1ms, 1ms, "Lifetime of a hold");
  group.add_share("--short-hold-share", workload.short_hold_share, "Buyers with short holds");
  group.add_duration("--short-hold-ms", workload.short_hold_lifetime, 1ms, 1ms,
                     "Lifetime of a short hold");
  group.add_duration("--renewal-margin-ms", workload.renewal_margin, 1ms, 0ms,
                     "Renew a short hold at most this long before its deadline");
  group.add_duration(
      "--expiry-tolerance-ms", workload.expiry_tolerance, 1ms, 2ms,
      "Allowed drift between shard time and this machine's\nclock over the lifetime of a hold");
}

void add_opening_options(CLI::App& command, OnsaleConfig& config) {
  OptionGroup group(command, "The opening minute");
  WorkloadConfig& workload = config.workload;
  LoadConfig& load = config.load;
  group.add_flag("--opening-minute", config.is_opening_minute,
                 "Changes the defaults to --hot-slots 0-2 --seat-map-share 0.1\n"
                 "--ramp 1 --overload-factor 4 --accept-shedding\n"
                 "--burst-factor 1, and ends 5 s after the overload");
  group.add_parsed("--hot-slots", "RANGES", workload.hot_slots, parse_slot_set,
                   "Slots of the hash tags that stay hot for the whole run");
  group.add_share("--hot-slot-share", workload.hot_slot_share, "Traffic for those slots");
  group.add_number("--seats", workload.seats_per_hot_slot, 1, 100'000,
                   "Seats of each hot slot, which the excess competes for");
  group.add_share("--seat-map-share", workload.seat_map_share,
                  "Operations that read one seat map of 7.5 KB");
  group.add_duration("--ramp", load.ramp_duration, 1s, 0s,
                     "Warm up at 1% of --rate, and then reach it in this time");
  group.add_number("--overload-factor", load.overload_factor, 1, 1000,
                   "Multiple of --rate during the overload. The excess\nis reads and denied holds");
  group.add_duration("--overload-start", load.overload_start, 1s, 0s, "After the warm-up");
  group.add_duration("--overload-duration", load.overload_duration, 1s, 0s, "Its length");
  group.add_flag("--accept-shedding", config.client.accepts_shedding,
                 "Send CLIENT CAPA overload, and drop shed reads and claims");
}

void apply_opening_defaults(const CLI::App& command, OnsaleConfig& config) {
  const auto set_unless_given = [&](const std::string& name, auto& target, const auto& value) {
    if (command.count(name) == 0) {
      target = value;
    }
  };
  LoadConfig& load = config.load;
  set_unless_given("--hot-slots", config.workload.hot_slots, *parse_slot_set("0-2"));
  set_unless_given("--seat-map-share", config.workload.seat_map_share, 0.1);
  set_unless_given("--ramp", load.ramp_duration, 1s);
  set_unless_given("--overload-factor", load.overload_factor, 4);
  set_unless_given("--accept-shedding", config.client.accepts_shedding, true);
  set_unless_given("--burst-factor", load.burst_factor, 1);
  set_unless_given("--duration", load.duration, load.overload_start + load.overload_duration + 5s);
}

Status validate_opening_options(const OnsaleConfig& config) {
  const WorkloadConfig& workload = config.workload;
  for (const Slot slot : workload.hot_slots.list_slots()) {
    if (!workload.slots.contains(slot)) {
      return make_error("--hot-slots has slot {}, which --slots lacks", slot.value);
    }
  }
  if (!workload.hot_slots.is_empty() && workload.partition_count > 1) {
    return Error{"--hot-slots cannot be used with --partitions"};
  }
  const bool has_overload = config.load.overload_factor > 1;
  if (has_overload && workload.hot_slots.is_empty()) {
    return Error{"--overload-factor needs --hot-slots"};
  }
  if ((has_overload || config.load.ramp_duration > Duration{}) &&
      config.load.operations_per_second == 0) {
    return Error{"--opening-minute, --ramp and --overload-factor need --rate"};
  }
  return {};
}

void add_transfer_options(CLI::App& command, TransferConfig& transfers) {
  OptionGroup group(command, "Migration and import (totals of all processes)");
  group.add_number("--migrate-slots", transfers.moving_slot_count, 0, kSlotCount,
                   "Slots that migrate back and forth, if there are two shards");
  group.add_choice(
      "--transfer-pattern", transfers.pattern,
      {{"repeat", TransferPattern::kRepeat}, {"sweep", TransferPattern::kSweep}},
      "Move the same slots again and again (default), or\nthe next ones after each round trip");
  group.add_duration("--migration-pause-ms", transfers.migration_pause, 1ms, 0ms,
                     "Pause between two moves without an import");
  group.add_parsed("--import-bytes", "SIZE", transfers.import_bytes, parse_byte_size,
                   "Data to import into the moving slots, such as 40gb");
  group.add_parsed(
      "--import-job-bytes", "SIZE", transfers.import_job_bytes, parse_byte_size,
      "Size of a job (default: seconds of data, at most\na quarter of the import budget)");
  group.add_number("--import-value-bytes", transfers.import_value_bytes, kNumberDigits,
                   kMaxValueBytes, "Size of an imported value");
  group.add_number("--import-connections", transfers.import_connection_count, 1, 100'000,
                   "Source connections (default: 17 per shard)");
  group.add_share("--import-flap-share", transfers.import_flap_share,
                  "Batches during which the source drops its connection");
  group.add_share("--import-abort-share", transfers.import_abort_share,
                  "Jobs that end with IMPORT ABORT");
  group.add_share("--import-abandon-share", transfers.import_abandon_share,
                  "Jobs whose sources leave, so that the lease expires");
}

void add_process_options(CLI::App& command, OnsaleConfig& config) {
  OptionGroup group(command, "Several generator processes");
  group.add_number("--process-count", config.workload.process_count, 1, KeyScope::kShared,
                   "Processes in the run, all with the same options");
  group.add_number("--process-index", config.workload.process_index, 0, KeyScope::kShared,
                   "This process; process 0 measures server CPU time");
  group.add_number(
      "--partitions", config.workload.partition_count, 1, kSlotCount,
      "Groups of processes, each of which sends all\ntraffic for its own range of slots");
  group.add_flag("--skip-server-cpu", config.skips_server_cpu,
                 "Do not poll every node for its CPU time");
  group.add_parsed("--start-at", "UNIX_SECONDS", config.start_time, parse_start_time,
                   "Common start of the warm-up, after every preload");
}

Status validate_config(const OnsaleConfig& config) {
  const WorkloadConfig& workload = config.workload;
  if (workload.slots.is_empty()) {
    return Error{"--slots names no slot"};
  }
  if (workload.is_cross_shard &&
      (workload.is_same_slot || workload.server_kind != ServerKind::kSlotkv)) {
    return Error{"--cross-shard cannot be used with --same-slot or --peer"};
  }
  if (workload.is_cross_shard && !config.client.proxy && !config.is_preload_only) {
    return Error{"--cross-shard needs --proxy"};
  }
  if (workload.hot_key_count > 0 && !workload.is_cross_shard) {
    return Error{"--hot-keys needs --cross-shard"};
  }
  if (workload.min_value_bytes > workload.max_value_bytes) {
    return make_error("--min-value-bytes {} exceeds --max-value-bytes {}", workload.min_value_bytes,
                      workload.max_value_bytes);
  }
  if (workload.process_index >= workload.process_count) {
    return make_error("--process-index {} is not below --process-count {}", workload.process_index,
                      workload.process_count);
  }
  if (workload.process_count * workload.thread_count > KeyScope::kShared) {
    return make_error("--process-count times --threads exceeds {}", KeyScope::kShared);
  }
  if (workload.process_count % workload.partition_count != 0) {
    return make_error("--process-count {} is not a multiple of --partitions {}",
                      workload.process_count, workload.partition_count);
  }
  if (workload.partition_count > workload.slots.count_slots()) {
    return make_error("--partitions {} exceeds the {} slots of --slots", workload.partition_count,
                      workload.slots.count_slots());
  }
  if (workload.process_count > 1 && !config.start_time && !config.is_preload_only) {
    return Error{"--process-count needs --start-at"};
  }
  if (workload.server_kind != ServerKind::kSlotkv && config.transfers.import_bytes > 0) {
    return Error{"--import-bytes cannot be used with --peer: only slotkv has IMPORT"};
  }
  if (workload.server_kind == ServerKind::kRedis && config.transfers.moving_slot_count > 0) {
    return Error{"--migrate-slots cannot be used with --peer redis, which lacks MIGRATESLOTS"};
  }
  return {};
}

void apply_peer_settings(const CLI::App& command, OnsaleConfig& config) {
  if (config.workload.server_kind != ServerKind::kSlotkv) {
    config.workload.is_same_slot = true;
    config.client.script = kCheckoutScript;
    if (command.count("--wait") == 0) {
      config.client.wait_mode = WaitMode::kReplica;
    }
  }
}

}  // namespace

Result<CommandLine> parse_command_line(std::vector<std::string> arguments) {
  CommandLine command_line;
  OnsaleConfig config;
  CLI::App program("Load generator for slotkv that checks every answer", "slotkv-bench");
  program.set_version_flag("--version", "slotkv-bench " SLOTKV_VERSION);
  program.require_subcommand(1);
  program.get_formatter()->column_width(38);
  program.option_defaults()->take_last();
  program.footer("Exit status: 0 passed, 1 a violation or an incomplete audit, 2 could not run.");

  CLI::App& onsale = *program.add_subcommand(
      "onsale", "Run a ticket on-sale: seat holds, carts, counters and checkout transactions");
  add_cluster_options(onsale, config);
  client::CredentialOptions credential_options;
  client::add_credential_flags(onsale, credential_options);
  add_load_options(onsale, config);
  add_client_options(onsale, config);
  add_workload_options(onsale, config);
  add_hold_options(onsale, config.workload);
  add_opening_options(onsale, config);
  add_transfer_options(onsale, config.transfers);
  add_process_options(onsale, config);

  CLI::App& merge =
      *program.add_subcommand("merge", "Combine the JSON reports of the processes of one run");
  merge.add_option("reports", command_line.merge_paths, "Files written by onsale --json")
      ->required()
      ->take_all();
  for (CLI::App* command : {&onsale, &merge}) {
    command->add_flag("--json", command_line.prints_json, "Print the report as JSON");
  }

  try {
    parse_arguments(program, std::move(arguments));
  } catch (const CLI::CallForHelp&) {
    return CommandLine{.help_text = program.help()};
  } catch (const CLI::CallForVersion&) {
    return CommandLine{.help_text = program.version() + "\n"};
  } catch (const CLI::ParseError& error) {
    return make_error("{} (see --help)", error.what());
  }
  if (onsale.parsed()) {
    if (config.is_opening_minute) {
      apply_opening_defaults(onsale, config);
    }
    SLOTKV_RETURN_IF_ERROR(validate_config(config));
    SLOTKV_RETURN_IF_ERROR(validate_opening_options(config));
    SLOTKV_ASSIGN_OR_RETURN(config.client.credentials,
                            client::load_credentials(credential_options));
    apply_peer_settings(onsale, config);
    command_line.onsale = std::move(config);
  }
  return command_line;
}

}  // namespace slotkv::bench
