#include "cli/import/source_replicas.h"

#include <ranges>
#include <sstream>
#include <thread>
#include <utility>

#include "cli/import/source_commands.h"
#include "commands/command_table.h"
#include "util/text.h"

namespace slotkv::cli {
namespace {

constexpr const char* kSentinelChannel = "__sentinel__:hello";
constexpr Duration kSentinelReplyTimeout = 5s;
constexpr Duration kSentinelReconnectTimeout = 3s;
constexpr Duration kSentinelPollInterval = 100ms;

// Returns nothing for port 0, which is that of an import.
std::optional<Endpoint> make_endpoint(std::string_view host, std::string_view port_text) {
  const auto port = static_cast<uint16_t>(parse_int64(port_text).value_or(0));
  return port == 0 ? std::nullopt : std::optional(Endpoint{std::string(host), port});
}

// A field is "ip=HOST,port=PORT,state=STATE,...".
std::vector<std::map<std::string, std::string>> parse_replication_links(std::string_view info) {
  std::vector<std::map<std::string, std::string>> links;
  while (const auto field = client::find_info_field(info, format_text("slave{}", links.size()))) {
    links.push_back(parse_named_values(*field, ','));
  }
  return links;
}

// Sentinel closes its subscription after a failover or a pause, and renews it within a second. So
// a `node` that has ever had a subscriber is polled for kSentinelReconnectTimeout.
Result<bool> detect_sentinel(SourceNode& node) {
  const MonotonicTime deadline = read_monotonic_clock() + kSentinelReconnectTimeout;
  for (;; std::this_thread::sleep_for(kSentinelPollInterval)) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, node.run_checked_command({"INFO", "all"}));
    // A user who may not run PUBSUB can rule out a Sentinel only if `node` has no channel.
    if (client::find_info_field(info.text, "pubsub_channels") != "0") {
      SLOTKV_ASSIGN_OR_RETURN(const client::Reply counts,
                              node.run_checked_command({"PUBSUB", "NUMSUB", kSentinelChannel}));
      if (counts.get_field(kSentinelChannel).integer > 0) {
        return true;
      }
    }
    if (!client::find_info_field(info.text, "cmdstat_subscribe") ||
        read_monotonic_clock() > deadline) {
      return false;
    }
  }
}

struct SentinelAnnouncement {
  Endpoint sentinel;
  std::string primary_name;
  Endpoint primary;
};

// A message is: IP,PORT,RUN_ID,EPOCH,PRIMARY_NAME,PRIMARY_IP,PRIMARY_PORT,PRIMARY_EPOCH
Result<SentinelAnnouncement> receive_announcement(const SourceNode& node) {
  client::ConnectionOptions options = node.get_options();
  options.reply_timeout = kSentinelReplyTimeout;
  SLOTKV_ASSIGN_OR_RETURN(auto connection, client::Connection::open(node.get_endpoint(), options));
  SLOTKV_RETURN_IF_ERROR(connection.run_checked_command({"SUBSCRIBE", kSentinelChannel}));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply message, connection.read_reply());
  std::istringstream text(message.elements.empty() ? "" : message.elements.back().text);
  std::array<std::string, 7> fields;
  for (std::string& field : fields) {
    std::getline(text, field, ',');
  }
  const std::optional<Endpoint> sentinel = make_endpoint(fields[0], fields[1]);
  const std::optional<Endpoint> primary = make_endpoint(fields[5], fields[6]);
  if (!sentinel || !primary) {
    return make_error("a message on {} is malformed", kSentinelChannel);
  }
  return SentinelAnnouncement{*sentinel, fields[4], *primary};
}

// `replicas` is the reply to SENTINEL REPLICAS, which may have another address of `node`.
bool has_listed_run_id(SourceNode node, const client::Reply& replicas) {
  const Result<client::Reply> info = node.run_checked_command({"INFO", "server"});
  return info && std::ranges::any_of(replicas.elements, [&](const client::Reply& replica) {
           return client::find_info_field(info->text, "run_id") == replica.get_field("runid").text;
         });
}

int64_t parse_info_integer(std::string_view info, std::string_view name) {
  return parse_int64(client::find_info_field(info, name).value_or("")).value_or(0);
}

// `field_name` has a value of the form NAME=VALUE,NAME=VALUE.
int64_t parse_info_counter(std::string_view info, std::string_view field_name,
                           const std::string& counter) {
  const std::string_view field = client::find_info_field(info, field_name).value_or("");
  return parse_int64(parse_named_values(field, ',')[counter]).value_or(0);
}

