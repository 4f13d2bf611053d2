#pragma once

// Finds the servers that replicate a standalone source, or that Sentinel can promote.

#include <map>
#include <set>

#include "cli/import/source_node.h"

namespace slotkv::cli {

// Parses pairs of the form NAME=VALUE, as in INFO and CLIENT LIST.
std::map<std::string, std::string> parse_named_values(std::string_view text, char separator);

// Parses "none", or addresses that are separated by commas.
Result<std::vector<Endpoint>> parse_replica_list(std::string_view text);

// Returns the replicas that are connected to the node of `topology`, except those among its cluster
// nodes. CLUSTER NODES lists a new replica only after gossip.
std::set<Endpoint> list_unlisted_replicas(const SourceTopology& topology);
// Returns the address of each replication link in `info`. That of an import has none.
std::vector<Endpoint> list_link_endpoints(std::string_view info);
// Counts the replicas that count for min-replicas-to-write, other than imports. Each `info` is a
// reply to INFO.
int64_t count_good_replicas(std::string_view info, int64_t max_lag_seconds);
// Returns the server that a replica is configured to replicate.
std::optional<Endpoint> parse_upstream(std::string_view info);
// Behind address translation, a replica's announced address can be that of an unrelated server.
bool is_replica_of(std::string_view info, const Endpoint& primary, std::string_view primary_info);

// Returns a command that the source rejects for its arity, and counts for as long as it counts
// `sync_full`. One accompanies each synchronization that this program causes. Other clients'
// rejected calls count too, so it is an internal test command that they do not send.
client::Command make_sync_marker();
// Counts the synchronizations that a server has served to replicas other than imports, from its
// reply to INFO ALL.
int64_t count_replica_synchronizations(std::string_view info);
// Of clients. Expiries, evictions and refused commands do not count.
int64_t count_write_calls(std::string_view info);
// Returns why the count of synchronizations may not cover the whole history of the server's data,
// or an empty text. `client_id` is that of a new connection that has preceded `info`, or zero.
std::string_view find_statistics_gap(std::string_view info, int64_t client_id);
// Whether find_statistics_gap can miss that the server has loaded its append-only file.
bool may_hide_aof_load(std::string_view info);

// Waits until `node` has run for 3 s. Before that, it equals a server that has no Sentinel.
Status wait_for_sentinel_reconnection(SourceNode& node);
// Whether `node`, or the primary that it replicates, is the server that its Sentinel reaches at
// `primary`. This needs no connection to that address, which may be behind a port mapping.
bool is_sentinel_primary(SourceNode& node, const Endpoint& primary);
// Returns the primary that a Sentinel of `node` announces within about 2 s, if `node` has one.
// Fails if `node` appears to have lost both a Sentinel and all of its replicas.
Result<std::optional<Endpoint>> fetch_sentinel_primary(SourceNode& node);
// Returns the primary and the replicas, even disconnected ones, that a Sentinel of `node` knows.
// Returns none if no Sentinel monitors `node`. Otherwise it waits about 2 s for an announcement.
// Fails if the Sentinel knows a replica that is neither announced nor connected.
Result<std::set<Endpoint>> fetch_sentinel_servers(SourceNode& node);

struct SentinelServer {
  std::string run_id;  // Empty unless the server has answered the Sentinel since the last failover.
  bool is_primary = false;   // In the Sentinel's configuration.
  bool was_replica = false;  // When it last answered, after the last failover.
};
using SentinelServers = std::map<Endpoint, SentinelServer>;
// Like fetch_sentinel_servers, with what the Sentinel knows of each.
Result<SentinelServers> fetch_sentinel_records(SourceNode& node);

}  // namespace slotkv::cli