// Sums `counter` over the fields whose name is `prefix` and a suffix that `is_selected` accepts.
int64_t sum_info_counters(std::string_view info, std::string_view prefix,
                          const std::string& counter, bool (*is_selected)(std::string_view)) {
  int64_t sum = 0;
  std::istringstream lines{std::string(info)};
  for (std::string line; std::getline(lines, line);) {
    const std::string_view name = std::string_view(line).substr(0, line.find(':'));
    if (name.starts_with(prefix) && is_selected(name.substr(prefix.size()))) {
      sum += parse_info_counter(line, name, counter);
    }
  }
  return sum;
}

// Redis 6.2 does not count loaded keys, and no version counts those of an append-only file's
// commands. Other keys need a write command, and each counts as a change until the first save.
bool has_loaded_keys(std::string_view info) {
  using client::find_info_field;
  const int64_t key_count =
      sum_info_counters(info, "db", "keys", [](std::string_view) { return true; });
  // Only a start or a rewrite sets the base size, and a first start leaves it at zero.
  if (parse_info_integer(info, "rdb_last_load_keys_loaded") > 0 ||
      (parse_info_integer(info, "aof_base_size") > 0 &&
       parse_info_integer(info, "aof_last_rewrite_time_sec") < 0)) {
    return true;
  }
  if (find_info_field(info, "rdb_last_load_keys_loaded") ||
      parse_info_integer(info, "total_forks") > 0 || find_info_field(info, "cmdstat_save") ||
      find_info_field(info, "cmdstat_debug")) {
    return key_count > 0 && count_write_calls(info) == 0;
  }
  return key_count > parse_info_integer(info, "rdb_changes_since_last_save");
}

bool is_version_at_least(std::string_view info, SourceVersion version) {
  return parse_source_version(client::find_info_field(info, "redis_version").value_or("")) >=
         version;
}

// Returns nothing if a module may create any number of clients.
std::optional<int64_t> count_internal_clients(std::string_view info) {
  std::istringstream lines{std::string(info)};
  int64_t client_count = 2;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("module:name=vectorset,")) {
      ++client_count;
    } else if (line.starts_with("module:") && !line.starts_with("module:name=lua,")) {
      return std::nullopt;
    }
  }
  // From Redis 7.4, each flush creates the client of the function engine again.
  if (is_version_at_least(info, {7, 4})) {
    client_count += parse_info_counter(info, "cmdstat_function|flush", "calls") -
                    parse_info_counter(info, "cmdstat_function|flush", "failed_calls");
  }
  return client_count;
}

// Sentinel names its connections, subscribes, and sends PING and PUBLISH. Applications can too.
bool may_have_had_sentinel(std::string_view info) {
  const auto has_field = [&](const char* name) {
    return client::find_info_field(info, name).has_value();
  };
  return has_field("cmdstat_subscribe") && has_field("cmdstat_publish") &&
         has_field("cmdstat_ping") &&
         (has_field("cmdstat_client|setname") || has_field("cmdstat_client"));
}

// Client IDs survive CONFIG RESETSTAT, unlike the count of connections. From version 7.0, each
// loaded file of an AOF also takes one. So do a link to a primary, and the clients of a module.
bool has_unexplained_client_ids(std::string_view info, int64_t client_id) {
  using client::find_info_field;
  const std::optional<int64_t> internal_count = count_internal_clients(info);
  // Other servers report both events in INFO, and a failed TLS handshake also takes an ID.
  // rejected_connections explains none, because a rejection for maxclients takes no ID.
  const bool needs_evidence = find_info_field(info, "aof_enabled") == "1" ||
                              !find_info_field(info, "rdb_last_load_keys_loaded");
  return needs_evidence && internal_count && parse_info_integer(info, "second_repl_offset") < 0 &&
         client_id > *internal_count + parse_info_integer(info, "total_connections_received");
}

}  // namespace

std::map<std::string, std::string> parse_named_values(std::string_view text, char separator) {
  std::istringstream pairs{std::string(text)};
  std::map<std::string, std::string> values;
  for (std::string name; std::getline(pairs, name, '=');) {
    std::getline(pairs, values[name], separator);
  }
  return values;
}

Result<std::vector<Endpoint>> parse_replica_list(std::string_view text) {
  std::vector<Endpoint> endpoints;
  if (text == "none") {
    return endpoints;
  }
  // The appended comma makes an empty address an error.
  std::istringstream addresses(std::string(text) + ',');
  for (std::string address; std::getline(addresses, address, ',');) {
    SLOTKV_ASSIGN_OR_RETURN(endpoints.emplace_back(), parse_endpoint(address));
  }
  return endpoints;
}

std::vector<Endpoint> list_link_endpoints(std::string_view info) {
  std::vector<Endpoint> endpoints;
  for (auto& link : parse_replication_links(info)) {
    if (const std::optional<Endpoint> endpoint = make_endpoint(link["ip"], link["port"])) {
      endpoints.push_back(*endpoint);
    }
  }
  return endpoints;
}

std::set<Endpoint> list_unlisted_replicas(const SourceTopology& topology) {
  const std::vector<Endpoint> link_endpoints = list_link_endpoints(topology.info);
  std::set<Endpoint> endpoints(link_endpoints.begin(), link_endpoints.end());
  for (const SourceClusterNode& node : topology.nodes) {
    endpoints.erase(node.ip_endpoint);
  }
  return endpoints;
}

int64_t count_good_replicas(std::string_view info, int64_t max_lag_seconds) {
  return std::ranges::count_if(parse_replication_links(info), [&](auto link) {
    return link["port"] != "0" && link["state"] == "online" &&
           parse_int64(link["lag"]) <= max_lag_seconds;
  });
}

std::optional<Endpoint> parse_upstream(std::string_view info) {
  return make_endpoint(client::find_info_field(info, "master_host").value_or(""),
                       client::find_info_field(info, "master_port").value_or(""));
}

bool is_replica_of(std::string_view info, const Endpoint& primary, std::string_view primary_info) {
  using client::find_info_field;
  const auto equals_primary_field = [&](std::string_view name) {
    return find_info_field(info, name) == find_info_field(primary_info, name);
  };
  return find_info_field(info, "role") == "slave" && !equals_primary_field("run_id") &&
         (parse_upstream(info) == primary || equals_primary_field("master_replid"));
}

client::Command make_sync_marker() { return {"PFSELFTEST", "slotkv-import"}; }

int64_t count_replica_synchronizations(std::string_view info) {
  const int64_t import_count = parse_info_counter(info, "cmdstat_pfselftest", "rejected_calls") -
                               parse_info_counter(info, "cmdstat_psync", "rejected_calls") -
                               parse_info_counter(info, "cmdstat_psync", "failed_calls");
  // Tools such as `redis-cli --rdb` send SYNC. So does a dual-channel replica, which then counts
  // through its partial synchronization.
  const int64_t sync_count = parse_info_counter(info, "cmdstat_sync", "calls") -
                             parse_info_counter(info, "cmdstat_sync", "failed_calls");
  return parse_info_integer(info, "sync_full") - sync_count +
         parse_info_integer(info, "sync_partial_ok") - std::max<int64_t>(import_count, 0);
}

// The list has the commands that add or delete keys, and that slotkv lacks or does not call writes.
int64_t count_write_calls(std::string_view info) {
  return sum_info_counters(info, "cmdstat_", "calls", [](std::string_view name) {
    const CommandSpec* command = find_command(name);
    return (command != nullptr && command->is_write()) ||
           is_one_of(name, {"debug", "delex", "delifeq", "increx", "migrate", "move", "sflush",
                            "trimslots"});
  });
}

std::string_view find_statistics_gap(std::string_view info, int64_t client_id) {
  // Redis 6.2 does not count subcommands. Only a synchronization creates a backlog, whether the
  // server serves it or, as the second replication ID then shows, has requested it.
  const bool has_unexplained_backlog =
      parse_info_integer(info, "repl_backlog_active") != 0 &&
      parse_info_integer(info, "second_repl_offset") < 0 &&
      parse_info_integer(info, "sync_full") + parse_info_integer(info, "sync_partial_ok") == 0;
  if (client::find_info_field(info, "cmdstat_config|resetstat") || has_unexplained_backlog) {
    return "has run CONFIG RESETSTAT";
  }
  // A server that has restarted from a replicated snapshot also has a second replication ID.
  const bool has_inherited_history = parse_info_integer(info, "second_repl_offset") >= 0 &&
                                     !client::find_info_field(info, "cmdstat_replicaof") &&
                                     !client::find_info_field(info, "cmdstat_slaveof");
  if (has_loaded_keys(info) || has_inherited_history) {
    return "has loaded its keys at a restart, or from another server";
  }
  return has_unexplained_client_ids(info, client_id)
             ? "may have loaded an append-only file or run CONFIG RESETSTAT"
             : "";
}

// Redis 6.2 shows the load only in aof_base_size, until the next rewrite. Later versions may show
// it only in the client IDs, because that size omits the incremental files.
bool may_hide_aof_load(std::string_view info) {
  if (client::find_info_field(info, "aof_enabled") != "1") {
    return false;
  }
  return is_version_at_least(info, {7, 0})
             ? !count_internal_clients(info)
             : parse_info_integer(info, "aof_last_rewrite_time_sec") >= 0;
}

Status wait_for_sentinel_reconnection(SourceNode& node) {
  // The reported uptime can be 1 s too high. The deadline covers a clock that has stepped back.
  constexpr Duration kMinUptime = kSentinelReconnectTimeout + 1s;
  const MonotonicTime deadline = read_monotonic_clock() + kSentinelReconnectTimeout;
  for (;; std::this_thread::sleep_for(kSentinelPollInterval)) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, node.run_checked_command({"INFO", "SERVER"}));
    if (std::chrono::seconds(parse_info_integer(info.text, "uptime_in_seconds")) >= kMinUptime ||
        read_monotonic_clock() > deadline) {
      return {};
    }
  }
}

bool is_sentinel_primary(SourceNode& node, const Endpoint& primary) {
  const Result<client::Reply> info = node.run_checked_command({"INFO", "replication"});
  if (info && parse_upstream(info->text) == primary) {
    return client::find_info_field(info->text, "master_link_status") == "up";
  }
  const Result<client::Reply> clients =
      node.run_checked_command({"CLIENT", "LIST", "TYPE", "pubsub"});
  std::istringstream lines(clients ? clients->text : "");
  for (std::string line; std::getline(lines, line);) {
    auto fields = parse_named_values(line, ' ');
    if (fields["name"].starts_with("sentinel-") && fields["laddr"] == format_endpoint(primary)) {
      return true;
    }
  }
  return false;
}

Result<std::optional<Endpoint>> fetch_sentinel_primary(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const bool has_sentinel, detect_sentinel(node));
  if (!has_sentinel) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, node.run_checked_command({"INFO", "all"}));
    if (may_have_had_sentinel(info.text) && count_replica_synchronizations(info.text) > 0 &&
        count_good_replicas(info.text, INT64_MAX) == 0) {
      return Error{"it has lost its replicas, and its statistics suggest a disconnected Sentinel"};
    }
    return std::optional<Endpoint>();
  }
  SLOTKV_ASSIGN_OR_RETURN(const SentinelAnnouncement announcement, receive_announcement(node));
  return std::optional(announcement.primary);
}

Result<std::set<Endpoint>> fetch_sentinel_servers(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const SentinelServers servers, fetch_sentinel_records(node));
  const auto endpoints = std::views::keys(servers);
  return std::set(endpoints.begin(), endpoints.end());
}

Result<SentinelServers> fetch_sentinel_records(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const bool has_sentinel, detect_sentinel(node));
  if (!has_sentinel) {
    return SentinelServers();
  }
  SLOTKV_ASSIGN_OR_RETURN(const SentinelAnnouncement announcement, receive_announcement(node));
  client::ConnectionOptions options{
      .credentials = {.tls = node.get_options().credentials.tls},
      .reply_timeout = kSentinelReplyTimeout,
      .alternative_tls_name = node.get_options().alternative_tls_name};
  const auto query_sentinel = [&](const char* subcommand) {
    return SourceNode(announcement.sentinel, options)
        .run_checked_command({"SENTINEL", subcommand, announcement.primary_name});
  };
  // A Sentinel has its own password, which is often none or that of its servers.
  Result<client::Reply> primary = query_sentinel("MASTER");
  if (!primary) {
    options.credentials = node.get_options().credentials;
    primary = query_sentinel("MASTER");
  }
  SLOTKV_RETURN_IF_ERROR(primary);
  const Result<client::Reply> replicas = query_sentinel("REPLICAS");
  SLOTKV_RETURN_IF_ERROR(replicas);
  // A failover since the announcement leaves the run ID of that primary unknown.
  const bool is_announced = make_endpoint(primary->get_field("ip").text,
                                          primary->get_field("port").text) == announcement.primary;
  SentinelServers servers{
      {announcement.primary,
       {.run_id = is_announced ? primary->get_field("runid").text : "", .is_primary = true}}};
  int64_t import_count = 0;  // Sentinel registers an import's link as a replica, and keeps it.
  for (const client::Reply& replica : replicas->elements) {
    if (auto server = make_endpoint(replica.get_field("ip").text, replica.get_field("port").text)) {
      const std::string& run_id = replica.get_field("runid").text;
      const bool was_replica =
          !run_id.empty() && replica.get_field("role-reported").text == "slave";
      servers.try_emplace(*std::move(server),
                          SentinelServer{.run_id = run_id, .was_replica = was_replica});
    } else {
      ++import_count;
    }
  }
  // Sentinel can promote a replica with `replica-announced no`, but does not list it.
  const int64_t replica_count = parse_int64(primary->get_field("num-slaves").text).value_or(0);
  if (std::cmp_less(replicas->elements.size(), replica_count)) {
    SLOTKV_ASSIGN_OR_RETURN(const SourceTopology topology, node.fetch_unchecked_topology());
    for (const Endpoint& endpoint : list_unlisted_replicas(topology)) {
      if (!has_listed_run_id(SourceNode(endpoint, node.get_options()), *replicas)) {
        servers.try_emplace(endpoint, SentinelServer{.was_replica = true});
      }
    }
  }
  if (std::cmp_less(servers.size() - 1, replica_count - import_count)) {
    return make_error("it has {} replicas, of which only {} are announced or connected",
                      replica_count - import_count, servers.size() - 1);
  }
  return servers;
}

}  // namespace slotkv::cli
